#include "measure/lateness.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

class AHost : public testing::Test {
 protected:
  // A datagram every 10 ms, of which each fifth waits this long.
  void run(Duration span, Duration wait) {
    for (int i = 0; i < span / 10ms; ++i) lateness_.add(i % 5 == 0 ? wait : 0s, now_ += 10ms);
  }

  Lateness lateness_;
  Instant now_{};
};

TEST_F(AHost, ThatIsOftenLateSaysSoWithinASecondAndForgetsItSlowly) {
  run(1s, 40ms);
  EXPECT_GT(lateness_.value(), 38ms);
  run(2s, 0s);
  EXPECT_GT(lateness_.value(), 20ms);
  run(30s, 0s);
  EXPECT_LT(lateness_.value(), 1ms);
}

TEST_F(AHost, ThatWasPausedOnceDoesNotCountAsLate) {
  run(1s, 0s);
  now_ += 5s;
  for (Duration wait = 5s; wait > 0s; wait -= 1ms) lateness_.add(wait, now_ += 10us);
  run(200ms, 0s);
  EXPECT_LT(lateness_.value(), 5ms);
}

}  // namespace
}  // namespace tallyrun::measure
