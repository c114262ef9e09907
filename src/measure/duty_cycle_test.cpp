#include "measure/duty_cycle.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

TEST(DutyCycle, IsThePartOfTheTimeWithWorkThatWasUsedAndRecovers) {
  DutyCycle duty;
  Instant now{};
  for (; now < Instant{10s}; now += 20ms) {
    duty.on_busy(10ms, now);
    duty.on_overslept(10ms, now);
  }
  EXPECT_NEAR(duty.value(now), 0.5, 0.06);
  EXPECT_GT(duty.value(now + 8s), 0.99);
}

TEST(DutyCycle, MakesLittleOfOneLateWakeUpOnAQuietLink) {
  DutyCycle duty;
  duty.on_busy(1ms, Instant{});
  duty.on_overslept(10ms, Instant{});
  EXPECT_GT(duty.value(Instant{}), 0.9);
}

}  // namespace
}  // namespace tallyrun::measure
