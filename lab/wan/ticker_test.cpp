#include "lab/wan/ticker.h"

#include <gtest/gtest.h>

namespace tallyrun::lab::wan {
namespace {

TEST(Ticker, SpreadsSlowTasksOverThreadsAndNeverRunsOneTwiceAtATime) {
  constexpr int kTasks = 3;
  std::array<std::atomic<int>, kTasks> runners{};
  std::atomic<int> running = 0;
  std::atomic<bool> all_ran_together = false;
  std::vector<Ticker::Task> tasks;
  for (std::atomic<int>& own : runners) {
    tasks.emplace_back([&] {
      EXPECT_EQ(++own, 1);
      if (++running == kTasks) all_ran_together = true;
      std::this_thread::sleep_for(3ms);
      --running, --own;
      return false;
    });
  }
  const Ticker ticker{"test", Urgency::kHelpers, 1ms, 0.5, tasks};
  for (int wait = 0; wait < 6000 && !all_ran_together; ++wait) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(all_ran_together);
}

}  // namespace
}  // namespace tallyrun::lab::wan
