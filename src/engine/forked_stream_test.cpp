// A fork only ends what can still commit. Up to there, the stream is read, held and fetched like any other.
#include "engine/test_fork.h"

namespace tallyrun::engine {
namespace {

class AForkedStream : public BesideAFork {
 protected:
  // No member holds either block.
  void tell_of_two_seals() {
    const auto seal_of = [&, epoch = network.status(kOrigin).incarnation](std::uint8_t content) {
      ledger::Seal seal{member_at(kOrigin), epoch, 9, {content}};
      seal.signature = test_key(kOrigin).sign(seal.digest(network.roster->network));
      return seal;
    };
    const custody::Message fork{custody::Fork{seal_of(1), seal_of(2)}};
    network.turn_liar(kOrigin).send_message(member_at(0), encode(fork));
  }
};

// As the clients do by default, it stops at the first fault.
class Ledger {
 public:
  explicit Ledger(Engine& node) : subscription_{node.delivery().subscribe({.committed = true}, [] {})} {}

  bool has_stopped() {
    while (faults.empty()) {
      const custody::Reading reading = subscription_->read(SIZE_MAX).value();
      if (reading.empty()) return false;
      faults = reading.faults;
      if (faults.empty()) take(reading);
    }
    return true;
  }
  void go_on() { take(subscription_->read(SIZE_MAX).value()); }

  Payloads read;
  std::vector<custody::StreamFault> faults;

 private:
  void take(const custody::Reading& reading) {
    for (const custody::Run& run : reading.runs) {
      for (const ledger::Batch& batch : run.batches) read.emplace_back(as_text(batch.payload.view()));
    }
  }

  std::unique_ptr<custody::Subscription> subscription_;
};

TEST_F(AForkedStream, StopsEveryLedgerAfterTheSameBatch) {
  network.start_all();
  std::vector<Ledger> ledgers;
  for (const std::size_t node : honest) ledgers.emplace_back(network[node]);
  save(2);
  ASSERT_NO_FATAL_FAILURE(split());
  save(5);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return std::ranges::count_if(ledgers, &Ledger::has_stopped) == 4; }));
  ASSERT_TRUE(ledgers.emplace_back(network[0]).has_stopped());
  for (const Ledger& ledger : ledgers) {
    EXPECT_EQ(ledger.read, saved);
    EXPECT_EQ(ledger.faults.at(0).kind, custody::StreamFault::Kind::kForked);
  }
}

TEST_F(AForkedStream, IsErasedOnlyOnceEveryMembersConsumersHavePassedIt) {
  network.set_retention(1s);
  network.start_all();
  ASSERT_EQ(network.commit(0, "books", {{{member_at(kOrigin), {1}}}}), absl::OkStatus());
  save(3);
  ASSERT_NO_FATAL_FAILURE(fork());
  expel_and_close(/*trimmed=*/true);
  network.run(40s);
  for (const std::size_t node : honest) EXPECT_EQ(copy_at(node).first_sequence, 1) << node;
  EXPECT_THAT(copy_at(1).pinned_by, testing::ElementsAre(member_at(0)));

  network.wipe(0);
  network.start(0);
  EXPECT_TRUE(network.run_until_committed({0}, kOrigin, saved));
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_EQ(network.commit(0, "books", {{{member_at(kOrigin), {saved.size() + 1}}}}), absl::OkStatus());
  for (const std::size_t node : honest)
    EXPECT_TRUE(network.run_until_trimmed(node, kOrigin, saved.size() + 1));
}

TEST_F(AForkedStream, IsErasedOnlyOnceAMemberThatLagsHasHadIt) {
  network.set_retention(1s);
  network.start_all();
  network.passes = [](auto, std::size_t to, ByteView datagram) {
    return to != 2 || !carries_chunk(datagram);
  };
  save(3);
  ASSERT_TRUE(network.run_until_committed({0, 1, 3}, kOrigin, saved));
  tell_of_two_seals();
  ASSERT_NO_FATAL_FAILURE(await_reports());
  expel_and_close(/*trimmed=*/true);
  network.run(40s);
  ASSERT_EQ(copy_at(2).tip.next_sequence, 1);
  for (const std::size_t node : {0, 1, 3}) EXPECT_EQ(copy_at(node).first_sequence, 1) << node;

  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_committed({2}, kOrigin, saved));
  for (const std::size_t node : honest)
    EXPECT_TRUE(network.run_until_trimmed(node, kOrigin, saved.size() + 1));
}

TEST_F(AForkedStream, ComesBackToAWipedNodeFromItsFloor) {
  network.set_retention(1s);
  network.start_all();
  save(3);
  ASSERT_TRUE(network.run_until_committed(honest, kOrigin, saved));
  ASSERT_EQ(network.commit(0, "books", {{{member_at(kOrigin), {4}}}}), absl::OkStatus());
  for (const std::size_t node : honest) ASSERT_TRUE(network.run_until_trimmed(node, kOrigin, 4));
  network.isolate({3});
  network.save_at_clone(kOrigin, {3}, 4, "a rival");
  save(2);
  network.heal();
  ASSERT_NO_FATAL_FAILURE(await_reports());

  // It learns of the fork before it gets the floor.
  network.wipe_replicas(1);
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return copy_at(1).next_committed == 6; }));
  EXPECT_EQ(copy_at(1).first_sequence, 4);
}

