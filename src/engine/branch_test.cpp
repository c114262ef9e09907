// A block that a stream has gone on without halts nothing, wherever it turns up, and no ledger reads it.
#include <gmock/gmock.h>

#include "custody/delivering/inventory.h"
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::State;
using testing::HasSubstr;

bool is_about_branches(ByteView datagram) {
  return std::ranges::any_of(messages_in(datagram),
                             [](const auto& it) { return std::holds_alternative<custody::BranchReply>(it); });
}

// Only m1 has had m0's second batch, and was down when m0 lost its disk. Another has its number since, so it
// is not saved again.
class LostBlock : public testing::Test {
 protected:
  explicit LostBlock(std::size_t size = 4) : network{size} {}

  void SetUp() override {
    network.start_all();
    network.save(0, 1, "a");
    network.run(2s);
    network.isolate({0, 1});
    network.save(0, 2, "the lost one");
    ASSERT_TRUE(network.run_until_held(1, 0, 3));
    network.run(2s);
    backup = network.node(0).disk.snapshot();
    network.kill(1);
    network.wipe(0);
    network.run(1s);
    network.heal();
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    ASSERT_EQ(network.save(0, 2, "b").sequence, 2);
    ASSERT_TRUE(network.run_until_committed({2, 3}, 0, {"a", "b"}));
  }
  void enact(const std::function<void(ledger::Roster&)>& edit) {
    ledger::Roster next = *network.roster;
    edit(next);
    next.fit_voters();
    ASSERT_EQ(network[2].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
    network.run(5s);
  }
  void expect_it_to_give_way(std::size_t holder = 1) {
    const auto has_the_true_one = [&] {
      const Payloads read = network.read_committed(holder, 0);
      EXPECT_EQ(std::ranges::count(read, "the lost one"), 0);
      return read == Payloads{"a", "b"};
    };
    EXPECT_TRUE(network.run_until(has_the_true_one)) << network.node(holder).log;
    network.run(15s);
    for (const std::size_t index : {holder, std::size_t{2}})
      EXPECT_FALSE(network.status(index).streams[0].forked);
    EXPECT_FALSE(network[holder].is_catching_up(network.now));
  }

  TestNetwork network;
  std::shared_ptr<const store::MemoryFileSystem::Image> backup;  // of m0, with that block
};

TEST_F(LostBlock, IsDroppedAndItsTentativeReadersAreTold) {
  network.start(1);
  const auto subscription = network[1].delivery().subscribe({.origins = {member_at(0)}}, [] {});
  ASSERT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 2);
  expect_it_to_give_way();
  EXPECT_EQ(subscription->read(SIZE_MAX).value().faults.at(0).kind,
            custody::StreamFault::Kind::kOtherHistory);
  EXPECT_THAT(network.node(1).log, HasSubstr("without the batches 2 to 2"));
}

TEST_F(LostBlock, IsDroppedThoughItsOriginIsGoneAndOnlyOnePeerIsLeft) {
  for (const std::size_t index : {0, 3}) network.kill(index);
  network.start(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"a", "b"}));
}

TEST_F(LostBlock, IsDroppedThoughItsStreamIsClosed) {
  network.kill(0);
  enact([&](ledger::Roster& roster) {
    roster.former_members = {roster.members.front()};
    roster.members.erase(roster.members.begin());
    roster.former_members[0].end = {network.status(2).streams[0].tip};
  });
  network.start(1);
  expect_it_to_give_way();
}

