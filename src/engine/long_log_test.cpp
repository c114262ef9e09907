// A node that has lost its disk saves again before it has its whole log back.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::State;

// About the stream of m0. Footholds lie at every fourth block.
class ALongLog : public testing::Test {
 protected:
  static constexpr std::size_t kBatchBytes = 20'000;

  void SetUp() override {
    network.settings.custody.foothold_blocks = 4;
    network.settings.custody.shortcut_bytes_min = 100'000;
    network.set_retention(retention());
    network.start_all();
    save(42);
    network.run(1s);
  }
  virtual Duration retention() const { return 1h; }

  void save(std::size_t batches) {
    for (; batches > 0; --batches) {
      saved.emplace_back(kBatchBytes, static_cast<char>('a' + saved.size() % 26));
      receipts.push_back(network.save(0, saved.size(), saved.back()));
    }
  }
  // None of the stream before its last ten batches reaches that member.
  void withhold_history(std::size_t member) {
    network.passes = [member, end = (saved.size() - 10) * kBatchBytes](std::size_t, std::size_t to,
                                                                       ByteView datagram) {
      for (Reader in{datagram}; to == member && in.left() > 0;) {
        const multicast::Frame frame = multicast::read_frame(in).value();
        const auto* chunk = std::get_if<multicast::Chunk>(&frame);
        if (chunk && chunk->origin == member_at(0) && chunk->offset < end) return false;
      }
      return true;
    };
  }
  void supply_history() {
    network.passes = [](auto...) { return true; };
  }
  void come_back_empty(std::size_t member = 0) {
    network.wipe(member);
    withhold_history(member);
    network.start(member);
  }
  bool serves_within(Duration span) {
    const Instant began = network.now;
    return network.run_until_serving(0) && network.now - began < span;
  }
  custody::StreamStatus own() { return network.status(0).streams.at(0); }
  bool run_until_whole() {
    return network.run_until([&] { return own().current; });
  }

  TestNetwork network{4};
  Payloads saved;
  std::vector<ledger::Receipt> receipts;
};

TEST_F(ALongLog, KeepsNoWipedNodeFromSaving) {
  come_back_empty();
  ASSERT_TRUE(serves_within(3s));
  save(1);
  EXPECT_EQ(receipts.back().sequence, 43);
  EXPECT_TRUE(network.run_until_committed({1, 2, 3}, 0, saved));
}

TEST_F(ALongLog, IsFetchedAfterwardsAndOnlyThenHasTheNodeCaughtUp) {
  come_back_empty();
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(2s);
  EXPECT_FALSE(own().current);
  EXPECT_THAT(network.status(0).catching_up_on, testing::ElementsAre(member_at(0)));
  EXPECT_EQ(own().damaged_bytes, 0);
  EXPECT_EQ(network.read(0, 0).value(), Payloads{}) << "a reader waits, and skips nothing";

  supply_history();
  ASSERT_TRUE(run_until_whole());
  EXPECT_EQ(network.read_committed(0, 0), saved);
  EXPECT_TRUE(network.run_until([&] { return network.status(0).catching_up_on.empty(); }));
}

TEST_F(ALongLog, ThatNobodySuppliesIsReportedAsDamage) {
  come_back_empty();
  EXPECT_TRUE(network.run_until([&] { return own().damaged_bytes > 0; }));
  EXPECT_TRUE(absl::IsDataLoss(network.read(0, 0).status()) || !network.read_all(0).faults.empty());
}

TEST_F(ALongLog, ThatPeersHoldBringsNoAdviceToGiveItUpHoweverSlowlyItComes) {
  come_back_empty();
  ASSERT_TRUE(network.run_until_serving(0));
  for (int second = 0; second < 40; ++second) save(1), network.run(1s);
  EXPECT_THAT(network.node(0).log, testing::HasSubstr("still fetching"));
  EXPECT_THAT(network.node(0).log, testing::Not(testing::HasSubstr("roster floor")));
}

