// Voters that start on other disks, and rosters that change them, through whole engines.
#include <gmock/gmock.h>

#include "custody/delivering/inventory.h"
#include "engine/test_damage.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class Electorate : public testing::Test {
 protected:
  explicit Electorate(std::size_t size = 4) : network{size} { network.polls_only_when_due = true; }

  // Of the first member's stream.
  ledger::Sequence committed(std::size_t node) { return network.status(node).streams[0].next_committed - 1; }
  bool commits(std::size_t node, ledger::Sequence last) {
    return network.run_until([&] { return committed(node) == last; });
  }
  bool gets_healthy(std::size_t node) {
    return network.run_until([&] { return !network[node].is_catching_up(network.now); });
  }
  void lose_power(const Members& nodes) {
    for (const std::size_t index : nodes) {
      network.kill(index);
      network.node(index).slate.clear();
    }
  }
  quorum::Certificate cut_at(std::size_t node) {
    std::optional<quorum::Certificate> cut;
    network[node].certify_cut(
        network.now + 5s, [&](const auto& it) { cut = *it.value(); }, network.now);
    EXPECT_TRUE(network.run_until([&] { return cut.has_value(); }));
    return cut.value();
  }

  TestNetwork network;
};

TEST_F(Electorate, CommitsThoughOneFounderNeverStarts) {
  for (const std::size_t index : {0, 1, 2}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(commits(1, network.save(0, 1, "a").sequence));
  EXPECT_TRUE(gets_healthy(1));
}

TEST_F(Electorate, SaysThatNothingCommitsWhileItNeedsAVoterThatHasOnlyItsLostKey) {
  network.start_all();
  ledger::Roster next = *network.roster;
  next.members[3].keys = {test_key(3, kNextKey).public_key(), test_key(3).public_key()};
  next.lost_keys = {member_at(3)};
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(5s);
  network.kill(2);
  network.save(0, 1, "a");
  network.run(15s);
  for (const std::size_t index : {0, 1, 3})
    EXPECT_THAT(network.status(index).not_committing, testing::ElementsAre(member_at(0))) << index;

  network[3].add_key(test_key(3, kNextKey), network.now);
  EXPECT_TRUE(commits(3, 1));
}

TEST_F(Electorate, NeedsNoAbsentVoterAfterAllHaveCrashedOrStopped) {
  network.start_all();
  ASSERT_TRUE(commits(1, network.save(0, 1, "a").sequence));
  network.run(2s);
  network.kill(3);
  for (const bool stops : {false, true}) {
    for (const std::size_t index : {0, 1, 2}) stops ? network.stop(index) : network.kill(index);
    for (const std::size_t index : {0, 1, 2}) network.start(index);
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_TRUE(commits(1, network.save(0, stops ? 3 : 2, "b").sequence));
  }
}

// m0 and m1 are restored from backups of their clean stops, and m3, which has slept, vouches for both.
TEST_F(Electorate, ColdBackupsCommitNoSecondHistory) {
  network.start_all();
  network.run(2s);
  for (const std::size_t index : {3, 0, 1}) network.stop(index);
  const std::array backups{network.node(0).disk.snapshot(), network.node(1).disk.snapshot()};
  for (const std::size_t index : {0, 1}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_TRUE(commits(2, network.save(0, 1, "paid").sequence));

  lose_power({0, 1, 2});
  network.run(1s);
  for (const std::size_t index : {0, 1}) network.rewind(index, *backups.at(index));
  for (const std::size_t index : {0, 1, 3}) network.start(index);
  network.run(30s);
  EXPECT_TRUE(absl::IsUnavailable(network[1].delivery().fetch(member_at(0), 1).status()));
  EXPECT_TRUE(absl::IsUnavailable(network[0].delivery().fetch(member_at(0), 1).status()));
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "other")), custody::Reason::kRecovering);
  EXPECT_TRUE(network[1].is_catching_up(network.now));
}

