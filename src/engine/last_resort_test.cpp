// No copy of a recent block of m0 is intact. m2 was away, and m1 has restarted since it took that block.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class LastResort : public testing::Test {
 protected:
  void save(const Payloads& payloads) {
    network.start_all();
    network.kill(2);
    for (std::size_t index = 0; index < payloads.size(); ++index) network.save(0, index + 1, payloads[index]);
    ASSERT_TRUE(network.run_until_read({0, 1}, 0, payloads));
  }
  // m1 dies before its next snapshot.
  void crash_after_saving(std::uint64_t doomed) {
    network.start_all();
    network.kill(2);
    network.node(1).slow_executor = custody::Executor::kReplicaUpkeep;
    network.save(0, 1, "a");
    network.run(2s);
    network.save(0, doomed, kDoomed);
    network.save(0, 3, "c");
    ASSERT_TRUE(network.run_until_read({0, 1}, 0, {"a", kDoomed, "c"}));
    network.kill(1);
    network.node(1).slow_executor.reset();
  }
  void spoil(std::size_t index) { spoil_text(network.node(index).disk, kDoomed); }
  absl::StatusOr<ledger::Checkpoint> spoil_and_ask_for_a_floor() {
    network.kill(0);
    for (const std::size_t index : {0, 1}) spoil(index);
    for (const std::size_t index : {0, 1, 2}) network.start(index);
    network.run(15s);
    return network[1].checkpoint(member_at(0), /*at_end=*/true);
  }
  void expect_floor_to_help() {
    const absl::StatusOr<ledger::Checkpoint> floor = spoil_and_ask_for_a_floor();
    ASSERT_TRUE(floor.ok()) << floor.status();
    ledger::Roster next = *network.roster;
    next.members[0].floor = encode(*floor);
    next.retention = 30s;  // for which m2 keeps the batch before the damage
    ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_TRUE(network.refusal(0, network.batch(0, 2, "again")).has_value());
    EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"z"}, {network.save(0, 9, "z").sequence}));
  }

  static constexpr const char* kDoomed = "this batch is doomed";
  TestNetwork network{3};
};

// m2 has never had that block.
class DamagedEverywhere : public LastResort {
 protected:
  void spoil_and_restart() {
    for (const std::size_t index : {0, 1}) network.stop(index);
    for (const std::size_t index : {0, 1}) {
      spoil(index);
      network.start(index);
    }
  }
  void expect_report() {
    ASSERT_TRUE(network.run_until([&] { return !network.read_all(2).faults.empty(); }));
    // m0 does not get far enough to answer, and m1 alone may be lying.
    EXPECT_EQ(network.read_all(2).faults[0].kind, custody::StreamFault::Kind::kStalled);
    EXPECT_TRUE(network.status(2).streams[0].stalled);
    EXPECT_FALSE(network.status(2).streams[0].incomplete);
    EXPECT_THAT(network.node(2).log, testing::HasSubstr("only the word of m1"));
    EXPECT_THAT(network.node(1).log, testing::HasSubstr("tallyrun roster floor"));
  }
  void expect_to_stay_unready() {
    network.start(2);
    EXPECT_FALSE(network.run_until([&] {
      return network.state(2) == custody::State::kServing && !network[2].is_catching_up(network.now);
    }));
  }
};

TEST_F(DamagedEverywhere, IsReportedAndKeepsANodeUnreadyUntilItIsGivenUp) {
  save({"a", kDoomed, "c"});
  spoil_and_restart();
  expect_to_stay_unready();
  expect_report();

  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  next.retention = 30s;
  ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
  EXPECT_TRUE(network.run_until(
      [&] { return !network[2].is_catching_up(network.now) && !network.status(2).streams[0].stalled; }));
}

// m2 cannot tell that nobody holds what it lacks, so it omits nothing.
using KnownIssueOfAShortCopy = DamagedEverywhere;

TEST_F(KnownIssueOfAShortCopy, GoesOnFromTheFloorWithinItsRetention) {
  save({"a", kDoomed, "c"});
  ledger::Roster next = *network.roster;
  network.stop(1);
  next.members[0].floor = encode(spoil_and_ask_for_a_floor().value());
  ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
  ASSERT_TRUE(network.run_until_serving(0));
  const bool goes_on = network.run_until_read({2}, 0, {"z"}, {network.save(0, 9, "z").sequence});
  EXPECTED_TO_FAIL(EXPECT_TRUE(goes_on));
}

TEST_F(DamagedEverywhere, AtTheEndKeepsANodeUnreadyAndCannotBeDeclaredAway) {
  save({"a", kDoomed});
  spoil_and_restart();
  expect_to_stay_unready();
  EXPECT_TRUE(absl::IsFailedPrecondition(network[2].declare_current(network.now)));
  EXPECT_FALSE(network.run_until([&] { return !network[2].is_catching_up(network.now); }));
  expect_report();
}

