#include <gtest/gtest.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

TEST(Seeking, SkipsNoBatchOfThatTimeThoughTheClockWentBackAcrossARestart) {
  TestNetwork network{3};
  ledger::WallTime clock;
  network.settings.custody.wall_clock = [&] { return clock; };
  network.start_all();
  std::uint64_t number = 0;
  for (const std::uint64_t time : {10, 50, 20, 21, 22, 23, 24, 60}) {
    if (time == 21) {
      network.kill(0);
      network.start(0);
      ASSERT_TRUE(network.run_until_serving(0));
    }
    clock = ledger::wall_time(time);
    network.save(0, ++number, "a");
  }
  network.run(5s);
  const auto first_since = [&](std::uint64_t time) {
    const auto position = network[1].delivery().seek(member_at(0), ledger::wall_time(time)).value();
    return position ? position->next : 0;
  };
  EXPECT_EQ(first_since(10), 0);
  for (const std::uint64_t time : {11, 23, 50}) EXPECT_EQ(first_since(time), 2) << time;
  EXPECT_EQ(first_since(51), 8);
  EXPECT_EQ(first_since(61), 9);
  EXPECT_EQ(network[1].delivery().fetch(member_at(0), 4)->block->header.stamp.time, ledger::wall_time(21));
}

TEST(FetchingBlocks, GivesNoneThatIsUncommittedAndSkipsNoneThatIsTrimmed) {
  TestNetwork network{4};
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  network.isolate({0, 1});
  network.save(0, 2, "b");
  network.run(1s);
  const auto fetch = [&](custody::Start start) {
    return network[1].delivery().fetch_blocks(member_at(0), 0, start, 1000);
  };
  EXPECT_TRUE(absl::IsOutOfRange(fetch(custody::Start::kBeginning).status()));
  ASSERT_TRUE(network[1].delivery().fetch(member_at(0), 2).ok());
  EXPECT_EQ(fetch(custody::Start::kOldest)->begin.next_sequence, 2);
  EXPECT_TRUE(fetch(custody::Start::kOldest)->blocks.empty());
}

}  // namespace
}  // namespace tallyrun::engine
