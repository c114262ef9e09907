// m0 signs a block that reaches no honest member, loses its disk, and signs another in its place. m3 has kept
// the first, and plays it to m1, which lacks the second.
#include <gtest/gtest.h>

#include "engine/test_network.h"
#include "multicast/wire/train_builder.h"
#include "store/salvage.h"

namespace tallyrun::engine {
namespace {

// What `resubmit` finds at m0.
Payloads salvaged(TestNetwork& network) {
  Payloads payloads;
  const auto on_block = [&](const store::StoredBlock& block) {
    for (const ledger::Batch& batch : block.batches) payloads.emplace_back(as_text(batch.payload.view()));
    return absl::OkStatus();
  };
  store::salvage(network.node(0).disk, "origin", {on_block}).IgnoreError();
  return payloads;
}

class ReplacedBlock : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.passes = [this](std::size_t from, std::size_t, ByteView datagram) {
      for (Reader in{datagram}; from == 0 && in.left() > 0;) {
        const multicast::Frame frame = multicast::read_frame(in).value();
        if (const auto* chunk = std::get_if<multicast::Chunk>(&frame))
          lost_block.assign(chunk->bytes.begin(), chunk->bytes.end());
      }
      return !carries_chunk(datagram);
    };
    network.save(0, 1, "lost");
    ASSERT_TRUE(network.run_until([&] { return !lost_block.empty(); }));
    backup = network.node(0).disk.snapshot();
    network.wipe(0);
    network.run(1s);

    network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
      return to != 1 || !carries_chunk(datagram);
    };
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    network.save(0, 1, "the true one");
    ASSERT_TRUE(network.run_until_read({2, 3}, 0, {"the true one"}));
  }

  void play_back() {
    multicast::TrainBuilder train{network.settings.multicast.datagram_bytes};
    train.add_all({multicast::Leg::kFanOut, member_at(0), 0, lost_block});
    network[1].on_datagram({member_at(3), train.finish().view(), network.now}, network.now);
  }
  void expect_only_the_true_one() {
    for (int round = 0; round < 10; ++round, network.run(200ms)) play_back();
    EXPECT_EQ(network.read_committed(1, 0), Payloads{});
    network.passes = [](auto...) { return true; };
    EXPECT_TRUE(network.run_until_committed({1}, 0, {"the true one"}));
  }

  TestNetwork network{4};
  Bytes lost_block;
  std::shared_ptr<const store::MemoryFileSystem::Image> backup;  // of m0, with that block
};

TEST_F(ReplacedBlock, IsNotReadAfterItsOriginHasStartedAgain) {
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  expect_only_the_true_one();
}

TEST_F(ReplacedBlock, IsNotReadByAMemberThatHasLostItsDisk) {
  network.wipe(1);
  network.start(1);
  expect_only_the_true_one();
}

// m1's fence is that of a later start, which has adopted as many bytes. m0 is slow to outbid that start.
TEST_F(ReplacedBlock, IsNotReadThoughItsOriginServesItFromABackup) {
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(2s);
  network.rewind(0, *backup);
  network.start(0);
  network.run(10ms);
  network.node(0).slow_executor = custody::Executor::kSync;
  network.isolate({0, 1});
  network.passes = [](auto...) { return true; };
  network.run(5s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{});
}

// m0 waits for m3, and meanwhile lets all take as much as m2 holds. It has not seen m2's seal yet.
TEST_F(ReplacedBlock, IsNotReadThoughItsOriginHasLongBeenRecovering) {
  network.kill(3);
  network.run(2s);
  network.rewind(0, *backup);
  network.run(20ms);  // or an answer of its last run, with the true block, might still reach m1
  network.start(0);
  network.passes = [](std::size_t from, std::size_t, ByteView datagram) {
    return from == 0 ? messages_in(datagram).empty() : !carries_chunk(datagram);
  };
  network.run(20s);
  EXPECT_EQ(network.state(0), custody::State::kRecovering);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{});
}

