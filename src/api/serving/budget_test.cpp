#include "api/serving/budget.h"

#include <gmock/gmock.h>

#include <atomic>
#include <map>
#include <thread>

namespace tallyrun::api {
namespace {

TEST(Budget, ServesThoseWhoWaitInOrderAndSkipsThoseWhoAreGone) {
  const Budget budget{10};
  Budget::Charge held = budget.charge(10);
  std::map<int, std::shared_ptr<int>> waiters;
  std::vector<int> served;
  for (const int number : {1, 2, 3}) {
    budget.queue(10, waiters[number] = std::make_shared<int>(), [&, number](Budget::Charge charge) {
      served.push_back(number);
      held = std::move(charge);
    });
  }
  waiters.erase(2);
  EXPECT_THAT(served, testing::IsEmpty());
  std::exchange(held, nullptr).reset();
  EXPECT_THAT(served, testing::ElementsAre(1));
  std::exchange(held, nullptr).reset();
  EXPECT_THAT(served, testing::ElementsAre(1, 3));
}

TEST(Budget, LeavesNobodyWaitingWhenThreadsChargeAndQueueAtOnce) {
  const Budget budget{1};
  const auto waiter = std::make_shared<int>();
  std::atomic<int> served = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < 4) {
    threads.emplace_back([&] {
      for (int round = 0; round < 250; ++round) {
        const Budget::Charge charge = budget.charge(1);
        budget.queue(1, waiter, [&](const Budget::Charge&) { ++served; });
      }
    });
  }
  threads.clear();
  EXPECT_EQ(served, 1000);
  EXPECT_FALSE(budget.spent());
}

}  // namespace
}  // namespace tallyrun::api
