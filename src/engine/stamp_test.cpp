#include <gtest/gtest.h>

#include "base/known_issue.h"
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

TEST(Seeking, IsNotMisledByTheClockOfAStartThatSavedNothing) {
  TestNetwork network{3};
  ledger::WallTime clock = ledger::wall_time(10);
  network.settings.custody.wall_clock = [&] { return clock; };
  network.start_all();
  network.save(0, 1, "a");
  network.kill(0);
  clock = ledger::wall_time(1'000'000);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  for (const std::uint64_t number : {2, 3}) {
    clock = ledger::wall_time(10 * number);
    network.save(0, number, "a");
  }
  network.run(5s);
  const auto position = network[1].delivery().seek(member_at(0), ledger::wall_time(25)).value();
  EXPECT_EQ(position.value_or(ledger::Position{}).next, 3);
}

// A batch of the time 50 is trimmed. Does a node claim that it has all since 40?
bool hides_a_trim_after_the_clock_went_back(const std::function<void(TestNetwork&)>& take_down) {
  TestNetwork network{4};
  ledger::WallTime clock = ledger::wall_time(50);
  network.settings.custody.wall_clock = [&] { return clock; };
  network.set_retention(5s);
  network.start_all();
  network.save(0, 1, "a");
  for (const std::size_t index : {0, 1, 2, 3}) EXPECT_TRUE(network.run_until_trimmed(index, 0, 2));
  take_down(network);
  clock = ledger::wall_time(20);
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until([&] { return network[1].delivery().fetch_committed(member_at(0), 2).ok(); }));
  return network[1].delivery().seek(member_at(0), ledger::wall_time(40)).value().has_value();
}

TEST(Seeking, HidesNoTrimThoughTheClockWentBackBehindATrimmedLog) {
  EXPECT_FALSE(hides_a_trim_after_the_clock_went_back([](TestNetwork& network) { network.kill(0); }));
}

TEST(Seeking, HidesNoTrimThoughTheClockWentBackWithALostDisk) {
  EXPECT_FALSE(hides_a_trim_after_the_clock_went_back([](TestNetwork& network) { network.wipe(0); }));
}

TEST(Seeking, HidesNoTrimThoughAllDisksWereLostInTurn) {
  EXPECT_FALSE(hides_a_trim_after_the_clock_went_back([](TestNetwork& network) {
    for (const std::size_t index : {1, 2, 3}) {
      network.wipe(index);
      network.start(index);
      EXPECT_TRUE(network.run_until_serving(index));
      network.run(5s);
    }
    for (const std::size_t index : {1, 2, 3}) {
      network.kill(index);
      network.start(index);
      EXPECT_TRUE(network.run_until_serving(index));
    }
    network.wipe(0);
  }));
}

TEST(Seeking, HidesNoTrimThoughNoVoterHasKeptTheTime) {
  TestNetwork network{7};
  Duration set_back{};
  const auto start = [&](std::size_t index) {
    network.settings.custody.wall_clock = [&, index] {
      return std::chrono::system_clock::time_point{24h + network.now.time_since_epoch()} -
             (index == 0 ? set_back : 0s);
    };
    network.start(index);
  };
  network.set_retention(5s);
  for (const std::size_t index : {0, 1, 2, 3, 4, 5, 6}) start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  const auto before = std::chrono::floor<std::chrono::milliseconds>(network.settings.custody.wall_clock());
  network.save(0, 1, "a");
  for (const std::size_t index : {0, 1, 2, 3, 4, 5, 6}) ASSERT_TRUE(network.run_until_trimmed(index, 0, 2));
  network.wipe(0);
  for (const std::size_t index : {1, 2, 3, 4, 5, 6}) {
    network.wipe(index);
    start(index);
    ASSERT_TRUE(network.run_until_serving(index));
    network.run(5s);
  }
  set_back = 1h;
  start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until([&] { return network[3].delivery().fetch_committed(member_at(0), 2).ok(); }));
  EXPECT_FALSE(network[3].delivery().seek(member_at(0), before).value().has_value());
}

TEST(KnownIssueOfATimeFarAhead, SeekingFindsLaterBatchesOnceThatOneIsTrimmed) {
  TestNetwork network{3};
  ledger::WallTime clock = ledger::wall_time(1'000'000'000);
  network.settings.custody.wall_clock = [&] { return clock; };
  network.set_retention(5s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  for (const std::uint64_t number : {2, 3}) {
    clock = ledger::wall_time(10 * number);
    network.save(0, number, "b");
  }
  ASSERT_TRUE(network.run_until([&] { return network[1].delivery().fetch_committed(member_at(0), 3).ok(); }));
  const auto position = network[1].delivery().seek(member_at(0), ledger::wall_time(25)).value();
  EXPECTED_TO_FAIL(EXPECT_EQ(position.value_or(ledger::Position{}).next, 3));
}

TEST(Seeking, IsNotSpoiledByOneVotersEchoOfATimeFarAhead) {
  TestNetwork network{4};
  network.settings.custody.wall_clock = [] { return ledger::wall_time(20); };
  network.start_all();
  network.turn_liar(3);
  network.kill(0);
  network.start(0);
  network.tell(3, 0, custody::Note{.echoed_time_ms = 1'000'000});
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({0}, 0, {"a"}));
  EXPECT_EQ(network[0].delivery().fetch(member_at(0), 1)->block->header.stamp.latest, ledger::wall_time(20));
}

}  // namespace
}  // namespace tallyrun::engine
