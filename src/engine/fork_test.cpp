// The two ways to a fork without malice, and how each is escaped or reported.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using testing::HasSubstr;

// Of three members, m0 and m1 lose their disks, and waive m2, which is cut off.
void begin_anew_without_m2(TestNetwork& network) {
  network.isolate({2});
  for (const std::size_t index : {0, 1}) network.wipe(index);
  for (const std::size_t index : {0, 1}) {
    network.start(index);
    ASSERT_TRUE(network[index].force_waiver({member_at(2)}, network.now).ok());
  }
  ASSERT_TRUE(network.run_until_serving(0));
}

// Only m2 remembers m0's stream, and the operator tells m0 to do without m2. The parameters are whether that
// stream is trimmed, and how often m0 had started before.
class WaivedHolder : public testing::TestWithParam<std::tuple<bool, int>> {
 protected:
  void SetUp() override {
    if (trimmed()) network.set_retention(1s);
    network.start_all();
    for (int start = 1; start < std::get<int>(GetParam()); ++start) {
      network.kill(0);
      network.start(0);
      ASSERT_TRUE(network.run_until_serving(0));
    }
    for (std::uint64_t number = 1; number <= 3; ++number) network.save(0, number, "a");
    ASSERT_TRUE(trimmed() ? network.run_until_trimmed(2, 0, 4)
                          : network.run_until_read({2}, 0, {"a", "a", "a"}));
    begin_anew_without_m2(network);
  }
  static bool trimmed() { return std::get<bool>(GetParam()); }

  TestNetwork network{3};
};

INSTANTIATE_TEST_SUITE_P(Histories, WaivedHolder, testing::Combine(testing::Bool(), testing::Values(1, 3)));

TEST_P(WaivedHolder, CountsAgainIfItIsBackBeforeTheNextBatch) {
  network.heal();
  ASSERT_TRUE(trimmed() ? network.run_until_trimmed(0, 0, 4)
                        : network.run_until_read({0}, 0, {"a", "a", "a"}));
  EXPECT_EQ(network.save(0, 4, "b").sequence, 4);
  if (trimmed()) {
    EXPECT_EQ(network.refusal(0, network.batch(0, 2, "a")), Reason::kAlreadySaved);
  } else {
    EXPECT_EQ(network.save(0, 2, "a").sequence, 2);
  }
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"b"}, {4}));
  network.run(20s);
  for (std::size_t index = 0; index < 3; ++index) EXPECT_FALSE(network.status(index).streams[0].forked);
}

TEST_P(WaivedHolder, OtherwiseForksAndEveryMemberHaltsTheStreamLoudly) {
  EXPECT_EQ(network.save(0, 4, "b").sequence, 1);
  network.heal();
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
    EXPECT_THAT(network.node(index).log, HasSubstr("m0 has signed two histories"));
  }
  EXPECT_THAT(network.node(0).log, HasSubstr("m2 says that it holds more"));
  network.run(1s);
  network.kill(0);
  network.start(0);
  EXPECT_EQ(network.refusal(0, network.batch(0, 5, "c")), Reason::kHalted);
}

// m2 has less than the halted origin says that it has saved.
TEST(AMemberWithTheShorterSideOfAFork, GetsReady) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  ASSERT_NO_FATAL_FAILURE(begin_anew_without_m2(network));
  for (std::uint64_t number = 2; number <= 4; ++number) network.save(0, number, "b");
  network.kill(2);
  network.heal();
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return network.status(2).streams[0].forked; }));
  EXPECT_TRUE(network.run_until([&] { return !network[2].is_catching_up(network.now); }));
}

// Only m2 has m0's five blocks, and some of them are damaged. The operator tells m0 to do without m2, and m0
// saves one block. So there is no height at which both can show a block.
class WaivedRuin : public testing::Test {
 protected:
  void go_on_without(const std::function<bool(const std::string& segment)>& is_lost) {
    network.start_all();
    for (std::uint64_t number = 1; number <= 5; ++number) network.save(0, number, std::string(5000, 'a'));
    network.run(5s);
    network.kill(2);
    for (const auto& [path, size] : network.node(2).disk.files()) {
      if (path.starts_with("replicas") && path.ends_with(".segment") && is_lost(path))
        network.node(2).disk.lose_file(path);
    }
    for (const std::size_t index : {0, 1}) network.wipe(index);
    for (const std::size_t index : {0, 1}) {
      network.start(index);
      ASSERT_TRUE(network[index].force_waiver({member_at(2)}, network.now).ok());
    }
    ASSERT_EQ(network.save(0, 6, "b").sequence, 1);
    network.start(2);
  }

  TestNetwork network{3};
};