TEST_F(AForkedStream, StopsNoLedgerAtANodeThatHasNoRoomForItsLastBatches) {
  network.start_all();
  Ledger books{network[2]};
  save(1);
  ASSERT_TRUE(network.run_until_committed(honest, kOrigin, saved));
  network.node(2).disk.set_capacity(network.node(2).disk.used_bytes() + 500'000);
  save(1, 1'000'000);
  ASSERT_TRUE(network.run_until_committed({0, 1, 3}, kOrigin, saved));
  tell_of_two_seals();
  ASSERT_NO_FATAL_FAILURE(await_reports());
  EXPECT_FALSE(network.run_until([&] { return books.has_stopped(); }));

  network.node(2).disk.set_capacity(1 << 30);
  ASSERT_TRUE(network.run_until([&] { return books.has_stopped(); }));
  EXPECT_EQ(books.read.size(), saved.size());
}

// Beyond the fault bound: all but one node are restored from backups, and commit another history.
class AStreamWithTwoCommittedHistories : public BesideAFork, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
    Members restored{0, 1, 2, 3, kOrigin};
    std::erase(restored, GetParam());
    std::map<std::size_t, std::shared_ptr<const store::MemoryFileSystem::Image>> backups;
    for (const std::size_t node : restored) backups[node] = network.node(node).disk.snapshot();
    network.stop(kOrigin);
    network.start(kOrigin);
    ASSERT_TRUE(network.run_until_serving(kOrigin));
    network.save(kOrigin, 1, "one history");
    ASSERT_TRUE(network.run_until_committed(honest, kOrigin, {"one history"}));
    network.stop(GetParam());
    for (const auto& [node, backup] : backups) {
      network.lose_power(node);
      network.rewind(node, *backup);
    }
    for (const std::size_t node : restored) network.start(node);
    network.run(2s);
    for (const std::size_t node : restored) network[node].declare_current(network.now).IgnoreError();
    ASSERT_TRUE(network.run_until_serving(kOrigin));
    save(1, 20);
    ASSERT_TRUE(network.run_until_committed(restored, kOrigin, saved));
    network.start(GetParam());
    ASSERT_NO_FATAL_FAILURE(await_reports());
  }
};

// One of the four is the newcomer's nearest neighbour, which it asks first.
TEST_P(AStreamWithTwoCommittedHistories, GivesANewcomerTheOneThatAWeakQuorumStandsFor) {
  constexpr std::size_t kNewcomer = 5;
  expel();
  network.run(5s);
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(kNewcomer));
  enact(next);
  network.add_node();
  network.start(kNewcomer);
  ASSERT_TRUE(network.run_until([&] {
    return network.state(kNewcomer) == custody::State::kServing &&
           !network[kNewcomer].is_catching_up(network.now);
  }));
  EXPECT_EQ(copy_at(kNewcomer).next_committed, 2);
  EXPECT_TRUE(network.run_until_committed({kNewcomer}, kOrigin, saved));
}

INSTANTIATE_TEST_SUITE_P(WhoeverHasTheOther, AStreamWithTwoCommittedHistories, testing::Values(0, 1, 2, 3));

// Only the holders have the last batch, so it lacks votes.
class AForkedStreamWithATail : public BesideAFork {
 protected:
  void fork_beside(Members holders) {
    network.start_all();
    for (const std::size_t node : honest) ledgers.emplace_back(network[node]);
    ASSERT_NO_FATAL_FAILURE(split());
    ASSERT_TRUE(network.run_until_committed({0, 1, 2}, kOrigin, saved));
    holders.push_back(kOrigin);
    network.isolate(holders);
    holders.pop_back();
    save(1);
    for (const std::size_t node : holders) ASSERT_TRUE(network.run_until_held(node, kOrigin, 3));
    network.kill(kOrigin);
    for (const std::size_t node : {2, 3})
      ASSERT_TRUE(network.run_until([&] { return copy_at(node).forked; }));
    network.heal();
    ASSERT_TRUE(network.run_until([&] { return std::ranges::count_if(ledgers, &Ledger::has_stopped) == 4; }));
  }
  void expect_all_to_read_up_to_the_close() {
    expel_and_close(/*trimmed=*/false);
    EXPECT_TRUE(network.run_until_committed(honest, kOrigin, saved));
    for (Ledger& ledger : ledgers) {
      ledger.go_on();
      EXPECT_EQ(ledger.read, saved);
    }
  }

  std::vector<Ledger> ledgers;
};

TEST_F(AForkedStreamWithATail, CommitsNoMoreWhenAWipedVoterHearsOfTheForkLate) {
  ASSERT_NO_FATAL_FAILURE(fork_beside({0, 1}));
  ledgers.clear();
  network.wipe(2);
  network.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Fork>(datagram); };
  network.start(2);
  network.run(30s);
  for (const std::size_t node : honest) EXPECT_EQ(copy_at(node).next_committed, 2) << node;
}

TEST_F(AForkedStreamWithATail, IsReadAsFarAsTheGovernorsCloseIt) {
  ASSERT_NO_FATAL_FAILURE(fork_beside({0, 1}));
  expect_all_to_read_up_to_the_close();
}

TEST_F(AForkedStreamWithATail, IsSoReadThoughOnlyOneNodeHoldsIt) {
  ASSERT_NO_FATAL_FAILURE(fork_beside({0}));
  expect_all_to_read_up_to_the_close();
}

}  // namespace
}  // namespace tallyrun::engine
