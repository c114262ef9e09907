// m3 is removed while it is alive and saving.
#include <gmock/gmock.h>

#include "custody/saving/retry_state.h"
#include "custody/state/periods.h"
#include "engine/test_network.h"
#include "ledger/boundary.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using custody::State;
using testing::HasSubstr;

class Removal : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(3, 1, "a");
    ASSERT_TRUE(network.run_until_read({0, 1, 2}, 3, {"a"}));
  }

  void apply_at(std::size_t member) {
    ASSERT_TRUE(network[member].set_roster(network.enact(next), network.now).ok());
  }
  void remove() {
    next.former_members.push_back(next.members.back());
    next.former_members.back().leaving = false;
    next.members.pop_back();
  }
  void close_at(std::size_t holder) {
    next.former_members[0].end = {network.status(holder).streams.at(3).tip};
  }
  bool is_handed_over_to(std::size_t holder) { return network.status(holder).streams.at(3).handed_over; }

  TestNetwork network{4};
  ledger::Roster next = *network.roster;
};

TEST_F(Removal, ShowsTheMemberThatItsLastBatchIsCommittedThoughItHasMissedTheVotes) {
  network.passes = [](std::size_t, std::size_t to, ByteView) { return to != 3; };
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_committed({0}, 3, {"a", "b"}));
  remove();
  apply_at(0);
  network.run(5s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_committed({3}, 3, {"a", "b"}));
}

TEST_F(Removal, LeavesTheMemberACutOfAllThatItHasRead) {
  network.save(0, 1, "b");
  ASSERT_TRUE(network.run_until_committed({3}, 0, {"b"}));
  remove();
  apply_at(0);
  network.run(5s);
  ASSERT_EQ(network.state(3), State::kRemoved);
  network.save(0, 2, "none of its business");
  std::optional<absl::StatusOr<std::shared_ptr<const quorum::Certificate>>> cut;
  network[3].certify_cut(
      network.now + 10s, [&](auto answer) { cut = std::move(answer); }, network.now);
  ASSERT_TRUE(network.run_until([&] { return cut.has_value(); }));
  ASSERT_EQ(cut->status(), absl::OkStatus());
  EXPECT_EQ(cut->value()->tips().at(member_at(0)).next_sequence, 2);
  EXPECT_EQ(quorum::verify_votes(*cut->value(), *network[0].roster()).status(), absl::OkStatus());
}

TEST_F(Removal, StopsTheMemberAtItsFirstContactLongBeforeItsLeaseEnds) {
  network.isolate({3});
  remove();
  apply_at(0);
  network.run(1s);
  ASSERT_EQ(network.state(3), State::kServing);

  network.heal();
  network.run(500ms);
  EXPECT_EQ(network.state(3), State::kRemoved);
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), Reason::kLeft);
}

// "a" is committed, and "b" lies beyond the end.
class AwaitAtARemovedMember : public Removal {
 protected:
  void SetUp() override {
    Removal::SetUp();
    inside = network.save(3, 1, "a");
    network.run(3s);
    network.isolate({3});
    beyond = network.save(3, 2, "b");
    remove();
    close_at(0);
    apply_at(0);
    network.run(2s);
    network.heal();
  }
  absl::StatusCode await(const ledger::Receipt& receipt) {
    std::optional<absl::Status> answer;
    network[3].await(
        receipt, custody::Level::kCommitted, network.now + 30s,
        [&](absl::Status it) { answer = std::move(it); }, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer.value().code();
  }
  void start_again() {
    network.start(3);
    network.run(5s);
    ASSERT_EQ(network.state(3), State::kRemoved);
  }

  ledger::Receipt inside, beyond;
};

TEST_F(AwaitAtARemovedMember, EndsForABatchBeyondTheEnd) {
  EXPECT_EQ(await(beyond), absl::StatusCode::kFailedPrecondition);
}

TEST_F(AwaitAtARemovedMember, IsAnsweredAfterARestart) {
  network.kill(3);
  start_again();
  EXPECT_EQ(await(inside), absl::StatusCode::kOk);
  EXPECT_EQ(await(beyond), absl::StatusCode::kFailedPrecondition);
}

using RetryAtARemovedMember = AwaitAtARemovedMember;

TEST_F(RetryAtARemovedMember, GetsNoReceiptBeyondTheEnd) {
  ASSERT_TRUE(network.run_until([&] { return network.state(3) == State::kRemoved; }));
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(network.save(3, 1, "a"), inside);
    EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), Reason::kLeft);
    network.run(1s);
    network.kill(3);
    start_again();
  }
}