// m3 is in touch, but does not answer.
TEST_F(Electorate, NeedsEveryVoterOrTheOperatorsWordAfterAllHaveLostPower) {
  network.start_all();
  lose_power({0, 1, 2, 3});
  network.passes = [](std::size_t from, std::size_t, ByteView datagram) {
    return from != 3 || messages_in(datagram).empty();
  };
  for (const std::size_t index : {0, 1, 2, 3}) network.start(index);
  EXPECT_FALSE(network.run_until_serving(0));
  EXPECT_THAT(network.status(1).detail, testing::HasSubstr("waiting for an answer from m3"));

  for (const std::size_t index : {1, 2})
    ASSERT_EQ(network[index].declare_current(network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(commits(1, network.save(0, 1, "a").sequence));
  EXPECT_TRUE(gets_healthy(0));
}

TEST_F(Electorate, ReplicasThatGoBackByThemselvesAreNotTakenForIntact) {
  network.start_all();
  network.run(2s);
  network.isolate({3});
  ASSERT_TRUE(commits(1, network.save(0, 1, "a").sequence));
  network.kill(0);
  network.heal();
  for (const std::size_t index : {1, 2}) network.wipe_replicas(index);
  for (int starts = 0; starts < 2; ++starts) {
    for (const std::size_t index : {1, 2}) network.kill(index), network.start(index);
    EXPECT_FALSE(network.run_until([&] { return network.status(1).streams[0].current; }));
    EXPECT_TRUE(absl::IsUnavailable(network[1].delivery().fetch(member_at(0), 1).status()));
    EXPECT_TRUE(network[3].is_catching_up(network.now));
  }
  network.start(0);
  EXPECT_TRUE(gets_healthy(1));
  EXPECT_TRUE(commits(1, 1));
}

TEST_F(Electorate, CommitsAndIsHealthyWithOneDeadAndOneDamaged) {
  network.start_all();
  for (const std::size_t origin : {0, 3}) {
    network.save(origin, 1, fmt::format("the batch of m{}", origin));
    ASSERT_TRUE(network.run_until_committed({1, 2}, origin, {fmt::format("the batch of m{}", origin)}));
  }
  for (const std::size_t index : {2, 3}) network.kill(index);
  for (const auto* text : {"the batch of m0", "the batch of m3"}) spoil_text(network.node(2).disk, text);
  network.start(2);
  ASSERT_TRUE(network.run_until_committed({2}, 3, {"the batch of m3"}));
  EXPECT_TRUE(commits(2, network.save(0, 2, "b").sequence));
  network.run(30s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(network.status(index).detail, "");
}

// m3 loses its replicas after a commit, and the origin hands it another history first.
class ForkAfterACommit : public HostileOrigin {
 protected:
  void SetUp() override {
    begin(1h);
    hand(kHonest, committed = extend({}, {"a"}));
    ASSERT_TRUE(network.run_until([&] { return stream_at(0).next_committed == 2; }));
    network.wipe_replicas(3);
    network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
    network.start(3);
    network.run(15s);
    hand({3}, other = extend({}, {"b"}));
    expect_fork_reported();
    misled = stream_at(3);
    network.passes = [](auto...) { return true; };
    network.run(30s);
  }

  History committed, other;
  custody::StreamStatus misled;  // at m3, until it could fetch again
};

TEST_F(ForkAfterACommit, GetsNoVoteFromTheVoterThatForgot) {
  EXPECT_EQ(stream_at(3).tip, committed.tip);
  EXPECT_FALSE(misled.current);
  EXPECT_EQ(misled.next_committed, 1);
}

TEST_F(ForkAfterACommit, ClosedOnTheOtherSideTellsNoCommittedReaderToTakeAnythingBack) {
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {other.tip};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(2s);

  const auto subscription = network[0].delivery().subscribe({.origins = {kLiar}, .committed = true}, [] {});
  ASSERT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 1);
  EXPECT_EQ(subscription->read(SIZE_MAX).status().code(), absl::StatusCode::kDataLoss);
}

TEST_F(ForkAfterACommit, LeavesTheHolderOfTheLosingBranchWithTheCommittedOne) {
  EXPECT_EQ(network[3].inventory()->missing({{kLiar, committed.tip}}).status(), absl::OkStatus());
}

class EightMembers : public Electorate {
 protected:
  EightMembers() : Electorate{8} {
    ledger::Roster first = with_voters_from(0);
    network.found(first);
    network.start_all();
  }
  ledger::Roster with_voters_from(std::size_t first) const {
    ledger::Roster roster = *network.roster;
    for (ledger::Member& member : roster.members) member.voter = index_of(member.id) - first < 4;
    return roster;
  }
};

TEST_F(EightMembers, HandOverToFourOtherVotersUnderLoadAndEveryCertificateHolds) {
  const auto first_roster = network.roster;
  ASSERT_TRUE(commits(7, network.save(0, 1, "a").sequence));
  ASSERT_TRUE(gets_healthy(7));
  std::vector cuts{cut_at(7)};
  network.kill(3);
  ledger::Roster next = with_voters_from(4);
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  for (std::uint64_t number = 2; number <= 20; ++number) {
    const Instant began = network.now;
    ASSERT_TRUE(commits(7, network.save(0, number, "a").sequence));
    ASSERT_TRUE(gets_healthy(7));
    EXPECT_LT(network.now - began, 1s);
    cuts.push_back(cut_at(7));
  }
  ASSERT_FALSE(network.status(7).in_handover);

  for (const std::size_t index : {1, 2, 4}) network.kill(index);
  const auto last_roster = std::exchange(network.roster, first_roster);
  network.wipe(7);
  network.start(7);
  EXPECT_TRUE(commits(7, 20));
  EXPECT_TRUE(gets_healthy(7));
  for (const quorum::Certificate& cut : cuts)
    EXPECT_EQ(quorum::verify(cut, *last_roster).status(), absl::OkStatus());
  EXPECT_TRUE(absl::IsFailedPrecondition(quorum::verify(cuts.back(), *first_roster).status()));
}

TEST_F(EightMembers, NeedNoOldVoterAfterACrashOnceTheyHaveLoggedTheEndOfTheHandover) {
  ledger::Roster next = with_voters_from(4);
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  const Members running{4, 5, 6, 7};
  const auto is_told = [&](std::size_t index) {
    return network.node(index).log.find("commit by themselves") != std::string::npos;
  };
  ASSERT_TRUE(network.run_until([&] { return std::ranges::count_if(running, is_told) >= 2; }));
  for (std::size_t index = 0; index < 8; ++index) network.kill(index);
  for (const std::size_t index : running) network.start(index);
  ASSERT_TRUE(network.run_until_serving(4));
  network.save(4, 1, "a");
  EXPECT_TRUE(network.run_until_committed(running, 4, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