TEST_F(DamagedEverywhere, IsReportedByANodeThatWasOnlyCutOff) {
  network.start_all();
  network.isolate({2});
  network.save(0, 1, kDoomed);
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_read({1}, 0, {kDoomed, "b"}));
  spoil_and_restart();
  network.run(10s);
  network.heal();
  expect_report();
}

// Only the holders, which are m1 and the next, have had that block of m0. All but m0 then start.
void spoil_a_dead_origins_block(TestNetwork& network, const Members& holders) {
  const std::size_t size = network.roster->members.size();
  network.start_all();
  for (std::size_t index = holders.back() + 1; index < size; ++index) network.kill(index);
  network.save(0, 1, "doomed");
  ASSERT_TRUE(network.run_until_read(holders, 0, {"doomed"}));
  network.kill(0);
  for (const std::size_t index : holders) {
    network.stop(index);
    spoil_text(network.node(index).disk, "doomed");
  }
  for (std::size_t index = 1; index < size; ++index) network.start(index);
}

class ADeadOriginsDamagedBlock : public testing::TestWithParam<std::size_t> {};

TEST_P(ADeadOriginsDamagedBlock, IsReportedOnTheWordOfAWeakQuorumButNotOfOneMember) {
  for (const Members& holders : {Members{1}, Members{1, 2}}) {
    TestNetwork network{GetParam()};
    ASSERT_NO_FATAL_FAILURE(spoil_a_dead_origins_block(network, holders));
    const bool is_ready = network.run_until([&] {
      return network.state(4) == custody::State::kServing && !network[4].is_catching_up(network.now);
    });
    network.run(20s);
    EXPECT_EQ(is_ready, holders.size() == 1);
    EXPECT_EQ(network.read_all(4).faults.empty(), holders.size() == 1);
  }
}

// Among five, the quorum needs every member that is left.
INSTANTIATE_TEST_SUITE_P(AmongFiveAndSix, ADeadOriginsDamagedBlock, testing::Values(5, 6));

// A weak quorum had that block, and the origin is expelled.
TEST(DamageAtAFew, NoStartIsReadyWithoutThatBlock) {
  TestNetwork network{6};
  ASSERT_NO_FATAL_FAILURE(spoil_a_dead_origins_block(network, {1, 2}));
  ledger::Roster next = *network.roster;
  next.former_members.push_back(next.members[0]);
  next.members.erase(next.members.begin());
  next.fit_voters();
  ASSERT_EQ(next.weak_quorum(), 2);
  ASSERT_TRUE(network[1].set_roster(network.roster = network.enact(next), network.now).ok());
  ASSERT_TRUE(network.run_until_serving(5));

  // As if every lot fell on the others, when it asks one peer for that block.
  network.passes = [](std::size_t from, std::size_t to, ByteView datagram) {
    return from != 5 || to > 2 || std::ranges::none_of(messages_in(datagram), [](const custody::Message& it) {
             const auto* query = std::get_if<custody::ChainQuery>(&it);
             return query != nullptr && query->landmark.height == 1;
           });
  };
  network.stop(5);
  network.start(5);
  ASSERT_TRUE(network.run_until_serving(5));
  EXPECT_FALSE(network.run_until([&] { return !network[5].is_catching_up(network.now); }));
  network.passes = [](auto...) { return true; };
  network.stop(5);
  network.start(5);
  EXPECT_TRUE(network.run_until([&] { return !network.read_all(5).faults.empty(); }));
}

TEST_F(LastResort, HelpsAfterAStop) {
  save({"a", kDoomed, "c"});
  network.stop(1);
  expect_floor_to_help();
}

TEST_F(LastResort, HelpsAfterACrash) {
  save({"a", kDoomed, "c"});
  network.run(2s);
  network.kill(1);
  expect_floor_to_help();
}

TEST_F(LastResort, HelpsIfTheDamagedBlockIsTheLast) {
  save({"a", kDoomed});
  network.stop(1);
  expect_floor_to_help();
}

TEST_F(LastResort, IsNotTheAdviceWhereOnlyTheOriginHasTheBatchesBehindTheDamage) {
  network.start_all();
  network.isolate({0});
  network.save(0, 1, kDoomed);
  network.save(0, 2, "b");
  spoil(0);
  network.run(10s);
  network.heal();
  EXPECT_TRUE(
      network.run_until([&] { return network.status(0).detail.find("resubmit") != std::string::npos; }));
  network.run(30s);
  EXPECT_THAT(network.node(0).log, testing::HasSubstr("tallyrun resubmit"));
}