TEST_F(WaivedRuin, IsGivenUpAndDoesNotHoldUpTheOriginsNextStart) {
  go_on_without([](const std::string&) { return true; });
  EXPECT_TRUE(network.run_until_read({2}, 0, {"b"}));
  EXPECT_THAT(network.node(2).log,
              HasSubstr("the damaged end of the stream of m0 is not in a peer's history"));
  network.kill(0);
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(WaivedRuin, IsNotCalledDamagedOnceItIsGivenUp) {
  go_on_without([](const std::string&) { return true; });
  network.isolate({2});
  const ledger::Cursor cursor{{{member_at(0), {.next = 3, .hash = {1}}}}};
  const auto is_told_of_damage = [&] {
    return std::ranges::count(network.read_all(2, cursor).faults, custody::StreamFault::Kind::kDamaged,
                              &custody::StreamFault::kind) > 0;
  };
  ASSERT_TRUE(network.run_until(is_told_of_damage));
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network.status(2).streams[0].damaged_bytes == 0; }));
  EXPECT_FALSE(is_told_of_damage());
}

TEST_F(WaivedRuin, ProvesTheForkIfItsLastBlockIsIntact) {
  go_on_without([](const std::string& segment) { return segment < "replicas/000000000005.segment"; });
  for (std::size_t index = 0; index < 3; ++index)
    EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
}

// m2's disk is slow to say that the end is damaged, and m3 has supplied it by then.
TEST(WaivedRuinThatIsMendedMeanwhile, IsKept) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  network.run(5s);
  for (const std::size_t index : {2, 3}) network.kill(index);
  for (const auto& [path, size] : network.node(2).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment")) network.node(2).disk.lose_file(path);
  }
  network.wipe(0);
  network.kill(1);
  network.start(0);
  ASSERT_TRUE(network[0].force_waiver({member_at(1), member_at(2), member_at(3)}, network.now).ok());
  network.wipe(1);
  network.start(1);
  network.run(1s);
  TestNetwork::Node& slow = network.node(2);
  slow.slow_executor = custody::Executor::kReads;
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return network.status(0).waiting_for == std::vector{member_at(2)}; }));
  ASSERT_TRUE(network[0].force_waiver({member_at(2)}, network.now).ok());
  network.run(2s);

  network.isolate({2, 3});
  network.start(3);
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  slow.slow_executor.reset();
  std::ranges::move(slow.hanging, std::back_inserter(slow.completions));
  network.run(10ms);
  EXPECT_THAT(slow.log, HasSubstr("unless it has just been mended"));
  EXPECT_EQ(network.status(2).streams[0].tip.height, 1);
}

// m0 goes on without m1, which holds two blocks, saves two others, and loses the second.
TEST(DamagedOrigin, ComparesTheLastBlockThatItCanRead) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({0, 1});
  for (const std::uint64_t number : {1, 2}) network.save(0, number, std::string(6000, 'a'));
  network.run(2s);
  network.isolate({1});
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network[0].force_waiver({member_at(1)}, network.now).ok());
  for (const std::uint64_t number : {3, 4}) network.save(0, number, std::string(5000, 'b'));
  network.run(2s);
  for (const std::size_t index : {0, 2}) network.kill(index);
  std::string last;
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (path.starts_with("origin") && path.ends_with(".segment") && size > 5000) last = std::max(last, path);
  }
  network.node(0).disk.lose_file(last);
  network.heal();
  network.start(0);
  ASSERT_GT(network.status(0).streams[0].damaged_bytes, 0);
  EXPECT_TRUE(network.run_until([&] { return network.status(0).streams[0].forked; }));
}

// m0 is cut off together with m4, saves what only m4 gets, and is rewound to just before. To the majority
// that looks like a loss of power.
class ShortRewind : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.isolate({0, 4});
    const auto image = network.node(0).disk.snapshot();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_read({4}, 0, {"a"}));
    network.rewind(0, *image);
    network.isolate({4});
  }
  void start_and_waive_the_holder() {
    network.start(0);
    ASSERT_TRUE(network[0].force_waiver({member_at(4)}, network.now).ok());
  }

  TestNetwork network{5};
};

TEST_F(ShortRewind, DoesNoHarmIfTheHolderIsBackBeforeTheNextBatch) {
  start_and_waive_the_holder();
  ASSERT_TRUE(network.run_until_serving(0));
  network.heal();
  EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, 0, {"a"}));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(ShortRewind, LosesNothingIfTheOriginDiesBeforeTheNextBatch) {
  start_and_waive_the_holder();
  ASSERT_TRUE(network.run_until_serving(0));
  network.kill(0);
  network.heal();
  EXPECT_TRUE(network.run_until_read({1, 2, 3}, 0, {"a"}));
}