TEST_F(LostBlock, IsDroppedAfterManyMoreRecoveries) {
  for (int losses = 0; losses < 10; ++losses) {
    network.wipe(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
  }
  network.start(1);
  expect_it_to_give_way();
}

TEST_F(LostBlock, IsDroppedByAVoterThatItsOriginsNextRecoveryNeeds) {
  network.kill(3);
  network.wipe(0);
  for (const std::size_t index : {0, 1}) network.start(index);
  expect_it_to_give_way();
  EXPECT_EQ(network.state(0), State::kServing);
}

TEST_F(LostBlock, IsDroppedThoughAllHaveLostPower) {
  for (const std::size_t index : {0, 1, 2, 3}) network.lose_power(index);
  network.start_all();
  expect_it_to_give_way();
}

// Nobody can check the epoch block any more, but the others have committed it.
TEST_F(LostBlock, IsDroppedThoughAKeyThatPromisedIsRetired) {
  network[3].add_key(test_key(3, kNextKey), network.now);
  enact([](ledger::Roster& roster) {
    roster.members[3].retired_keys = {{roster.members[3].key(), {}}};
    roster.members[3].keys = {test_key(3, kNextKey).public_key()};
  });
  network.start(1);
  expect_it_to_give_way();
}

TEST_F(LostBlock, IsDroppedThoughItIsDamaged) {
  spoil_text(network.node(1).disk, "the lost one");
  network.start(1);
  expect_it_to_give_way();
  EXPECT_EQ(network.status(1).streams[0].damaged_bytes, 0);
}

TEST_F(LostBlock, LeavesAMemberThatCannotAskUnreadyButNotHalted) {
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || !is_about_branches(datagram);
  };
  network.start(1);
  network.run(30s);
  EXPECT_TRUE(network[1].is_catching_up(network.now));
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"a"});
  network.passes = [](auto...) { return true; };
  expect_it_to_give_way();
}

TEST_F(LostBlock, InItsOriginsBackupGivesWayToo) {
  network.lose_power(0);
  network.rewind(0, *backup);
  for (const std::size_t index : {0, 1}) network.start(index);
  expect_it_to_give_way(0);
  EXPECT_EQ(network.save(0, 3, "c").sequence, 3);
}

TEST_F(LostBlock, IsNotCommittedByTheTwoThatHoldIt) {
  network.lose_power(0);
  network.rewind(0, *backup);
  network.isolate({0, 1});
  for (const std::size_t index : {0, 1}) network.start(index);
  network.run(30s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"a"});
  EXPECT_NE(network.state(0), State::kServing);
}

TEST_F(LostBlock, HaltsNothingOnceTheStreamIsTrimmedBeyondIt) {
  enact([](ledger::Roster& roster) {
    roster.retention = 1s;
    roster.members[1].suspended = true;
  });
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 3));
  network.start(1);
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 3));
  network.run(20s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_FALSE(network.status(index).streams[0].forked);
}

class LostBlockAmongSixteen : public LostBlock {
 protected:
  LostBlockAmongSixteen() : LostBlock{16} {}
};

TEST_F(LostBlockAmongSixteen, IsDroppedOnAProofOfSeveralMessages) {
  network.isolate({1, 2});
  network.start(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"a", "b"}));
}

// m3 tells m1 that each block which it asks about is an orphan, and has its origin's key too.
TEST(FalseOrphan, IsNotDroppedOnTheWordOfItsOriginAndOneVoter) {
  TestNetwork network{5};
  network.start_all();
  network.isolate({0, 1, 3});
  multicast::Multicast& liar = network.turn_liar(3);
  quorum::Handover handover;
  handover.follow(*network.roster);
  quorum::EpochProof proof{member_at(0), 9, 0, handover.configuration().digest};
  proof.signature = test_key(0).sign(proof.digest(network.roster->network));
  for (const std::size_t voter : {0, 2, 3, 4}) {
    quorum::Promise& promise = proof.promises[member_at(voter)];
    promise.signature =
        test_key(voter == 0 ? 0 : 3)
            .sign(promise.digest(network.roster->network, {member_at(0), 9}, proof.configuration));
  }
  int lies = 0;
  network.node(3).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      const auto* query = std::get_if<custody::BranchQuery>(&message);
      if (query != nullptr)
        ++lies, liar.send_message(peer, encode(custody::BranchReply{*query, 0, true, proof, 4}));
    }
  };
  network.save(0, 1, "a");
  network.run(30s);
  EXPECT_GT(lies, 10);
  EXPECT_EQ(network.read(1, 0).value(), Payloads{"a"});
  EXPECT_EQ(network.status(1).counters.jumps, 0);
}

