#include "rpc/loop.h"

#include <gmock/gmock.h>

#include <future>

namespace tallyrun::rpc {
namespace {

TEST(Loop, RunsEachThreadsTasksInOrderAndLosesNone) {
  constexpr int kTasks = 20'000;
  std::vector<int> next(4);
  Loop loop;
  std::vector<std::thread> threads;
  threads.reserve(next.size());
  for (int& expected : next) {
    threads.emplace_back([&] {
      for (int task = 0; task < kTasks; ++task) loop.post([&, task] { expected += expected == task; });
    });
  }
  for (std::thread& thread : threads) thread.join();
  loop.stop();
  EXPECT_THAT(next, testing::Each(kTasks));
}

TEST(Loop, RunsTimersByTheirDeadlines) {
  std::vector<int> order;
  std::promise<void> done;
  Loop loop;
  loop.post([&] {
    loop.after(1h, [&] { order.push_back(3); });
    loop.after(0ms, [&] { order.push_back(1); });
    loop.after(5ms, [&] {
      order.push_back(2);
      done.set_value();
    });
  });
  done.get_future().wait();
  loop.stop();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

TEST(Loop, CompletesItsOperationsBeforeItStops) {
  bool completed = false;
  Loop loop;
  grpc::Alarm alarm;
  loop.post([&] {
    alarm.Set(loop.queue(), std::chrono::system_clock::now() + 20ms,
              loop.then([&](bool) { completed = true; }));
  });
  loop.stop();
  EXPECT_TRUE(completed);
}

}  // namespace
}  // namespace tallyrun::rpc