TEST_F(ALongLog, GetsItsRoomBeforeNewBatchesDo) {
  come_back_empty();
  network.node(0).disk.set_capacity(1'700'000);
  ASSERT_TRUE(network.run_until_serving(0));
  std::uint64_t number = saved.size();
  while (!network.refusal(0, network.batch(0, ++number, saved.back()))) continue;
  EXPECT_GT(number, saved.size() + 5);
  supply_history();
  EXPECT_TRUE(run_until_whole());
}

TEST_F(ALongLog, StillTellsRetriesFromNewBatches) {
  come_back_empty();
  ASSERT_TRUE(network.run_until_serving(0));
  for (std::size_t number = 39; number <= 42; ++number)
    EXPECT_EQ(network.save(0, number, saved[number - 1]), receipts[number - 1]);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, saved[0])), custody::Reason::kAlreadySaved);
}

TEST_F(ALongLog, KeepsItsOriginFromVotingUntilItIsWhole) {
  come_back_empty();
  ASSERT_TRUE(network.run_until_serving(0));
  network.kill(3);
  const Payloads before = saved;
  save(1);
  network.run(3s);
  EXPECT_EQ(network.read_committed(1, 0), before);
  supply_history();
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 0, saved));
}

TEST_F(ALongLog, KeepsNoLaterStartWaitingEither) {
  come_back_empty();
  ASSERT_TRUE(network.run_until_serving(0));
  save(1);
  network.lose_power(0);
  network.start(0);
  ASSERT_TRUE(serves_within(3s));
  EXPECT_FALSE(own().current);
  supply_history();
  ASSERT_TRUE(run_until_whole());
  EXPECT_TRUE(network.run_until_committed({0}, 0, saved));
}

TEST_F(ALongLog, IsNotSkippedOnTheWordOfOneVoter) {
  for (const std::size_t member : {2, 3}) {
    network.kill(member);
    network.start(member);  // and so has no footholds
    ASSERT_TRUE(network.run_until_serving(member));
  }
  come_back_empty();
  network.run(20s);
  EXPECT_EQ(network.state(0), State::kRecovering);
  EXPECT_EQ(own().tip.height, 0);
  supply_history();
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(ALongLog, IsSkippedOnlyAsFarAsItIsCommitted) {
  network.kill(3);
  network.kill(2);
  save(12);
  ASSERT_TRUE(network.run_until_held(1, 0, 55));
  std::size_t offers = 0;
  network.wipe(0);
  network.passes = [&](std::size_t, std::size_t, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram)) {
      const auto* reply = std::get_if<custody::FootholdReply>(&message);
      for (const ledger::Tip& tip : reply ? reply->tips : std::vector<ledger::Tip>{})
        EXPECT_LE(tip.height, 42);
      offers += reply ? 1 : 0;
    }
    return true;
  };
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return offers > 0; }));
  supply_history();
}

using KnownIssueOfALongHistory = ALongLog;

TEST_F(KnownIssueOfALongHistory, KeepsTheLedgerOfAWipedNodeWaitingForWhatItHasRead) {
  come_back_empty(3);
  EXPECTED_TO_FAIL(EXPECT_TRUE(network.run_until_read({3}, 0, {saved.back()}, {42})));
  supply_history();
  EXPECT_TRUE(network.run_until_read({3}, 0, {saved.back()}, {42}));
}

class ALongLogAboveAFloor : public ALongLog {
  Duration retention() const override { return 2s; }
};

TEST_F(ALongLogAboveAFloor, BeginsAtThatFloor) {
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 43));
  ASSERT_EQ(network.commit(3, "ledger", {{{member_at(0), {43}}}}), absl::OkStatus());
  save(40);
  network.run(10s);
  come_back_empty();
  ASSERT_TRUE(serves_within(4s));
  EXPECT_EQ(own().first_sequence, 43);
  supply_history();
  ASSERT_TRUE(run_until_whole());
  EXPECT_EQ(network.read(0, 0, {43}).value(), Payloads(saved.begin() + 42, saved.end()));
}

}  // namespace
}  // namespace tallyrun::engine