// Of seven voters it believes three, and of six two.
TEST(FalseOrphan, IsNotDroppedOnTheWordOfOneVoterAndOneThatIsRemovedSince) {
  TestNetwork network{7};
  network.start_all();
  network.isolate({0, 1, 5, 6});
  std::set<std::size_t> have_lied;
  for (const std::size_t index : {5, 6}) {
    multicast::Multicast& liar = network.turn_liar(index);
    network.node(index).on_liar_polled = [&, index](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.messages) {
        const custody::Message message = custody::parse_message(text).value();
        const auto* query = std::get_if<custody::BranchQuery>(&message);
        if (query == nullptr || peer != member_at(1)) continue;
        have_lied.insert(index);
        liar.send_message(peer, encode(custody::BranchReply{*query, 0, true}));
      }
    };
  }
  network.save(0, 1, "a");
  network.run(30s);
  ASSERT_EQ(have_lied.size(), 2);
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[1].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(30s);
  EXPECT_EQ(network.status(1).counters.jumps, 0);
}

// Beyond the bound: two of three lose their disks, and one of them is restored later.
auto lose_a_commit(TestNetwork& network, std::uint64_t more = 0) {
  network.run(2s);
  network.isolate({2});
  network.save(0, 1, "a");
  for (std::uint64_t count = 0; count < more; ++count) network.save(0, 10 + count, std::string(500, 'm'));
  network.run(2s);
  auto backup = network.node(1).disk.snapshot();
  for (const std::size_t index : {0, 1}) network.wipe(index);
  network.run(1s);
  network.heal();
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  network.run(10s);
  return backup;
}

TEST(ALongerLostHistory, HaltsANodeThatHasOnlyItsFloor) {
  TestNetwork network{4};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  for (std::uint64_t number = 1; number <= 20; ++number) network.save(0, number, "a");
  ASSERT_TRUE(network.run_until_trimmed(3, 0, 21));
  network.run(10s);
  const auto late = network.node(3).disk.snapshot();
  for (const std::size_t index : {0, 1, 2, 3}) network.wipe(index);
  network.run(1s);
  for (const std::size_t index : {0, 1, 2, 3}) network.start(index);
  network.run(10s);
  for (const std::size_t index : {0, 1, 2, 3}) ASSERT_TRUE(network[index].declare_current(network.now).ok());
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_EQ(network.save(0, 21, "b").sequence, 1);
  network.run(20s);

  network.rewind(3, *late);
  network.start(3);
  network.run(60s);
  EXPECT_THAT(network.node(3).log, HasSubstr("were committed, but"));
  for (const std::size_t index : {0, 1, 2}) EXPECT_FALSE(network.status(index).streams[0].forked);
}

TEST(LostCommit, LeavesNoReleaseBehindAtANodeThatLosesItsReplicas) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  network.isolate({2});
  network.save(0, 1, "a");
  network.run(20s);
  const auto backup = network.node(1).disk.snapshot();
  for (const std::size_t index : {0, 1}) network.wipe(index);
  network.run(1s);
  network.heal();
  for (const std::size_t index : {0, 1}) network.start(index);
  network.run(10s);
  network.rewind(1, *backup);
  network.node(1).slate.clear();
  network.wipe_replicas(1);
  network.save(0, 2, "in its place");
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || as_text(datagram).find("in its place") == std::string_view::npos;
  };
  network.start(1);
  network.run(40s);
  network.passes = [](auto...) { return true; };
  EXPECT_EQ(network.read(0, 0).value_or(Payloads{}), Payloads{"in its place"});
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 2));
}

