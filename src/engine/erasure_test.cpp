// m3 is removed, and its stream is to be erased. The ledger at m0 has yet to read its last batch.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class AnOrderToErase : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(1s);
    network.start_all();
    network.save(3, 1, "read");
    ASSERT_TRUE(network.run_until_committed({0}, 3, {"read"}));
    ASSERT_EQ(read_up_to(2), absl::OkStatus());
    for (const std::size_t member : {0, 1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 3, 2));
    if (retention != 1s) {
      ledger::Roster longer = *network.roster;
      longer.retention = retention;
      enact(longer);
      network.run(5s);
    }
    network.save(3, 2, last);
    ASSERT_TRUE(network.run_until_read({0, 1, 2}, 3, {last}, {2}));
    network.run(1s);
    network.kill(3);
    ledger::Roster next = *network.roster;
    next.former_members = {next.members.back()};
    next.former_members[0].end = {.tip = copy_at(1).tip, .trimmed = true};
    next.members.pop_back();
    enact(next);
    network.run(40s);
  }
  void enact(ledger::Roster next) {
    ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  }
  absl::Status read_up_to(ledger::Sequence next) {
    return network.commit(0, "books", {{{member_at(3), {next}}}});
  }
  void lose_replicas_and_room() {
    network.wipe_replicas(0);
    network.node(0).disk.set_capacity(network.node(0).disk.used_bytes() + last.size() / 2);
    network.start(0);
  }
  custody::StreamStatus copy_at(std::size_t member) { return network.status(member).streams.at(3); }

  const std::string last = std::string(2'000'000, 'x');
  std::chrono::seconds retention = 1s;
  TestNetwork network{4};
};

class AnEarlyOrderToErase : public AnOrderToErase {
 protected:
  AnEarlyOrderToErase() { retention = 1h; }
};

TEST_F(AnEarlyOrderToErase, LetsAConsumerBeginThoughAFullNodeHasSkippedTheRest) {
  lose_replicas_and_room();
  ASSERT_TRUE(network.run_until_trimmed(0, 3, 3));
  network.run(20s);
  EXPECT_EQ(network.commit(1, "late", {{{member_at(3), {2}}}}), absl::OkStatus());
}

TEST_F(AnOrderToErase, WaitsForAConsumerWhoseNodeThenLosesItsDisk) {
  EXPECT_THAT(copy_at(1).pinned_by, testing::ElementsAre(member_at(0)));
  network.wipe(0);
  network.run(30s);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(40s);
  EXPECT_EQ(network[0].delivery().fetch_committed(member_at(3), 2).status(), absl::OkStatus());

  ASSERT_EQ(read_up_to(3), absl::OkStatus());
  for (const std::size_t member : {0, 1, 2}) EXPECT_TRUE(network.run_until_trimmed(member, 3, 3));
}

TEST_F(AnOrderToErase, WaitsForAConsumerWhoseNodeFetchesSlowly) {
  network.wipe_replicas(0);
  const auto all = std::exchange(network.passes, [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries_chunk(datagram);
  });
  network.start(0);
  network.run(60s);
  // It cannot fetch this roster either, so its peers answer under another than its own.
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !(carries_chunk(datagram) || carries<custody::Fragment>(datagram));
  };
  ledger::Roster next = *network.roster;
  next.retention = 2s;
  enact(next);
  network.run(20s);
  network.passes = all;
  EXPECT_TRUE(network.run_until([&] { return network[0].delivery().fetch_committed(member_at(3), 2).ok(); }));
}

TEST_F(AnOrderToErase, RefusesAHoldThatTheKeepersWouldNotHonour) {
  EXPECT_EQ(network.commit(1, "late", {{{member_at(3), {2}}}}).code(), absl::StatusCode::kOutOfRange);
  network.stop(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  network.run(10s);
  EXPECT_EQ(network.commit(1, "late", {{{member_at(3), {2}}}}).code(), absl::StatusCode::kOutOfRange);
}

TEST_F(AnOrderToErase, WaitsForNoNodeThatHasSkippedTheRest) {
  lose_replicas_and_room();
  for (const std::size_t member : {0, 1, 2}) EXPECT_TRUE(network.run_until_trimmed(member, 3, 3));
}

using KnownIssueOfASkippedClosedStream = AnOrderToErase;

TEST_F(KnownIssueOfASkippedClosedStream, IsLostToALedgerWhoseNodeGetsRoomTooLate) {
  lose_replicas_and_room();
  network.run(60s);
  network.node(0).disk.set_capacity(1 << 30);
  network.run(60s);
  EXPECTED_TO_FAIL(EXPECT_TRUE(network[0].delivery().fetch_committed(member_at(3), 2).ok()));
}

TEST_F(AnOrderToErase, WaitsForNoSuspendedMember) {
  ledger::Roster next = *network.roster;
  next.members[0].suspended = true;
  enact(next);
  for (const std::size_t member : {1, 2}) EXPECT_TRUE(network.run_until_trimmed(member, 3, 3));
  EXPECT_EQ(network[0].delivery().fetch_committed(member_at(3), 2).status(), absl::OkStatus());
}

TEST_F(AnOrderToErase, StaysCarriedOutAfterARestartOrALostDisk) {
  ASSERT_EQ(read_up_to(3), absl::OkStatus());
  for (const std::size_t member : {0, 1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 3, 3));
  network.run(3s);
  network.stop(1);
  network.start(1);
  EXPECT_EQ(copy_at(1).floor.next_sequence, 3);
  network.wipe(0);
  network.start(0);
  EXPECT_TRUE(network.run_until_trimmed(0, 3, 3));
}

}  // namespace
}  // namespace tallyrun::engine
