// A member lacks more than its disk holds, and only its own consumers, or its recovery, can make room.
#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

constexpr ledger::Sequence kBatches = 50;

ledger::Cursor before(ledger::Sequence next) { return {{{member_at(0), {next}}}}; }

struct AMemberWithoutRoom : testing::Test {
  static constexpr std::size_t kMembers = 8;

  AMemberWithoutRoom() {
    network.set_retention(1s);
    network.start_all();
  }
  void save_backlog(const Members& origins, std::size_t batch_bytes) {
    for (std::uint64_t number = 1; number <= kBatches; ++number) {
      for (const std::size_t origin : origins) network.save(origin, number, std::string(batch_bytes, 'a'));
      network.run(100ms);
    }
    network.run(20s);
  }
  void leave_room(std::uint64_t bytes) {
    store::MemoryFileSystem& disk = network.node(small).disk;
    disk.set_capacity(disk.used_bytes() + bytes);
  }
  void set_retention(Duration retention) {
    ledger::Roster next = *network.roster;
    next.retention = retention;
    ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  }
  // Within the retention, so that it has signed no watermark.
  void lose_disk_behind_ledger() {
    set_retention(24h);
    ASSERT_EQ(network.commit(small, "ledger", {}), absl::OkStatus());
    save_backlog({0}, 100'000);
    ASSERT_EQ(network.commit(small, "ledger", before(kBatches + 1)), absl::OkStatus());
    network.wipe(small);
    set_retention(1s);
    leave_room(2'400'000);
    network.start(small);
    network.run(15s);
  }
  absl::StatusOr<quorum::Tips> cut() {
    std::optional<absl::StatusOr<std::shared_ptr<const quorum::Certificate>>> answer;
    network[small].certify_cut(
        network.now + 10s, [&](auto it) { answer = std::move(it); }, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    TALLYRUN_TRY(*answer);
    EXPECT_EQ(quorum::verify(***answer, *network.roster).status(), absl::OkStatus());
    return (**answer)->tips();
  }

  TestNetwork network{kMembers};
  const std::size_t small = kMembers - 1;
};

TEST_F(AMemberWithoutRoom, GivesCutsOfItsBacklog) {
  ASSERT_EQ(network.commit(small, "archive", {}), absl::OkStatus());
  network.kill(small);
  Members others;
  for (std::size_t member = 0; member < kMembers; ++member) {
    if (member != small) others.push_back(member);
  }
  save_backlog(others, 15'000);
  // Or they would still have the last blocks in mind.
  for (const std::size_t member : others) network.stop(member);
  leave_room(2'400'000);
  for (std::size_t member = 0; member < kMembers; ++member) network.start(member);

  ledger::Cursor read;
  const auto is_read = [&](std::size_t origin) { return read.of(member_at(origin)).next > kBatches; };
  for (const Instant deadline = network.now + 120s; !std::ranges::all_of(others, is_read); network.run(1s)) {
    ASSERT_LT(network.now, deadline);
    for (const auto& [origin, tip] : cut().value_or(quorum::Tips{})) {
      if (tip.next_sequence > read.of(origin).next) read.positions[origin] = ledger::Position::at(tip);
    }
    network.commit(small, "archive", read).IgnoreError();
  }
}

TEST_F(AMemberWithoutRoom, CatchesUpWithALedgerThatCommits) {
  lose_disk_behind_ledger();
  EXPECT_TRUE(absl::IsUnavailable(network.commit(small, "ledger", before(kBatches + 2))));
  EXPECT_EQ(network.commit(small, "ledger", before(kBatches + 1)), absl::OkStatus());
  EXPECT_TRUE(network.run_until_held(small, 0, kBatches + 1));
}

TEST_F(AMemberWithoutRoom, CatchesUpWithALedgerThatOnlyWaits) {
  lose_disk_behind_ledger();
  ASSERT_TRUE(network.resume(small, "ledger", {{member_at(0)}, before(kBatches + 1)}).ok());
  EXPECT_TRUE(network.run_until_held(small, 0, kBatches + 1));
}

TEST_F(AMemberWithoutRoom, GetsItsOwnLogBackBeforeReplicasFillIt) {
  ASSERT_EQ(network.commit(0, "audit", {}), absl::OkStatus());
  save_backlog({0, 1, 2, 3, 4, 5, 6, 7}, 60'000);
  network.wipe(small);
  leave_room(12'000'000);
  // The replicas come first.
  network.passes = [this, until = network.now + 10s](std::size_t, std::size_t, ByteView datagram) {
    for (Reader in{datagram}; network.now < until && in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      const auto* chunk = std::get_if<multicast::Chunk>(&frame);
      if (chunk != nullptr && chunk->origin == member_at(small)) return false;
    }
    return true;
  };
  network.start(small);
  EXPECT_TRUE(network.run_until_serving(small));
}

class TwoVotersWithoutRoom : public testing::TestWithParam<bool> {};

TEST_P(TwoVotersWithoutRoom, VoteForWhatTheyHoldOfTheirBacklog) {
  TestNetwork network{5};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  const auto leave_room = [&](std::size_t member) {
    network.node(member).disk.set_capacity(network.node(member).disk.used_bytes() + 1'200'000);
  };
  leave_room(3);
  leave_room(4);
  ASSERT_EQ(network.commit(1, "ledger", {}), absl::OkStatus());
  network.stop(3);
  network.stop(4);
  if (GetParam()) network.lose_power(3), network.lose_power(4);
  for (std::uint64_t number = 1; number <= 20; ++number) network.save(0, number, std::string(100'000, 'a'));
  network.run(5s);
  network.start(3);
  network.start(4);
  for (ledger::Sequence next = 1; next <= 20;) {
    const auto committed = [&] { return !network[1].delivery().awaits_commit(member_at(0), next); };
    ASSERT_TRUE(network.run_until(committed)) << "at batch " << next;
    while (next <= 20 && committed()) ++next;
    ASSERT_EQ(network.commit(1, "ledger", before(next)), absl::OkStatus());
  }
}

INSTANTIATE_TEST_SUITE_P(EvenAfterAReboot, TwoVotersWithoutRoom, testing::Bool());

TEST(ASuspension, FreesRoomBetweenTwoMembersButErasesNothingUnread) {
  TestNetwork network{2};
  network.set_retention(1s);
  network.start_all();
  ASSERT_EQ(network.commit(1, "ledger", {}), absl::OkStatus());
  network.save(0, 1, "pay");
  ledger::Roster next = *network.roster;
  next.members[1].suspended = true;
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 2));
  network.run(20s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"pay"});
}

// Two of five are suspended and away. The first batch is committed, and the second was saved in the last
// lease.
class SuspensionsWithoutAQuorum : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(20s);
    network.start_all();
    network.kill(4);
    ledger::Roster next = *network.roster;
    next.members[3].suspended = next.members[4].suspended = true;
    ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
    network.run(10s);
    network.save(0, 1, "committed");
    ASSERT_TRUE(network.run_until([&] { return network.read_committed(2, 0) == Payloads{"committed"}; }));
    network.kill(3);
    network.save(0, 2, "saved");
  }

  TestNetwork network{5};
};

TEST_F(SuspensionsWithoutAQuorum, FreeNothingThatIsUncommitted) {
  network.run(60s);
  for (const std::size_t index : {0, 1, 2}) EXPECT_LE(network.status(index).streams[0].first_sequence, 2);
  network.start(3);
  for (const std::size_t index : {0, 1, 2}) EXPECT_TRUE(network.run_until_trimmed(index, 0, 3));
}

using KnownIssueOfNoQuorum = SuspensionsWithoutAQuorum;

TEST_F(KnownIssueOfNoQuorum, FreesWhatIsCommitted) {
  network.run(60s);
  EXPECTED_TO_FAIL(EXPECT_EQ(network.status(0).streams[0].first_sequence, 2));
}

}  // namespace
}  // namespace tallyrun::engine