// A ledger at m1 has read a batch, which an epoch block and another batch follow.
class ALedgerBeforeALostEpochBlock : public LastResort {
 protected:
  void SetUp() override {
    save({kDoomed});
    position = ledger::Position::at(network.status(1).streams[0].tip);
    ASSERT_EQ(network.commit(1, "books", {{{member_at(0), position}}}), absl::OkStatus());
    network.stop(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    network.run(2s);
    const ledger::Tip epoch_block = network.status(0).streams[0].tip;
    ASSERT_EQ(epoch_block.height, 2);
    network.save(0, 2, "b");
    ASSERT_TRUE(network.run_until_committed({1}, 0, {kDoomed, "b"}));
    for (const std::size_t index : {0, 1}) network.stop(index);
    for (const std::size_t index : {0, 1}) spoil_text(network.node(index).disk, as_text(epoch_block.hash));
  }
  void give_up_the_damage() {
    for (const std::size_t index : {0, 1, 2}) network.start(index);
    network.run(15s);
    ledger::Roster next = *network.roster;
    next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
    next.retention = 5s;
    ASSERT_EQ(network[1].set_roster(network.enact(next), network.now), absl::OkStatus());
    ASSERT_TRUE(
        network.run_until([&] { return network.node(1).log.find("giving up") != std::string::npos; }));
    ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].damaged_bytes == 0; }));
  }
  void expect_ledger_to_go_on() {
    const absl::StatusOr<Payloads> read = network.read(1, 0, position);
    ASSERT_EQ(read.status(), absl::OkStatus());
    EXPECT_EQ(*read, Payloads{"b"});
  }

  ledger::Position position;
};

TEST_F(ALedgerBeforeALostEpochBlock, GoesOnOnceThatIsGivenUp) {
  ASSERT_NO_FATAL_FAILURE(give_up_the_damage());
  expect_ledger_to_go_on();
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 0, {position.next, {1}}).status()));
}

TEST_F(ALedgerBeforeALostEpochBlock, GoesOnAlsoIfItsLastBatchIsLostWithIt) {
  for (const std::size_t index : {0, 1}) spoil(index);
  ASSERT_NO_FATAL_FAILURE(give_up_the_damage());
  expect_ledger_to_go_on();
}

// The floor is of blocks that were lost, and replaced since.
TEST_F(LastResort, ThatHaltsTheOriginLeavesItItsLog) {
  network.start_all();
  network.isolate({0});
  for (const std::uint64_t number : {1, 2, 3, 4}) network.save(0, number, "lost");
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  for (const std::uint64_t number : {2, 3}) network.save(0, number, "saved again");
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kHalted; }));
  network.run(10s);
  const Range kept = network.status(0).streams[0].retained;

  network.stop(0);
  network.start(0);
  network.run(30s);
  EXPECT_EQ(network.status(0).streams[0].retained, kept);
  EXPECT_EQ(network.save(0, 3, "saved again").sequence, 2);
}

// The second was made at a node that had neither the first nor as much of the stream.
TEST_F(LastResort, CallsNoBatchBelowItHeldAfterALowerFloor) {
  network.start_all();
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.save(0, 1, "a");
  const Bytes low = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  ASSERT_TRUE(network.commit(0, "keeps the log", {}).ok());
  const ledger::Receipt skipped = network.save(0, 2, "b");
  const Bytes high = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  network.isolate({0});
  ledger::Roster next = *network.roster;
  for (const Bytes& floor : {high, low}) {
    next.members[0].floor = floor;
    network.roster = network.enact(next);
  }
  for (const std::size_t member : {0, 1})
    ASSERT_TRUE(network[member].set_roster(network.roster, network.now).ok());
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 3));
  network.heal();

  std::optional<absl::Status> answer;
  network[0].await(
      skipped, custody::Level::kDeliveredToAll, network.now + 30s, [&](absl::Status it) { answer = it; },
      network.now);
  ASSERT_TRUE(network.run_until([&] { return answer.has_value(); }));
  EXPECT_EQ(*answer, absl::OutOfRangeError("the batch is below the governors' floor"));
}

TEST_F(LastResort, HelpsAfterACrashThatFollowsTheBlockAtOnce) {
  crash_after_saving(/*doomed=*/2);
  expect_floor_to_help();
}

// Only the damaged block says which number it used.
class KnownIssueOfTheLastResort : public LastResort {};

TEST_F(KnownIssueOfTheLastResort, HelpsAfterSuchACrashIfTheNumbersHaveGaps) {
  crash_after_saving(/*doomed=*/0x5eed'0000'0bad);
  const absl::StatusOr<ledger::Checkpoint> floor = spoil_and_ask_for_a_floor();
  EXPECTED_TO_FAIL(EXPECT_TRUE(floor.ok()));

  // The way out that the README names.
  network.wipe(0);
  network.wipe(1);
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECT_TRUE(network.run_until_serving(0));
}