TEST(LostCommit, LetsNoNodeReleaseTheBatchesInItsPlace) {
  TestNetwork network{3};
  network.set_retention(20s);
  network.start_all();
  network.rewind(1, *lose_a_commit(network));
  network.passes = [](std::size_t, std::size_t, ByteView datagram) {
    return !carries<custody::BranchReply>(datagram);
  };
  network.start(1);
  network.run(60s);
  EXPECT_EQ(network.read(0, 0).value_or(Payloads{}), Payloads{"b"});
}

TEST(LostCommit, HaltsOnlyTheNodeThatKnowsOfItUntilItsReplicasAreWiped) {
  TestNetwork network{3};
  network.start_all();
  network.rewind(1, *lose_a_commit(network));
  for (int starts = 0; starts < 2; ++starts) {
    network.start(1);
    network.run(30s);
    EXPECT_THAT(std::exchange(network.node(1).log, ""), HasSubstr("were committed, but"));
    EXPECT_TRUE(network.status(1).streams[0].forked);
    const custody::Reading reading = network.read_all(1);
    EXPECT_EQ(as_text(reading.runs.at(0).batches[0].payload.view()), "a");
    EXPECT_EQ(reading.faults.at(0).kind, custody::StreamFault::Kind::kForked);
    network.kill(1);
  }
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({0, 2}, 0, {"b", "c"}));
  network.wipe_replicas(1);
  network.start(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b", "c"}));
}

class HaltedAtALostCommit : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.rewind(1, *lose_a_commit(network));
    network.start(1);
    ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked; }));
  }

  TestNetwork network{3};
};

TEST_F(HaltedAtALostCommit, ANodeIsHealthyAndGivesCutsOfTheOtherStreams) {
  network.save(2, 1, "sound");
  EXPECT_TRUE(network.run_until([&] { return !network[1].is_catching_up(network.now); }));
  network.run(20s);
  std::optional<absl::StatusOr<std::shared_ptr<const quorum::Certificate>>> cut;
  network[1].certify_cut(
      network.now + 10s, [&](auto answer) { cut = std::move(answer); }, network.now);
  ASSERT_TRUE(network.run_until([&] { return cut.has_value(); }));
  ASSERT_EQ(cut->status(), absl::OkStatus());
  EXPECT_FALSE(cut->value()->streams.contains(member_at(0)));
  EXPECT_TRUE(cut->value()->streams.contains(member_at(2)));
  const custody::CutRange range{.tips = cut->value()->tips()};
  EXPECT_TRUE(absl::IsFailedPrecondition(network[1].inventory()->read(range).status()));
  EXPECT_EQ(network[2].inventory()->read(range).status(), absl::OkStatus());
}

TEST_F(HaltedAtALostCommit, ANodeKnowsThatAfterARestartWithoutAskingAnybody) {
  network.run(1s);
  network.lose_power(1);
  network.isolate({1});
  network.start(1);
  EXPECT_TRUE(network.status(1).streams[0].forked);
  network.run(1s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"a"});
}

TEST(LostCommit, OfALongerHistoryHaltsItsNodeWhichCanThenLeave) {
  TestNetwork network{3};
  network.start_all();
  network.rewind(1, *lose_a_commit(network, /*more=*/5));
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked; }));
  ledger::Roster next = *network.roster;
  next.members[1].leaving = true;
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until([&] { return network.status(0).streams[1].handed_over; }));
  for (const std::size_t index : {0, 2}) EXPECT_FALSE(network.status(index).streams[0].forked);
}

TEST(LostCommit, IsKeptByTheNodeThatKnowsOfItThoughThatIsSuspended) {
  TestNetwork network{3};
  network.start_all();
  network.rewind(1, *lose_a_commit(network));
  network.start(1);
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked; }));
  ledger::Roster next = *network.roster;
  next.retention = 1s;
  next.members[1].suspended = true;
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.save(0, 3, "c");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));
  network.run(30s);
  const custody::Reading reading = network.read_all(1);
  ASSERT_FALSE(reading.runs.empty());
  EXPECT_EQ(as_text(reading.runs[0].batches[0].payload.view()), "a");
}

}  // namespace
}  // namespace tallyrun::engine
