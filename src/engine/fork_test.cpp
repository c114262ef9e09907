// An origin forks only if two nodes sign in one epoch, or beyond the bound. Every reader must learn of it.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using custody::State;
using testing::HasSubstr;

bool carries_votes(ByteView datagram) {
  for (Reader in{datagram}; in.left() > 0;) {
    const multicast::Frame frame = multicast::read_frame(in).value();
    const auto* envelope = std::get_if<multicast::ControlMessage>(&frame);
    if (envelope && envelope->kind == multicast::ControlMessage::Kind::kVotes) return true;
  }
  return false;
}

// m0's key runs on a second node too, which only m4 hears.
class Clone : public testing::Test {
 protected:
  void SetUp() override {
    network.settings.custody.memory_bytes = 512;  // one receipt
    network.start_all();
    network.isolate({4});
    network.save_at_clone(0, {4}, 1, "a");
    network.save(0, 2, "something longer");
    last = network.save(0, 3, "c");
    network.run(1s);
    network.heal();
  }
  void expect_alarm_everywhere() {
    for (std::size_t index = 0; index < 5; ++index) {
      EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
      network.run(10ms);
      EXPECT_THAT(std::exchange(network.node(index).log, ""),
                  HasSubstr("m0 has signed two histories, with block 1"));
      EXPECT_TRUE(absl::IsDataLoss(network.read(index, 0).status()));
    }
    network.run(1s);
  }

  TestNetwork network{5};
  ledger::Receipt last;
};

TEST_F(Clone, ForksTheStreamAndEveryMemberHaltsItLoudlyAlsoAfterALossOfPower) {
  expect_alarm_everywhere();
  for (std::size_t index = 0; index < 5; ++index) network.lose_power(index), network.start(index);
  expect_alarm_everywhere();
  EXPECT_EQ(network.refusal(0, network.batch(0, 4, "d")), Reason::kHalted);
  ASSERT_TRUE(network.run_until_serving(1));
  network.save(1, 1, "other streams go on");
  EXPECT_TRUE(network.run_until_committed({0, 4}, 1, {"other streams go on"}));
}

TEST_F(Clone, LeavesEveryLedgerWithTheCommittedHistoryAndEveryMemberReady) {
  expect_alarm_everywhere();
  EXPECT_TRUE(network.run_until_committed({0, 1, 4}, 0, {"something longer", "c"}));
  EXPECT_TRUE(network.run_until([&] { return !network[4].is_catching_up(network.now); }));
}

// "Conflict" names no history, so it would be false on the other side of the fork.
TEST_F(Clone, LeavesItsOriginVouchingOnlyForBatchesThatItsLogHas) {
  ASSERT_EQ(network.refusal(0, network.batch(0, 2, "something longer")), Reason::kAlreadySaved);
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == State::kHalted; }));
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "something longer")), Reason::kAlreadySaved);
  EXPECT_EQ(network.refusal(0, network.batch(0, 3, "another")), Reason::kHalted);
  EXPECT_EQ(network.save(0, 3, "c"), last);
  EXPECT_TRUE(absl::IsFailedPrecondition(network[0].high_water({}).status()));
}

// Every ledger has read the batch, and it is trimmed. That every member has lost it too makes it no orphan.
TEST(LostFloor, ThatTurnsUpHaltsItsHolderAndMovesNobodyElse) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  const std::array before{network.node(1).disk.snapshot(), network.node(2).disk.snapshot()};
  for (std::uint64_t number = 1; number <= 3; ++number) network.save(0, number, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 4));
  network.run(2s);
  const auto backup = network.node(1).disk.snapshot();
  network.wipe(0);
  for (const std::size_t index : {1, 2}) network.rewind(index, *before[index - 1]);
  network.start_all();
  ASSERT_EQ(network.save(0, 4, "b").sequence, 1);
  network.run(1s);
  network.rewind(1, *backup);
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked; }));
  network.run(30s);
  for (const std::size_t index : {0, 2}) {
    EXPECT_EQ(network.status(index).streams[0].tip.next_sequence, 2) << index;
    EXPECT_EQ(network.read_committed(index, 0), Payloads{"b"}) << index;
  }
}