TEST_F(AwaitAtARemovedMember, DisownsNoCommittedBatchOnAnEmptyDisk) {
  network.wipe(3);
  start_again();
  EXPECT_EQ(await(inside), absl::StatusCode::kUnavailable);
}

TEST_F(Removal, StopsAMemberThatHearsNobodyWithinALease) {
  network.isolate({3});
  remove();
  apply_at(0);
  network.run(custody::Periods{.round_trip = 100ms}.lease());
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), Reason::kNoMajority);
}

TEST_F(Removal, ReachesAMemberThatRestartsWithItsOldRoster) {
  network.kill(3);
  remove();
  apply_at(0);
  network.run(10s);
  network.start(3);
  EXPECT_TRUE(network.run_until([&] { return network.state(3) == State::kRemoved; }));
}

TEST_F(Removal, AMemberThatRestartsAnswersRetriesAndRefusesOnlyWhatItsStreamIsKnownToLack) {
  const auto image = network.node(3).disk.snapshot();
  const ledger::Receipt receipt = network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_read({0}, 3, {"a", "b"}));
  remove();
  close_at(0);
  apply_at(0);
  ASSERT_TRUE(network.run_until([&] { return network.state(3) == State::kRemoved; }));
  network.kill(3);
  network.start(3);
  network.run(2s);
  EXPECT_EQ(network.save(3, 2, "b"), receipt);
  EXPECT_EQ(network.refusal(3, network.batch(3, 3, "c")), Reason::kLeft);

  network.rewind(3, *image);
  network.start(3);
  network.run(10s);
  ASSERT_EQ(network.state(3), State::kRemoved);
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), Reason::kRecovering);
}

TEST_F(Removal, AMemberOnAnOldDiskDoesNotRefuseASavedBatchWhoseProducerIsRevoked) {
  const auto image = network.node(3).disk.snapshot();
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_read({0}, 3, {"a", "b"}));
  network.rewind(3, *image);
  next.members[3].producers[0].revoked_in = 2;
  apply_at(0);
  remove();
  apply_at(0);
  network.start(3);
  network.run(10s);
  ASSERT_EQ(network.state(3), State::kRemoved);
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), Reason::kRecovering);
}

// The old disk ends in a block that never left it, and the stream has given its number to another batch.
TEST_F(Removal, AMemberOnAnOldDiskDoesNotRefuseASavedBatchForItsContent) {
  network.isolate({3});
  network.save(3, 2, "lost");
  network.kill(3);
  const auto image = network.node(3).disk.snapshot();
  network.wipe(3);
  network.run(1s);
  network.heal();
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_read({0}, 3, {"a", "b"}));
  network.rewind(3, *image);
  remove();
  apply_at(0);
  network.run(1s);
  network.start(3);
  network.run(10s);
  ASSERT_EQ(network.state(3), State::kRemoved);
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "b")), Reason::kRecovering);
}

TEST_F(Removal, AMemberThatHasForgottenAReceiptBeyondTheEndDoesNotCallItsBatchSaved) {
  const ledger::Tip early = network.status(3).streams.at(3).tip;
  for (std::uint64_t number = 2; number < 14; ++number) network.save(3, number, "stranded");
  network.run(1s);
  network.kill(3);
  remove();
  next.former_members[0].end = {early};
  apply_at(0);
  network.settings.custody.memory_bytes = 16 * custody::RetryState::kBytesPerReceipt;
  network.start(3);
  network.run(10s);
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "stranded")), Reason::kTooOld);
}

// The old disk has "b" beyond the end, and the stream has it in the place of "lost".
TEST_F(Removal, AMemberOnAnOldDiskNeitherConfirmsNorRefusesWhatItSavedInALostHistory) {
  network.isolate({3});
  network.save(3, 2, "lost");
  network.save(3, 3, "b");
  network.kill(3);
  const auto image = network.node(3).disk.snapshot();
  network.wipe(3);
  network.run(1s);
  network.heal();
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  network.save(3, 3, "b");
  ASSERT_TRUE(network.run_until_committed({0}, 3, {"a", "b"}));
  network.rewind(3, *image);
  remove();
  apply_at(0);
  ASSERT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a", "b"}));
  network.start(3);
  network.run(10s);
  ASSERT_EQ(network.state(3), State::kRemoved);
  EXPECT_EQ(network.refusal(3, network.batch(3, 2, "lost")), Reason::kRecovering);
  EXPECT_EQ(network.refusal(3, network.batch(3, 3, "b")), Reason::kRecovering);
}

