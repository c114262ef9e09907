// m0 saves a batch that all deliver. Its stream forks after that, and it restarts. Its start can never
// settle, because m1 and m2 hold the other history.
#include <gtest/gtest.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;

class AHaltedOrigin : public testing::Test {
 protected:
  virtual void before_the_fork() {}
  virtual void before_the_restart() {}
  void SetUp() override {
    network.start_all();
    receipt = network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_read({1, 2, 3, 4}, 0, {"a"}));
    before_the_fork();
    network.isolate({1, 2});
    for (const std::uint64_t number : {2, 3})
      of_one_history.push_back(network.save_at_clone(0, {1, 2}, number, "one history"));
    ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a", "one history", "one history"}));
    network.save(0, 4, "another");
    network.run(1s);
    network.heal();
    ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kHalted; }));
    network.run(2s);
    before_the_restart();
    network.kill(0);
  }

  // m4 saves a batch, and the governors have its stream erased.
  void order_erasure() {
    network.save(4, 1, "b");
    ASSERT_TRUE(network.run_until_read({0, 1, 2, 3}, 4, {"b"}));
    network.kill(4);
    ledger::Roster next = *network.roster;
    next.former_members.push_back(next.members.back());
    next.members.pop_back();
    ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
    next.former_members[0].end = {network.status(1).streams.at(4).tip, /*trimmed=*/true};
    next.retention = 1s;
    ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
    ASSERT_TRUE(network.run_until([&] { return network.status(0).roster_version == next.version; }));
  }

  TestNetwork network{5};
  ledger::Receipt receipt;
  std::vector<ledger::Receipt> of_one_history;
};

TEST_F(AHaltedOrigin, AnswersARetryFromItsLogWithoutAnyPeer) {
  network.isolate({0});
  network.start(0);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
  EXPECT_EQ(network.refusal(0, network.batch(0, 5, "new")), Reason::kHalted);
}

TEST_F(AHaltedOrigin, StillDoesWhenTheOtherHistoryHasMadeItDoubtItsDisk) {
  network.start(0);
  network.run(20s);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
}

TEST_F(AHaltedOrigin, DoesNotRefuseASavedBatchWhoseReceiptItHasForgotten) {
  network.settings.custody.memory_bytes = 512;  // one receipt
  network.start(0);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kAlreadySaved);
}

TEST_F(AHaltedOrigin, SaysThatItCanNeverTellOnceItsLogIsLost) {
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kHalted; }));
  network.isolate({0});
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kTooOld);
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "one history")), Reason::kTooOld);
}

TEST_F(AHaltedOrigin, StillShowsAndDeliversWhatItHas) {
  network.start(0);
  network.run(5s);
  EXPECT_EQ(network.status(0).streams[0].next_sequence, 3);
  EXPECT_TRUE(network[0].delivery().fetch(member_at(0), 1).ok());
}

// The other history has made it doubt its disk, and that recovery never ends.
TEST_F(AHaltedOrigin, ErasesAClosedStreamAtTheGovernorsWord) {
  network.start(0);
  network.run(20s);
  order_erasure();
  EXPECT_TRUE(network.run_until_trimmed(0, 4, 2)) << network.node(0).log;
  EXPECT_TRUE(network.run_until_trimmed(1, 4, 2));
}

class AnOriginThatHasJustHalted : public AHaltedOrigin {
  void before_the_restart() override {
    const auto note = [this](const absl::Status& answer) { answers.push_back(answer.code()); };
    for (const ledger::Receipt& given : of_one_history)
      network[0].await(given, custody::Level::kSaved, network.now + 1s, note, network.now);
    network.run(2s);
  }

 protected:
  std::vector<absl::StatusCode> answers;
};

TEST_F(AnOriginThatHasJustHalted, DoesNotDenyTheReceiptsOfItsOtherHistory) {
  EXPECT_EQ(answers, std::vector(2, absl::StatusCode::kFailedPrecondition));
}

class AHaltedOriginThatHadAConsumer : public AHaltedOrigin {
  void before_the_fork() override { ASSERT_TRUE(network.commit(0, "ledger", {}).ok()); }
};

TEST_F(AHaltedOriginThatHadAConsumer, KeepsAClosedStreamUntilTheOperatorRemovesThat) {
  network.wipe(0);
  network.start(0);
  network.run(20s);
  order_erasure();
  EXPECT_FALSE(network.run_until_trimmed(0, 4, 2));
  network[0].remove_consumer(
      "ledger", [](const absl::Status&) {}, network.now);
  EXPECT_TRUE(network.run_until_trimmed(0, 4, 2));
  EXPECT_TRUE(network.run_until_trimmed(1, 4, 2));
}

class AHaltedOriginsConsumer : public AHaltedOrigin {
  void before_the_fork() override { ASSERT_EQ(network.commit(0, "books", {}), absl::OkStatus()); }
};

TEST_F(AHaltedOriginsConsumer, IsRemovedForGoodAfterALostDisk) {
  network.wipe(0);
  network.start(0);
  network.run(20s);
  ASSERT_EQ(network[0].consumers().size(), 1);
  absl::Status removed = absl::UnknownError("no answer");
  network[0].remove_consumer(
      "books", [&](absl::Status status) { removed = std::move(status); }, network.now);
  network.run(10s);
  EXPECT_EQ(removed, absl::OkStatus());
  network.kill(0);
  network.start(0);
  network.run(20s);
  EXPECT_TRUE(network[0].consumers().empty());
}

}  // namespace
}  // namespace tallyrun::engine