// A majority held m0's first batch, and m2 has skipped it at the governors' floor.
class SkippedBatch : public testing::Test {
 protected:
  using enum custody::Level;

  void SetUp() override {
    network.set_retention(120s);
    network.start_all();
    network.kill(2);
    ASSERT_EQ(await(network.save(0, 1, "a"), kHeldByMajority), absl::StatusCode::kOk);
    ledger::Roster next = *network.roster;
    next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
    network.roster = network.enact(next);
    ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
    network.run(100s);
    for (const std::size_t holder : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(holder, 0, 2));
    network.start(2);
    ASSERT_TRUE(network.run_until_trimmed(2, 0, 2));
  }
  void restart_origin() {
    network.kill(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
  }
  // Once the voters' floor has passed the governors'.
  ledger::Receipt save_a_retention_later() {
    network.save(0, 2, "b");
    network.run(100s);
    const ledger::Receipt later = network.save(0, 3, "c");
    EXPECT_TRUE(network.run_until_trimmed(0, 0, 3));
    return later;
  }
  absl::StatusCode await(const ledger::Receipt& receipt, custody::Level level) {
    std::optional<absl::Status> answer;
    network[0].await(
        receipt, level, network.now + 30s, [&](absl::Status it) { answer = it; }, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer.value().code();
  }

  TestNetwork network{3};
};

TEST_F(SkippedBatch, IsCoveredByNoLaterReceipt) {
  const ledger::Receipt later = network.save(0, 2, "b");
  EXPECT_EQ(await(later, kDeliveredToAll), absl::StatusCode::kOutOfRange);
  EXPECT_EQ(await(later, kHeldByMajority), absl::StatusCode::kOk);

  restart_origin();
  EXPECT_EQ(await(later, kDeliveredToAll), absl::StatusCode::kOutOfRange);
  EXPECT_EQ(await(network.save(0, 3, "c"), kDeliveredToAll), absl::StatusCode::kOk);
}

TEST_F(SkippedBatch, IsNotCoveredAfterARetention) {
  EXPECT_EQ(await(save_a_retention_later(), kDeliveredToAll), absl::StatusCode::kOutOfRange);
}

TEST_F(SkippedBatch, IsNotCoveredAfterARetentionAndARestart) {
  const ledger::Receipt later = save_a_retention_later();
  restart_origin();
  EXPECT_EQ(await(later, kDeliveredToAll), absl::StatusCode::kOutOfRange);
  EXPECT_EQ(await(later, kHeldByMajority), absl::StatusCode::kOk);
}

TEST_F(SkippedBatch, IsNotCoveredOnceItsRecordWasSpoiledAndWrittenAgain) {
  const ledger::Receipt later = save_a_retention_later();
  TestNetwork::Node& origin = network.node(0);
  for (const auto& [path, size] : origin.disk.files()) {
    if (path.find("record-given-up") != std::string::npos) origin.disk.flip_bit(path, 80);
  }
  for (const bool is_spoiled : {true, false}) {
    origin.log.clear();
    restart_origin();
    EXPECT_EQ(origin.log.find("record-given-up") != std::string::npos, is_spoiled);
    EXPECT_EQ(await(later, kDeliveredToAll), absl::StatusCode::kOutOfRange);
  }
}

TEST_F(SkippedBatch, IsNotCoveredAfterARetentionAndALostDisk) {
  const ledger::Receipt later = save_a_retention_later();
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"c"}, {3}));
  network.wipe(0);
  restart_origin();
  EXPECT_EQ(await(later, kDeliveredToAll), absl::StatusCode::kOutOfRange);
}

// It has the beginning of its log again, and nobody is left to offer the rest.
TEST(AWipedOriginWhoseOnlyPeerIsSuspended, GoesOnFromTheGovernorsFloor) {
  constexpr const char* kDoomed = "this batch is doomed";
  TestNetwork network{2};
  network.start_all();
  ledger::Roster next = *network.roster;
  next.members[1].suspended = true;
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  network.save(0, 1, "a");
  network.save(0, 2, kDoomed);
  ASSERT_TRUE(network.run_until_committed({0, 1}, 0, {"a", kDoomed}));
  next.members[0].floor = encode(network[1].checkpoint(member_at(0), /*at_end=*/true).value());
  network.wipe(0);
  spoil_text(network.node(1).disk, kDoomed);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].tip.height > 0; }));
  ASSERT_EQ(network[1].set_roster(network.enact(next), network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 3, "c").sequence, 3);
}

}  // namespace
}  // namespace tallyrun::engine