TEST_F(Removal, AMemberThatHasNotReadItsLogYetDoesNotRefuseASavedBatch) {
  network.kill(3);
  remove();
  apply_at(0);
  network.run(2s);
  network.node(3).slow_executor = custody::Executor::kOriginLog;
  network.start(3);
  ASSERT_TRUE(network.run_until([&] { return network.state(3) == State::kRemoved; }));
  EXPECT_EQ(network.refusal(3, network.batch(3, 1, "a")), Reason::kRecovering);
}

TEST_F(Removal, TheExpelledMemberListsItsBatchesBeyondTheEndAlsoAfterARestart) {
  network.isolate({3});
  for (const std::uint64_t number : {2, 3}) network.save(3, number, "stranded");
  remove();
  apply_at(0);
  network.run(2s);
  network.heal();
  EXPECT_TRUE(network.run_until_read_to_end({0}, 3, {"a"})) << "nothing is taken from a former member";
  ASSERT_TRUE(network.run_until([&] { return network.status(3).beyond_end.has_value(); }));
  EXPECT_EQ(network.status(3).beyond_end, (custody::Sequences{2, 3}));
  EXPECT_THAT(network.node(3).log, HasSubstr("batches 2 to 3 lie beyond the end"));

  network.run(1s);
  network.kill(3);
  network.start(3);
  EXPECT_EQ(network.state(3), State::kRemoved);
  EXPECT_EQ(network.status(3).beyond_end, (custody::Sequences{2, 3}));
}

TEST_F(Removal, WaitsForAVoterThatIsSlowToSupplyWhatOnlyItHolds) {
  network.passes = [](std::size_t, std::size_t to, ByteView it) { return to == 2 || !carries_chunk(it); };
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_held(2, 3, 3));
  remove();
  apply_at(0);
  network.run(3s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a", "b"}));
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 3, {"a", "b"}));
}

TEST_F(Removal, EndsTheStreamAfterAllThatAnyVoterHadAndCommitsThat) {
  network.isolate({2, 3});
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_held(2, 3, 3));
  remove();
  apply_at(0);
  network.run(20s);
  network.heal();
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a", "b"}));
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 3, {"a", "b"}));
}

TEST(AnExpulsion, WaitsAlsoForAnAbsentHolderThatDoesNotVote) {
  TestNetwork network{6};
  ledger::Roster next = *network.roster;
  next.members[4].voter = false;
  network.found(next);
  network.start_all();
  network.isolate({4, 5});
  network.save(5, 1, "a");
  ASSERT_TRUE(network.run_until_held(4, 5, 2));
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(20s);
  network.heal();
  EXPECT_TRUE(network.run_until_committed({0, 4}, 5, {"a"}));
}

TEST(AnExpulsion, WaitsForAnAbsentHolderThoughTheMemberWasToLeaveInOrder) {
  TestNetwork network{6};
  network.start_all();
  network.isolate({4, 5});
  network.save(5, 1, "a");
  ASSERT_TRUE(network.run_until_held(4, 5, 2));
  network.kill(5);
  ledger::Roster next = *network.roster;
  next.members.back().leaving = true;
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(2s);
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(20s);
  network.heal();
  EXPECT_TRUE(network.run_until_committed({0, 4}, 5, {"a"}));
}

// The parameter says whether the batch is a forgery, signed long after the expulsion. Nobody else can tell.
class AHolderThatStaysAway : public Removal, public testing::WithParamInterface<bool> {};

TEST_P(AHolderThatStaysAway, SetsAsideWhatOnlyItHadOfAnExpelledMember) {
  network.isolate({2, 3});
  if (!GetParam()) network.save(3, 2, "b");
  remove();
  apply_at(0);
  network.run(60s);
  ASSERT_TRUE(network.run_until_read_to_end({0, 1}, 3, {"a"}));
  if (GetParam()) network.save_at_clone(3, {2}, 2, "b");
  ASSERT_TRUE(network.run_until_held(2, 3, 3));
  network.heal();
  EXPECT_TRUE(
      network.run_until([&] { return network.node(2).log.find("are set aside") != std::string::npos; }));
  for (const std::size_t member : {0, 1, 2}) EXPECT_EQ(network.read_committed(member, 3), Payloads{"a"});
}