TEST_F(ShortRewind, DoesNoHarmIfTheTailSpreadsWhileTheOriginIsCutOff) {
  start_and_waive_the_holder();
  ASSERT_TRUE(network.run_until_serving(0));
  network.isolate({0});
  ASSERT_TRUE(network.run_until_read({1, 2, 3}, 0, {"a"}));
  network.isolate({4});
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kRecovering; }));
  network.heal();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(ShortRewind, WaitsForTheHolderUnlessThatIsWaived) {
  network.start(0);
  network.run(20s);
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kRecovering);
  network.heal();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(ShortRewind, OtherwiseForksAndEveryMemberHaltsTheStreamLoudly) {
  start_and_waive_the_holder();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "something longer").sequence, 1);
  network.save(0, 3, "c");
  network.heal();
  for (std::size_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
    EXPECT_THAT(network.node(index).log, HasSubstr("m0 has signed two histories, with block 1"));
    EXPECT_TRUE(absl::IsDataLoss(network.read(index, 0).status()));
  }
  network.run(1s);
  network.kill(0);
  network.start(0);
  EXPECT_EQ(network.refusal(0, network.batch(0, 4, "d")), Reason::kHalted);
  network.save(1, 1, "other streams go on");
  EXPECT_TRUE(network.run_until_read({0, 4}, 1, {"other streams go on"}));
}

// "Conflict" names no history, so it would be false on the other side of the fork.
TEST_F(ShortRewind, AHaltedOriginVouchesOnlyForBatchesThatItsLogHas) {
  network.settings.custody.memory_bytes = 512;  // one receipt
  start_and_waive_the_holder();
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  const ledger::Receipt last = network.save(0, 3, "c");
  ASSERT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kAlreadySaved);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].forked; }));
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kAlreadySaved);
  EXPECT_EQ(network.refusal(0, network.batch(0, 3, "another")), Reason::kHalted);
  EXPECT_EQ(network.save(0, 3, "c"), last);
  EXPECT_TRUE(absl::IsFailedPrecondition(network.node(0).engine->high_water({}).status()));
}

// Every copy of a long block is lost, and the stream goes on without it and is trimmed. Then a backup brings
// it back. No seal is left that contradicts it, and no recovery could adopt it.
TEST(RestoredHolder, OfATrimmedHeightIsNamedInAnAlarmAndDoesNotKeepTheOriginFromSaving) {
  TestNetwork network{2};
  network.start_all();
  const std::array before{network.node(0).disk.snapshot(), network.node(1).disk.snapshot()};
  network.save(0, 1, std::string(1000, 'a'));
  network.run(5s);
  const auto backup = network.node(1).disk.snapshot();

  for (const std::size_t index : {0, 1}) network.rewind(index, *before[index]);
  network.set_retention(1s);
  network.start_all();
  network.save(0, 2, "b");
  network.save(0, 3, "c");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));

  network.kill(0);
  network.rewind(1, *backup);
  for (const std::size_t index : {0, 1}) network.start(index);
  network.run(10s);
  EXPECT_THAT(network.node(0).log, HasSubstr("m1 holds another history of this node's stream"));
  network.node(0).log.clear();
  network.run(10s);
  EXPECT_THAT(network.node(0).log, testing::Not(HasSubstr("goes on from")));
  EXPECT_EQ(network.save(0, 4, std::string(2000, 'd')).sequence, 3);
  network.node(0).log.clear();
  network.run(10s);
  EXPECT_THAT(network.node(0).log, HasSubstr("m1 holds another history of this node's stream"));
}

// Only m2 has m0's block, and is removed. m1 is slow to get that roster, and so still listens to m2.
TEST(RemovedHolder, DoesNotHaltAStreamThroughAMemberWhoseRosterIsLate) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "a");
  network.run(5s);
  network.isolate({2});
  for (const std::size_t index : {0, 1}) network.wipe(index);
  network.start(1);

  ledger::Roster next = *network.roster;
  next.former_members.push_back(next.members.back());
  next.members.pop_back();
  // Its messages are lost, since they are longer than any heartbeat.
  for (std::uint8_t id = 1; id < 30; ++id) {
    next.members[0].producers.push_back(
        {ledger::ProducerId{id}, "p" + std::to_string(id), test_key(id, 9).public_key(), 2});
  }
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return datagram.size() < 800; };
  network.roster = network.enact(next);
  network.start(0);
  for (const std::size_t index : {0, 1})
    ASSERT_TRUE(network[index].waive({member_at(index)}, network.now).ok());

  const Reply early = network.offer(0, network.batch(0, 2, "b"), 60s);
  network.run(3s);
  ASSERT_NE(*network[1].roster(), next);
  EXPECT_THAT(network.status(0).waiting_for, testing::ElementsAre(member_at(1)));
  network.heal();
  network.run(6s);
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return early->has_value() && *network[1].roster() == next; }));
  network.run(10s);
  for (const std::size_t index : {0, 1}) EXPECT_FALSE(network.status(index).streams[0].forked);
  EXPECT_EQ(network.state(0), custody::State::kServing);
}

}  // namespace
}  // namespace tallyrun::engine