// Every copy of a long block is lost, and the stream goes on without it and is trimmed. Then a backup brings
// it back. No seal is left that contradicts it.
TEST(RestoredHolder, OfATrimmedHeightHaltsTheStreamLoudly) {
  TestNetwork network{3};
  network.start_all();
  std::vector<std::shared_ptr<const store::MemoryFileSystem::Image>> before;
  for (const std::size_t index : {0, 1, 2}) before.push_back(network.node(index).disk.snapshot());
  network.save(0, 1, std::string(2000, 'a'));
  network.run(5s);
  const auto backup = network.node(1).disk.snapshot();
  for (const std::size_t index : {0, 1, 2}) network.rewind(index, *before[index]);
  network.set_retention(1s);
  network.start_all();
  network.save(0, 2, "b");
  network.save(0, 3, "c");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));
  network.rewind(1, *backup);
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked; }));
  EXPECT_EQ(network.save(0, 4, "d").sequence, 3);
  EXPECT_THAT(network.node(1).log, HasSubstr("m0 has signed two histories"));
  EXPECT_TRUE(absl::IsDataLoss(network.read(1, 0, {2}).status()));
  EXPECT_TRUE(network.run_until([&] { return network.status(2).streams[0].next_committed == 4; }));
}

// m0 gives one history to just so many voters that the liars' votes complete a quorum, and a longer one to
// the rest. The liars send those votes only to one node, and fall silent.
class WithheldVotes : public testing::TestWithParam<std::size_t> {
 protected:
  // They are the first members.
  void let_lie(std::size_t liars) {
    network.start_all();
    network.run(2s);
    for (std::size_t index = liars; index < size; ++index) honest.push_back(index);
    Members rest;
    for (std::size_t index = network.roster->commit_quorum(); index < size; ++index) rest.push_back(index);
    network.isolate(rest);
    for (const std::uint64_t number : {1, 2}) network.save_at_clone(0, rest, number, "b");
    network.passes = [=](std::size_t from, std::size_t to, ByteView) { return from >= liars || to <= liars; };
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({liars}, 0, {"a"}));
    for (std::size_t index = 0; index < liars; ++index) network.kill(index);
    network.heal();
    for (const std::size_t index : honest)
      ASSERT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
  }

  const std::size_t size = GetParam();
  TestNetwork network{size};
  Members honest;
};

TEST_P(WithheldVotes, OfTheOriginAloneKeepNoLedgerFromWhatAnotherHasRead) {
  ASSERT_NO_FATAL_FAILURE(let_lie(1));
  EXPECT_TRUE(network.run_until_committed(honest, 0, {"a"}));
}

TEST_P(WithheldVotes, OfTheOriginAloneAreMadeUpForAlsoAfterALossOfPower) {
  ASSERT_NO_FATAL_FAILURE(let_lie(1));
  network.run(100ms);
  for (const std::size_t index : honest) network.lose_power(index), network.start(index);
  EXPECT_TRUE(network.run_until_committed(honest, 0, {"a"}));
}

INSTANTIATE_TEST_SUITE_P(OfSoManyMembers, WithheldVotes, testing::Values(4, 7));

class WithheldVotesOfTwo : public WithheldVotes {
 protected:
  void remove_liars_and_close_at(std::size_t chosen, bool votes = true) {
    ledger::Roster next = *network.roster;
    next.former_members = {next.members[0], next.members[1]};
    next.members.erase(next.members.begin(), next.members.begin() + 2);
    next.members[chosen - 2].voter = votes;
    ASSERT_EQ(network[2].set_roster(network.enact(next), network.now), absl::OkStatus());
    network.run(30s);
    next = *network[2].roster();
    next.former_members[0].end = {network.status(chosen).streams[0].tip};
    ASSERT_EQ(network[2].set_roster(network.enact(next), network.now), absl::OkStatus());
  }
};

TEST_P(WithheldVotesOfTwo, AreMadeUpForOnceTheGovernorsHaveClosedTheStreamWhereALedgerHasRead) {
  ASSERT_NO_FATAL_FAILURE(let_lie(2));
  ASSERT_NO_FATAL_FAILURE(remove_liars_and_close_at(2));
  EXPECT_TRUE(network.run_until_committed(honest, 0, {"a"}));
}

