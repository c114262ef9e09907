// m3 is removed, and its stream is to be erased. The ledger at m0 has yet to read its last batch.
#include <gmock/gmock.h>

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

TEST_F(AnEarlyOrderToErase, LetsAConsumerBeginBesideAFullNode) {
  lose_replicas_and_room();
  network.run(60s);
  EXPECT_EQ(network.commit(1, "late", {{{member_at(3), {2}}}}), absl::OkStatus());
}

TEST(AnOrderToEraseEntries, LeavesThemToAnArchiveThatHasYetToCopyThem) {
  TestNetwork network{4};
  ledger::Roster next = *network.roster;
  next.retention = 1s;
  next.order_from.emplace();
  network.found(next);
  network.start_all();
  const auto copy_at = [&](std::size_t member) { return network.status(member).streams.at(3); };
  const auto archive_up_to = [&](const ledger::Tip& tip) {
    std::optional<absl::Status> status;
    const auto commit = [&] {
      network[0].commit(
          "archive", {{{member_at(3), {tip.next_sequence}}}}, [&](const absl::Status& it) { status = it; },
          network.now);
    };
    const custody::Caller archive{.mark = 1, .heights = {{member_at(3), tip.height}}};
    ASSERT_EQ(network[0].act_as(archive, "archive", commit, network.now), absl::OkStatus());
    ASSERT_TRUE(network.run_until([&] { return status.has_value(); }));
    ASSERT_EQ(status, absl::OkStatus());
  };
  ASSERT_NO_FATAL_FAILURE(archive_up_to({}));
  ASSERT_EQ(network.commit(0, "books", {{{member_at(3), {1}}}}), absl::OkStatus());
  network.save(3, 1, "archived");
  ASSERT_TRUE(network.run_until_committed({0}, 3, {"archived"}));
  const ledger::Tip archived = copy_at(0).tip;
  ASSERT_NO_FATAL_FAILURE(archive_up_to(archived));
  network.save(1, 1, "to be ordered");
  network.run(30s);
  const ledger::Tip end = copy_at(0).tip;
  ASSERT_GT(end.height, archived.height);

  network.kill(3);
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = end, .trimmed = true, .last_read = archived.hash};
  next.members.pop_back();
  ASSERT_EQ(network[1].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(5s);
  ASSERT_EQ(network.commit(0, "books", {{{member_at(3), {2}}}}), absl::OkStatus());
  network.run(40s);
  EXPECT_LE(copy_at(0).retained.begin, archived.offset);
  EXPECT_THAT(copy_at(0).pinned_by, testing::ElementsAre(member_at(0)));

  ASSERT_NO_FATAL_FAILURE(archive_up_to(end));
  for (const std::size_t member : {0, 1, 2})
    EXPECT_TRUE(network.run_until([&] { return copy_at(member).retained.empty(); })) << member;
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

TEST_F(AnOrderToErase, WaitsForANodeThatGetsRoomLate) {
  lose_replicas_and_room();
  network.run(60s);
  EXPECT_THAT(copy_at(1).pinned_by, testing::ElementsAre(member_at(0)));
  EXPECT_FALSE(copy_at(0).incomplete);
  network.node(0).disk.set_capacity(1 << 30);
  EXPECT_TRUE(network.run_until([&] { return network[0].delivery().fetch_committed(member_at(3), 2).ok(); }));
}

TEST_F(AnOrderToErase, WaitsForNoFullNodeThatIsSuspended) {
  lose_replicas_and_room();
  network.run(20s);
  ledger::Roster next = *network.roster;
  next.members[0].suspended = true;
  enact(next);
  for (const std::size_t member : {0, 1, 2}) EXPECT_TRUE(network.run_until_trimmed(member, 3, 3));
}

TEST_F(AnOrderToErase, WaitsForASlowNodeWithoutConsumers) {
  network.wipe_replicas(2);
  const auto all = std::exchange(network.passes, [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 2 || !carries_chunk(datagram);
  });
  network.start(2);
  network.run(60s);
  network.passes = all;
  EXPECT_TRUE(network.run_until([&] { return network[2].delivery().fetch_committed(member_at(3), 2).ok(); }));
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

// The last member is removed. The first was away while it saved.
class AnUnreadStreamToErase : public testing::Test {
 protected:
  void begin(std::size_t members) {
    network.emplace(members);
    origin = members - 1;
    for (std::size_t rank = 0; rank < members; ++rank) ranks.push_back(origin - rank);
    late = ranks.back();
    network->set_retention(1s);
    network->start_all();
    ASSERT_EQ(network->commit(late, "books", {{{member_at(origin), {1}}}}), absl::OkStatus());
    network->stop(late);
    for (std::uint64_t number = 1; number <= kBatches; ++number) network->save(origin, number, payload);
    ASSERT_TRUE(network->run_until_committed({ranks[1]}, origin, Payloads(kBatches, payload)));
    network->run(1s);
    network->kill(origin);
    ledger::Roster next = *network->roster;
    next.former_members = {next.members.back()};
    next.former_members[0].end = {.tip = network->status(ranks[1]).streams[origin].tip, .trimmed = true};
    next.members.pop_back();
    ASSERT_EQ((*network)[ranks[1]].set_roster(network->roster = network->enact(next), network->now),
              absl::OkStatus());
    network->run(60s);
  }
  void read_all_and_see_it_erased() {
    for (ledger::Sequence next = 1; next <= kBatches; ++next) {
      const auto has_it = [&] {
        return (*network)[late].delivery().fetch_committed(member_at(origin), next).ok();
      };
      ASSERT_TRUE(network->run_until(has_it)) << next;
      ASSERT_EQ(network->commit(late, "books", {{{member_at(origin), {next + 1}}}}), absl::OkStatus());
    }
    for (const std::size_t member : std::span{ranks}.subspan(1))
      EXPECT_TRUE(network->run_until_trimmed(member, origin, kBatches + 1));
  }

  static constexpr std::uint64_t kBatches = 20;
  const std::string payload = std::string(200'000, 'x');
  std::optional<TestNetwork> network;
  std::vector<std::size_t> ranks;
  std::size_t origin = 0, late = 0;
};

TEST_F(AnUnreadStreamToErase, PassesThroughADiskThatHoldsLessThanHalfOfIt) {
  ASSERT_NO_FATAL_FAILURE(begin(4));
  network->node(late).disk.set_capacity(network->node(late).disk.used_bytes() + 9 * payload.size());
  network->start(late);
  network->run(60s);
  read_all_and_see_it_erased();
}

TEST_F(AnUnreadStreamToErase, IsAwaitedWhileAllItsHoldersAreAway) {
  ASSERT_NO_FATAL_FAILURE(begin(6));
  const std::span holders = std::span{ranks}.subspan(1, 4);
  for (const std::size_t holder : holders) network->stop(holder);
  network->start(late);
  network->run(60s);
  for (const std::size_t holder : holders) network->start(holder);
  read_all_and_see_it_erased();
}

TEST_F(AnUnreadStreamToErase, EndsAtAWipedNodeThoughAMemberIsAway) {
  ASSERT_NO_FATAL_FAILURE(begin(6));
  network->start(late);
  ASSERT_NO_FATAL_FAILURE(read_all_and_see_it_erased());
  const std::size_t away = ranks[1], wiped = ranks[2];
  network->stop(away);
  network->wipe(wiped);
  network->start(wiped);
  EXPECT_TRUE(network->run_until_trimmed(wiped, origin, kBatches + 1));
}

}  // namespace
}  // namespace tallyrun::engine
