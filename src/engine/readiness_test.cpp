// m0 starts, and m4's stream has more than m0 holds, or is said to.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class Readiness : public testing::Test {
 protected:
  void SetUp() override { network.start_all(); }

  // Of one batch, which takes the others 40 s to get.
  void save_with(const Members& holders) {
    network.isolate(holders);
    network.save(4, 1, std::string(80'000, 'a'));
    network.run(500ms);
    network.trickle(2000);
    network.heal();
  }
  void restart() {
    network.kill(0);
    network.start(0);
  }
  void withhold_chunks() {
    network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  }
  bool is_ready() { return !network[0].is_catching_up(network.now); }
  bool has_batch() { return network[0].delivery().fetch(member_at(4), 1).ok(); }
  void expect_no_denial_until_it_comes() {
    EXPECT_TRUE(network.run_until(
        [&] { return !absl::IsUnavailable(network[0].delivery().fetch(member_at(4), 1).status()); }));
    EXPECT_TRUE(has_batch());
  }

  TestNetwork network{5};
};

TEST_F(Readiness, WaitsForWhatOneMemberHoldsOfADeadOriginsStream) {
  save_with({3, 4});
  network.kill(4);
  restart();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

// It makes no difference whether m1 and m2 lack it, or only say so.
TEST_F(Readiness, WaitsForWhatOneMemberHoldsThoughAMajoritySaysThatThereIsNoMore) {
  save_with({3, 4});
  restart();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

TEST_F(Readiness, WaitsTwoLeasesForWhatOnlyASlowOriginHoldsAndNeverDeniesIt) {
  save_with({4});
  restart();
  network.run(8s);
  EXPECT_FALSE(is_ready());
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_EQ(network.status(4).streams[4].next_committed, 1);
  expect_no_denial_until_it_comes();
}

// m4 has lost its power and waits for m2 and m3, so it gives no word.
TEST_F(Readiness, ComesWithAQuorumThoughAnOriginIsStarting) {
  for (const std::size_t index : {2, 3, 4}) network.kill(index);
  network.node(4).slate.clear();
  network.start(4);
  restart();
  EXPECT_FALSE(network.run_until([&] { return is_ready(); }));
  network.start(2);
  EXPECT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_EQ(network.state(4), custody::State::kStarting);
}

TEST_F(Readiness, WaitsForWhatAWeakQuorumHoldsOfADeadOriginsStreamThoughNothingComes) {
  save_with({2, 3, 4});
  network.kill(4);
  withhold_chunks();
  restart();
  network.run(60s);
  EXPECT_FALSE(is_ready());
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

TEST_F(Readiness, DoesNotComeWithAPause) {
  save_with({1, 2, 3, 4});
  restart();
  network.run(5s);
  // As SIGSTOP. It has a tick afterwards before it has heard anybody.
  std::unique_ptr<Engine> paused = std::move(network.node(0).engine);
  network.run(8s);
  network.node(0).engine = std::move(paused);
  network.isolate({0});
  network.run(300ms);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

// After a cut, one member is always the last to be heard again.
TEST_F(Readiness, DoesNotComeWithTheEndOfACut) {
  save_with({3, 4});
  restart();
  network.run(5s);
  network.isolate({0});
  network.run(15s);
  network.isolate({4});
  network.run(2s);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

TEST_F(Readiness, DeniesNothingThatOnlyItsOriginHoldsAtTheEndOfACut) {
  save_with({4});
  restart();
  network.run(5s);
  network.isolate({0});
  network.run(15s);
  network.isolate({4});
  network.run(2s);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch() || network.status(4).streams[4].next_committed == 1);
  expect_no_denial_until_it_comes();
}

TEST_F(Readiness, WaitsTwoLeasesForTheOnlyHolder) {
  save_with({3, 4});
  network.kill(4);
  restart();
  network.run(10s);
  network.isolate({3});
  network.run(7s);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

// Beside one live peer, which is no weak quorum.
class ReadinessOnAStalledDisk : public testing::TestWithParam<custody::Executor> {};

TEST_P(ReadinessOnAStalledDisk, DoesNotCome) {
  TestNetwork network{3};
  network.start_all();
  network.kill(0);
  network.save(1, 1, "a");
  network.kill(2);
  network.node(0).busy_executor = GetParam();
  network.start(0);
  network.run(40s);
  ASSERT_FALSE(network[0].delivery().fetch(member_at(1), 1).ok());
  EXPECT_TRUE(network[0].is_catching_up(network.now));

  network.node(0).busy_executor.reset();
  for (custody::Job& job : std::exchange(network.node(0).waiting, {})) network.node(0).post(job());
  ASSERT_TRUE(network.run_until([&] { return !network[0].is_catching_up(network.now); }));
  EXPECT_TRUE(network[0].delivery().fetch(member_at(1), 1).ok());
}

INSTANTIATE_TEST_SUITE_P(WriteAndSync, ReadinessOnAStalledDisk,
                         testing::Values(custody::Executor::kReplicas, custody::Executor::kReplicaSync));

TEST_F(Readiness, WaitsForAQuorumIfTheOnlyHolderDiesBeforeItHasSuppliedItsBlock) {
  for (const std::size_t index : {0, 1, 2}) network.kill(index);
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read({3}, 4, {"a"}));
  for (const std::size_t index : {3, 4}) network.kill(index);
  network.node(4).slate.clear();
  withhold_chunks();
  for (const std::size_t index : {0, 1, 2, 4}) network.start(index);
  network.run(1s);
  network.kill(4);
  network.start(3);
  network.run(4s);
  network.kill(3);
  EXPECT_FALSE(network.run_until([&] { return is_ready(); })) << "three are no quorum";
  EXPECT_THAT(network.status(0).detail, testing::HasSubstr("these voters do not answer: m3, m4"));
  network.start(3);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

TEST_F(Readiness, WaitsForAHolderThatSuppliesNothingAndSaysSo) {
  save_with({3, 4});
  network.kill(4);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries_chunk(datagram);
  };
  restart();
  EXPECT_FALSE(network.run_until([&] { return is_ready(); }));
  EXPECT_THAT(network.status(0).stalled_on, testing::ElementsAre(member_at(4)));
  EXPECT_EQ(network.state(0), custody::State::kServing);
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

TEST_F(Readiness, IsLostWhileARunningNodeLacksWhatTwoMembersHold) {
  network.run(10s);
  save_with({3, 4});
  withhold_chunks();
  ASSERT_TRUE(network.run_until([&] { return !is_ready(); }));
  EXPECT_FALSE(network.run_until([&] { return is_ready(); }));
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

// No ledger has read what is only on its origin's disk.
TEST_F(Readiness, IsNotLostToOneMembersWord) {
  network.run(10s);
  save_with({4});
  withhold_chunks();
  EXPECT_FALSE(network.run_until([&] { return !is_ready(); }));
}

TEST_F(Readiness, IsLostToALoneHolderOfWhatIsCommitted) {
  network.run(10s);
  save_with({1, 2, 3, 4});
  withhold_chunks();
  for (const std::size_t index : {1, 4}) network.kill(index);
  network.wipe_replicas(2);
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return !is_ready(); }));
  EXPECT_FALSE(network.run_until([&] { return is_ready(); }));
  EXPECT_THAT(network.status(0).stalled_on, testing::ElementsAre(member_at(4)));
}

TEST_F(Readiness, DoesNotOutlastALongCut) {
  network.run(10s);
  network.isolate({0});
  network.save(4, 1, std::string(80'000, 'a'));
  network.run(15s);
  network.trickle(2000);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return is_ready(); }));
  EXPECT_TRUE(has_batch());
}

TEST_F(Readiness, IsNotLostToANewcomerThatHasNotStarted) {
  network.run(20s);
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(5));
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  EXPECT_FALSE(network.run_until([&] { return !is_ready(); }));
}

// m3 is dead, so m4 cannot start after its loss of power. Its claim fences its stream off at m0.
class BesideAFailedStart : public Readiness {
 protected:
  void SetUp() override {
    Readiness::SetUp();
    for (const std::size_t index : {0, 3}) network.kill(index);
    network.save(4, 1, "a");
    ASSERT_TRUE(network.run_until_read({1, 2}, 4, {"a"}));
    network.kill(4);
    network.node(4).slate.clear();
    for (const std::size_t index : {4, 0}) network.start(index);
    network.run(3s);
    network.kill(4);
  }
};

TEST_F(BesideAFailedStart, ANodeGetsWhatOthersHoldAtOnce) { EXPECT_TRUE(has_batch()); }

// m4 says that it has saved a million batches, and makes one every two seconds.
class EndlessOrigin : public HostileOrigin {
 protected:
  void SetUp() override {
    begin(1h);
    network.node(4).on_liar_polled = [this](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.notes) {
        const std::optional<custody::Note> heard = custody::parse_note(text);
        if (!heard || heard->settled) continue;
        network.tell(4, index_of(peer), {.saved = said_to_be_saved, .echo = heard->pulse});
      }
    };
    network.kill(0);
    network.start(0);
    send_for(40s);
    ASSERT_GT(stream_at(0).next_sequence, 10);
  }
  void send_for(Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run(2s)) {
      history = extend(history, {"a"});
      hand(kHonest, history);
    }
  }

  std::optional<ledger::Sequence> said_to_be_saved = 1'000'000;
  History history;
};

TEST_F(EndlessOrigin, KeepsNoNodeUnready) {
  EXPECT_FALSE(network[0].is_catching_up(network.now));
  send_for(60s);
  EXPECT_FALSE(network[0].is_catching_up(network.now));
}

// It never says how much it has saved.
class ReticentOrigin : public EndlessOrigin {
 protected:
  ReticentOrigin() { said_to_be_saved.reset(); }
};

TEST_F(ReticentOrigin, KeepsNoNodeUnready) {
  ASSERT_EQ(stream_at(0).next_sequence, history.tip.next_sequence);
  EXPECT_FALSE(network[0].is_catching_up(network.now));
}

}  // namespace
}  // namespace tallyrun::engine
