#include "multicast/members/urgent_queue.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

const Instant kStart{1h};
const Timing kTiming{.heartbeat = 5s};

TEST(UrgentQueue, AThousandLeaveInBatchesWithinHalfASecond) {
  UrgentQueue hurried;
  RetryBudget retries;
  for (std::size_t index = 0; index < 2000; ++index) hurried.add(member_at(index % 1000));
  std::size_t served = 0;
  for (Instant now = kStart; now < kStart + 500ms; now += 10ms) {
    const std::size_t batch = hurried.take_due(kTiming, retries, now).size();
    EXPECT_LE(batch, (now - kStart) % 60ms == 0s ? UrgentQueue::kBatchMax : 0);
    served += batch;
  }
  EXPECT_EQ(served, 1000);
  EXPECT_EQ(hurried.next_deadline(), kNever);
}

TEST(UrgentQueue, OneThatWasServedInItsTurnIsNotServedAgain) {
  UrgentQueue hurried;
  RetryBudget retries;
  hurried.add(member_at(1));
  hurried.add(member_at(2));
  EXPECT_TRUE(hurried.remove(member_at(1)));
  EXPECT_FALSE(hurried.remove(member_at(1)));
  EXPECT_EQ(hurried.take_due(kTiming, retries, kStart), std::vector{member_at(2)});
}

TEST(UrgentQueue, ALateHostHurriesOnlyAsManyAsItCanAfford) {
  UrgentQueue hurried;
  RetryBudget retries;
  retries.set_rate(Rate{50}, kStart);
  for (std::size_t index = 0; index < 1000; ++index) hurried.add(member_at(index));
  std::size_t served = 0;
  for (Instant now = kStart; now < kStart + 1s; now += 10ms)
    served += hurried.take_due(kTiming, retries, now).size();
  EXPECT_NEAR(served, 50 + 48, 1);  // what it had saved, and earned until the last batch
}

}  // namespace
}  // namespace tallyrun::multicast
