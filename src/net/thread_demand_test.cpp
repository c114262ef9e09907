#include "net/thread_demand.h"

#include <gtest/gtest.h>

#include <utility>

namespace tallyrun::net {
namespace {

class Datagrams : public testing::Test {
 protected:
  // They would take so many cores. The protocol takes a fifth of one.
  void run(Duration span, double cores) {
    constexpr double kProtocol = 0.2;
    for (; span > 0s; span -= ThreadDemand::kSpan) {
      const double done = std::min(cores, threads == 0 ? 1 - kProtocol : static_cast<double>(threads));
      const std::size_t wanted = demand.follow({.threads = threads,
                                                .threads_cores = threads == 0 ? 0 : done,
                                                .callers_cores = kProtocol + (threads == 0 ? done : 0),
                                                .stayed_behind = done < cores});
      changes += std::exchange(threads, wanted) != wanted ? 1 : 0;
    }
  }

  ThreadDemand demand;
  std::size_t threads = 0;
  int changes = 0;
};

TEST_F(Datagrams, ThatAreFewNeedNoThreadEvenInBursts) {
  for (int burst = 0; burst < 20; ++burst) {
    run(500ms, 0.1);
    run(ThreadDemand::kSpan, 5);
  }
  EXPECT_EQ(changes, 0);
}

TEST_F(Datagrams, InAFloodGetThreadsBeforeTheSocketsOverflowAndGiveThemBack) {
  run(120ms, 3);
  EXPECT_GE(threads, 3);
  run(3s, 3);
  EXPECT_EQ(threads, 5);
  run(3s, 0.1);
  EXPECT_EQ(threads, 0);
}

TEST_F(Datagrams, AtANearlySteadyRateKeepTheirThreads) {
  for (int tenths = 1; tenths < 40; ++tenths) {
    run(3s, 0.11 * tenths);
    run(3s, 0.09 * tenths);
    changes = 0;
    run(3s, 0.11 * tenths);
    run(3s, 0.09 * tenths);
    EXPECT_EQ(changes, 0) << tenths;
  }
}

}  // namespace
}  // namespace tallyrun::net