INSTANTIATE_TEST_SUITE_P(WithAReceiptOrAForgery, AHolderThatStaysAway, testing::Bool());

// m0 and m1 lose what was committed, and end the stream while m2 is away.
TEST_F(Removal, LetsTheGovernorsMoveAnEndThatForgetfulVotersHaveSetBeforeACommit) {
  ASSERT_TRUE(network.run_until_committed({2}, 3, {"a"}));
  network.kill(3);
  for (const std::size_t member : {0, 1}) network.wipe_replicas(member);
  remove();
  ledger::Roster ended = *network.enact(next);
  const Bytes text = encode(std::vector{ledger::Boundary{member_at(3)}});
  ended.decisions = {{text, endorse(ended, ledger::digest_of_decision(ended.network, text), test_key_of)}};
  network.roster = std::make_shared<const ledger::Roster>(ended);
  ASSERT_TRUE(network[2].set_roster(network.roster, network.now).ok());
  for (const std::size_t member : {0, 1}) network.start(member);
  ASSERT_TRUE(network.run_until_read_to_end({0, 1}, 3, {}));
  EXPECT_THAT(network.node(2).log, HasSubstr("the governors should close it again, at this node"));

  close_at(2);
  apply_at(0);
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 3, {"a"}));
}

// The voters have promised that start to vote for no earlier block, and it never wrote one.
TEST_F(Removal, CommitsTheLastBatchOfAMemberThatWasExpelledInTheMiddleOfAStart) {
  network.isolate({2, 3});
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_held(2, 3, 3));
  network.wipe(3);
  network.isolate({2});
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return !carries_chunk(datagram) && (to != 3 || !carries<quorum::Answer>(datagram));
  };
  network.start(3);
  network.run(2s);
  network.kill(3);
  network.passes = [](auto...) { return true; };
  network.heal();
  network.run(5s);
  ASSERT_EQ(network.read_committed(0, 3), Payloads{"a"});
  remove();
  apply_at(0);
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 3, {"a", "b"}));
}

TEST_F(Removal, EndsAStreamForItsReadersThoughItsLastBlockHasNoBatches) {
  network.kill(3);
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  remove();
  apply_at(0);
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a"}));
}

// The governors asked a member that was far behind.
TEST_F(Removal, AStreamThatIsClosedBelowItsFloorJustEndsForAReaderOfTheOldest) {
  const ledger::Tip early = network.status(0).streams.at(3).tip;
  next.retention = 1s;
  apply_at(0);
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_trimmed(0, 3, 3));
  remove();
  next.former_members[0].end = {early};
  apply_at(0);
  network.run(1s);
  const auto reader =
      network[0].delivery().subscribe({.origins = {member_at(3)}, .start = custody::Start::kOldest}, [] {});
  EXPECT_TRUE(absl::IsNotFound(reader->read(SIZE_MAX).status()));
}

TEST_F(Removal, APlannedOneLosesNoSavedBatch) {
  network.isolate({3});
  next.members.back().leaving = true;
  apply_at(0);
  network.save(3, 2, "b");
  network.run(2s);
  EXPECT_FALSE(is_handed_over_to(0));

  network.heal();
  ASSERT_TRUE(network.run_until([&] { return is_handed_over_to(0); }));
  EXPECT_EQ(network.state(3), State::kLeaving);
  EXPECT_EQ(network.refusal(3, network.batch(3, 3, "c")), Reason::kLeft);

  remove();
  apply_at(0);
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 3, {"a", "b"}));
  ASSERT_TRUE(network.run_until([&] { return network.state(3) == State::kRemoved; }));
  EXPECT_EQ(network.status(3).beyond_end, std::nullopt);
  for (const std::size_t reader : {0, 1, 2}) EXPECT_EQ(network.status(reader).streams.at(3).next_offered, 3);
}

TEST_F(Removal, AStreamThatOnlyAMinorityHoldsIsNotHandedOver) {
  network.isolate({0, 3});
  network.save(3, 2, "b");
  next.members.back().leaving = true;
  apply_at(0);
  network.run(20s);
  EXPECT_EQ(network.state(3), State::kLeaving);
  EXPECT_FALSE(is_handed_over_to(0));
}

}  // namespace
}  // namespace tallyrun::engine