TEST_P(WithheldVotesOfTwo, AreMadeUpForAlsoIfTheOneNodeThatHasCommittedNoLongerVotes) {
  ASSERT_NO_FATAL_FAILURE(let_lie(2));
  ASSERT_NO_FATAL_FAILURE(remove_liars_and_close_at(2, /*votes=*/false));
  EXPECT_TRUE(network.run_until_committed(honest, 0, {"a"}));
}

TEST_P(WithheldVotesOfTwo, LetNoLedgerReadAHistoryThatOnlyTheGovernorsHaveChosen) {
  ASSERT_NO_FATAL_FAILURE(let_lie(2));
  ASSERT_NO_FATAL_FAILURE(remove_liars_and_close_at(size - 1));
  network.run(30s);
  for (std::size_t index = 3; index < size; ++index)
    EXPECT_EQ(network.status(index).streams[0].next_committed, 1) << index;
  for (const std::size_t index : {3, 4})
    EXPECT_EQ(network.status(index).streams[0].tip, network.status(2).streams[0].tip) << index;
}

TEST_P(WithheldVotesOfTwo, LetNoVoterChangeSidesThatIsLateToLearnOfTheClose) {
  ASSERT_NO_FATAL_FAILURE(let_lie(2));
  ASSERT_NO_FATAL_FAILURE(remove_liars_and_close_at(size - 1));
  network.passes = [](auto, std::size_t to, ByteView datagram) {
    return (to != 3 && to != 4) || !carries<custody::Fragment>(datagram);
  };
  network.run(20s);
  ASSERT_LT(network[3].roster()->version, network[2].roster()->version);
  for (const std::size_t index : {3, 4})
    EXPECT_EQ(network.status(index).streams[0].tip, network.status(2).streams[0].tip) << index;
}

INSTANTIATE_TEST_SUITE_P(OfSoManyMembers, WithheldVotesOfTwo, testing::Values(7));

// m0 has no vote, so one of the six voters may lie. m1 keeps back the vote that would commit "a" at m2, the
// governors close the stream after "b", and m2 is late to get that roster.
TEST(AWithheldVote, CommitsNoOtherHistoryAtANodeThatIsLateToLearnOfTheClose) {
  TestNetwork network{7};
  ledger::Roster next = *network.roster;
  next.members[0].voter = false;
  network.found(next);
  network.start_all();
  network.run(2s);

  std::vector<Bytes> withheld;
  bool is_late = true;
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    if (to == 2 && is_late && carries<custody::Fragment>(datagram)) return false;
    if (!carries_votes(datagram)) return true;
    if (from == 1 && to == 2) withheld.emplace_back(datagram.begin(), datagram.end());
    return from != 1 && to != 1;
  };
  network.isolate({5, 6});
  network.save_at_clone(0, {5, 6}, 1, "b");
  network.save(0, 1, "a");
  for (const std::size_t holder : {1, 2, 3, 4}) ASSERT_TRUE(network.run_until_held(holder, 0, 2));
  network.run(100ms);
  network.kill(0);
  network.heal();
  for (std::size_t index = 1; index < 7; ++index)
    ASSERT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));

  next.former_members = {next.members[0]};
  next.former_members[0].end = {network.status(5).streams[0].tip};
  next.members.erase(next.members.begin());
  ASSERT_EQ(network[5].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(20s);
  ASSERT_EQ(network[2].roster()->version, 1);
  for (const Bytes& votes : withheld) network[2].on_datagram({member_at(1), votes, network.now}, network.now);
  ASSERT_TRUE(network.run_until_committed({2}, 0, {"a"}));

  is_late = false;
  network.run(20s);
  for (std::size_t index = 3; index < 7; ++index)
    EXPECT_EQ(network.status(index).streams[0].next_committed, 1) << index;
}

using KnownIssueOfWithheldVotes = WithheldVotes;

TEST_P(KnownIssueOfWithheldVotes, OfTwoLiarsLeaveLedgersAtDifferentPlaces) {
  ASSERT_NO_FATAL_FAILURE(let_lie(2));
  const bool have_all_read = network.run_until_committed(honest, 0, {"a"});
  EXPECTED_TO_FAIL(EXPECT_TRUE(have_all_read));
}

INSTANTIATE_TEST_SUITE_P(OfSoManyMembers, KnownIssueOfWithheldVotes, testing::Values(7));

}  // namespace
}  // namespace tallyrun::engine