TEST_F(ReplacedBlock, OnADiskThatComesBackIsKeptForResubmitting) {
  network.passes = [](auto...) { return true; };
  network.rewind(0, *backup);
  network.start(0);
  ASSERT_TRUE(network.run_until_read({0}, 0, {"the true one"}));
  network.run(5s);
  EXPECT_TRUE(std::ranges::any_of(network.node(0).disk.files(),
                                  [](const auto& file) { return file.path.ends_with(".set-aside"); }));
  EXPECT_NE(network.node(0).log.find("`tallyrun resubmit origin/orphans/"), std::string::npos);
}

// m0's first disk comes back only after the stream has been trimmed beyond it.
Payloads salvaged_from_a_late_disk() {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  network.isolate({0});
  network.save(0, 1, "lost");
  const auto backup = network.node(0).disk.snapshot();
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
  for (std::uint64_t number = 2; number <= 4; ++number) network.save(0, number, "a");
  for (const std::size_t member : {1, 2}) EXPECT_TRUE(network.run_until_trimmed(member, 0, 4));
  network.rewind(0, *backup);
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
  network.run(5s);
  return salvaged(network);
}

TEST(LateDisk, IsKeptForResubmitting) { EXPECT_EQ(salvaged_from_a_late_disk(), Payloads{"lost"}); }

// m0 recovers, saves, and is paused. A second network, which runs exactly as the first, stays at that moment.
TEST(LateDisk, IsKeptByAPausedProcessThatHadOnceFetchedItsLog) {
  TestNetwork network{3}, paused{3};
  for (TestNetwork* each : {&network, &paused}) {
    each->set_retention(20s);
    each->start_all();
    each->save(0, 1, "a");
    each->run(2s);
    each->wipe(0);
    each->start(0);
    ASSERT_TRUE(each->run_until_serving(0));
    each->run(2s);
    each->isolate({0});
    each->save(0, 2, "lost");
  }
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  for (std::uint64_t number = 3; number <= 5; ++number) network.save(0, number, "b");
  network.run(30s);
  for (const std::size_t member : {1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 5));
  paused.kill(1);
  paused.kill(2);
  paused.run(10s);
  paused.heal();
  for (const std::size_t member : {1, 2}) {
    paused.rewind(member, *network.node(member).disk.snapshot());
    paused.start(member);
  }
  ASSERT_TRUE(paused.run_until_trimmed(0, 0, 5));
  paused.run(5s);
  EXPECT_EQ(salvaged(paused), (Payloads{"a", "lost"}));
}

TEST(LateDisk, IsNotKeptIfTheRunThatWroteItWroteTheFloorToo) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  network.save(0, 1, "delivered");
  const auto backup = network.node(0).disk.snapshot();
  for (std::uint64_t number = 2; number <= 4; ++number) network.save(0, number, "a");
  for (const std::size_t member : {1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 5));
  network.rewind(0, *backup);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(5s);
  EXPECT_EQ(salvaged(network), Payloads{});
}

TEST(LateDisk, IsNotWhatARecoveryHasFetchedBeforeAFloorCame) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "a");
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, std::string(10'000, 'b'));
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.next_sequence == 3; }));
  ledger::Roster next = *network.roster;
  next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  next.retention = 1s;  // so that the peers cease to offer the rest
  network.wipe(0);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) {
    for (Reader in{datagram}; in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      if (const auto* chunk = std::get_if<multicast::Chunk>(&frame); chunk && chunk->offset > 5000)
        return false;
    }
    return true;
  };
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].tip.next_sequence == 2; }));
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));
  EXPECT_EQ(network.node(0).log.find("`tallyrun resubmit`"), std::string::npos);
}

// Each peer's seal is compared with the old disk, and some results come only after that has given way.
TEST_F(ReplacedBlock, InABackupIsNoForkThoughItIsFoundSeveralTimes) {
  network.passes = [](auto...) { return true; };
  network.rewind(0, *backup);
  network.start(0);
  TestNetwork::Node& slow = network.node(0);
  slow.slow_executor = custody::Executor::kOriginReads;
  network.run(2s);
  slow.slow_executor.reset();
  ASSERT_GT(slow.hanging.size(), 1);
  for (custody::Completion& completion : slow.hanging) {
    slow.completions.push_back(std::move(completion));
    network.run(10ms);
  }
  EXPECT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(network.run_until_read({0, 1}, 0, {"the true one"}));
}

}  // namespace
}  // namespace tallyrun::engine
