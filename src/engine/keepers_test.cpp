// What some member has not released stays on a few disks, and the others erase it.
#include "ledger/keepers.h"

#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "custody/delivering/inventory.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Members are named by their rank in the stream of m0.
class Keepers : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 8, kLast = kMembers - 1;

  void SetUp() override {
    network.set_retention(2s);
    network.start_all();
    for (const MemberId member : rank_keepers(*network.roster, member_at(0), kMembers))
      ranked.push_back(index_of(member));
  }
  void save(std::size_t batches, std::size_t bytes = 1) {
    for (; batches > 0; --batches) {
      saved.emplace_back(bytes, static_cast<char>('a' + saved.size() % 26));
      network.save(0, saved.size(), saved.back());
      network.run(1s);
    }
  }
  void enact(const std::function<void(ledger::Roster&)>& change) {
    ledger::Roster next = *network[governed].roster();
    change(next);
    ASSERT_EQ(network[governed].set_roster(network.enact(next), network.now), absl::OkStatus());
  }
  void suspend(std::size_t rank, bool suspended = true) {
    enact([&](ledger::Roster& roster) { roster.members[ranked[rank]].suspended = suspended; });
  }
  void restart(std::size_t rank) {
    network.kill(ranked[rank]);
    network.start(ranked[rank]);
  }
  absl::Status hold(std::size_t rank, ledger::Sequence next) {
    return network.commit(ranked[rank], "ledger", {{{member_at(0), {next}}}});
  }
  custody::StreamStatus copy(std::size_t rank) { return network.status(ranked[rank]).streams[0]; }
  // The ranks of the running members that still have that batch after a while.
  Members holders_of(ledger::Sequence sequence) {
    network.run(30s);
    Members ranks;
    for (std::size_t rank = 0; rank < kMembers; ++rank) {
      if (network.node(ranked[rank]).engine &&
          network[ranked[rank]].delivery().fetch(member_at(0), sequence).ok())
        ranks.push_back(rank);
    }
    return ranks;
  }
  void expect_to_catch_up(std::size_t rank) {
    network.start(ranked[rank]);
    EXPECT_TRUE(network.run_until_read({ranked[rank]}, 0, saved));
  }

  TestNetwork network{kMembers};
  Members ranked;
  std::size_t governed = 0;  // the member that is given new rosters
  Payloads saved;
};

TEST_F(Keepers, AloneKeepWhatAnAbsentMemberLacksAndNameIt) {
  network.kill(ranked[kLast]);
  save(10);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(holders_of(10), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(copy(3).pinned_by, ElementsAre(member_at(ranked[kLast])));
  EXPECT_THAT(copy(4).pinned_by, IsEmpty());
  expect_to_catch_up(kLast);
  EXPECT_THAT(holders_of(10), IsEmpty());
}

TEST_F(Keepers, CeaseToNameAMemberThatHasReleasedMoreThanTheirOwnConsumer) {
  for (const std::size_t rank : {std::size_t{1}, kLast}) ASSERT_TRUE(hold(rank, 1).ok());
  save(1);
  network.run(30s);
  ASSERT_THAT(copy(1).pinned_by, ElementsAre(member_at(ranked[kLast])));
  ASSERT_TRUE(hold(kLast, 2).ok());
  network.run(30s);
  EXPECT_THAT(copy(1).pinned_by, ElementsAre(member_at(ranked[1])));
}

TEST_F(Keepers, NameNoOriginForTheEpochBlockOfItsRestart) {
  enact([](ledger::Roster& roster) { roster.retention = 10s; });
  network.run(1s);
  restart(0);
  network.run(30s);
  EXPECT_THAT(copy(1).pinned_by, IsEmpty());
  save(1);
  EXPECT_THAT(copy(1).pinned_by, IsEmpty());
}

TEST_F(Keepers, FreeTheDiskOfOtherStreamsThatShareTheirSegments) {
  const auto keeps = [&](std::size_t member, std::size_t origin) {
    return std::ranges::count(rank_keepers(*network.roster, member_at(origin), 5), member_at(member)) > 0;
  };
  const std::size_t keeper = ranked[1];
  const auto other = std::ranges::find_if(ranked, [&](std::size_t it) { return !keeps(keeper, it); });
  ASSERT_LT(other - ranked.begin(), kLast);
  network.kill(ranked[kLast]);
  for (std::uint64_t number = 1; number <= 40; ++number) {
    network.save(*other, number, std::string(3000, 'a'));
    save(1);
  }
  ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  EXPECT_LT(network.status(keeper).replica_bytes, 40 * 600);
  expect_to_catch_up(kLast);
}

TEST_F(Keepers, SupplyANodeThatHasLostEveryCheckpointOnItsCopy) {
  ASSERT_TRUE(hold(0, 1).ok());
  save(3);
  ASSERT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
  network.stop(ranked[kLast]);
  for (const char* record : {"floors", "states"}) network.node(ranked[kLast]).spoil_record(record);
  network.start(ranked[kLast]);
  save(1);
  EXPECT_TRUE(network.run_until_held(ranked[kLast], 0, 5));
  EXPECT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
}

class ANodeWithoutCheckpointsOrRoom : public Keepers {
 protected:
  void SetUp() override {
    Keepers::SetUp();
    ASSERT_TRUE(hold(0, 1).ok());
    save(4, 500'000);
    ASSERT_THAT(holders_of(4), ElementsAre(0, 1, 2, 3));
    TestNetwork::Node& node = network.node(ranked[kLast]);
    network.stop(ranked[kLast]);
    for (const char* record : {"floors", "states"}) node.spoil_record(record);
    node.disk.set_capacity(node.disk.used_bytes() + 1'000'000);
  }
};

TEST_F(ANodeWithoutCheckpointsOrRoom, TellsItsReadersUntilItHasRoom) {
  save(1);
  network.run(20s);
  network.start(ranked[kLast]);
  network.run(10s);
  EXPECT_THAT(network.read_all(ranked[kLast], {{{member_at(0), {5}}}}).faults,
              ElementsAre(testing::Field(&custody::StreamFault::kind, custody::StreamFault::Kind::kStalled)));
  network.node(ranked[kLast]).disk.set_capacity(100'000'000);
  EXPECT_TRUE(network.run_until([&] { return copy(kLast).next_sequence == 6 && !copy(kLast).stalled; }));
}

using KnownIssueOfLostRecords = ANodeWithoutCheckpointsOrRoom;

TEST_F(KnownIssueOfLostRecords, StopAStreamWhoseNextBatchWouldFit) {
  save(1);
  network.run(20s);
  network.start(ranked[kLast]);
  const bool goes_on = network.run_until_held(ranked[kLast], 0, 6);
  EXPECTED_TO_FAIL(EXPECT_TRUE(goes_on));
}

// Only the last member keeps its disk. It has left two batches to the keepers, and holds the third.
class AStoppedLedger : public Keepers, public testing::WithParamInterface<std::size_t> {};

TEST_P(AStoppedLedger, GetsNoMemberNamedThatKeepsUp) {
  ASSERT_EQ(hold(GetParam(), 1), absl::OkStatus());
  save(20);
  ledger::Sequence number = 21;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    const bool lags_for_a_moment = to == ranked[5] && number % 37 > 8;
    return !lags_for_a_moment || !carries_chunk(datagram);
  };
  for (; number < 500; ++number) {
    network.save(0, number, "a");
    network.run(130ms);
    for (const std::size_t rank : {0, 1, 2, 3})
      ASSERT_THAT(copy(rank).pinned_by, ElementsAre(member_at(ranked[GetParam()])));
  }
}

INSTANTIATE_TEST_SUITE_P(AtAKeeperOrElsewhere, AStoppedLedger, testing::Values(1, 7));

class LostKeepers : public Keepers {
 protected:
  void SetUp() override {
    Keepers::SetUp();
    ASSERT_EQ(hold(1, 1), absl::OkStatus());
    save(2);
    ASSERT_EQ(hold(kLast, 3), absl::OkStatus());
    ASSERT_THAT(holders_of(2), ElementsAre(0, 1, 2, 3));
    enact([](ledger::Roster& roster) { roster.retention = 24h; });
    save(1);
    for (std::size_t rank = 0; rank < kLast; ++rank) network.wipe(ranked[rank]);
    for (std::size_t rank = 0; rank < kLast; ++rank) network.start(ranked[rank]);
    network.run(40s);
  }
};

using KnownIssueOfNoKeeperLeft = LostKeepers;

TEST_F(KnownIssueOfNoKeeperLeft, KeepsAWipedOriginWaitingForTheGovernors) {
  const bool serves = network.run_until_serving(0);
  EXPECTED_TO_FAIL(EXPECT_TRUE(serves));
}

TEST_F(LostKeepers, LeaveAFloorAtWhichTheLastCopyIsOfUseToAll) {
  governed = ranked[kLast];
  const std::string advice = fmt::format("`tallyrun roster floor m0` at the node of m{}", governed);
  EXPECT_THAT(network.status(0).detail, testing::HasSubstr(advice));
  EXPECT_THAT(network.node(0).log, testing::HasSubstr(advice));

  enact([&](ledger::Roster& roster) {
    roster.members[0].floor = encode(network[governed].checkpoint(member_at(0), /*at_end=*/false).value());
  });
  EXPECT_TRUE(network.run_until_read(ranked, 0, {"c"}, {3}));
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(Keepers, ThatAreFullAndHavePassedTheFloorLetAWipedOriginRecover) {
  bool is_cut_off = true;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return !is_cut_off || to != 0 || !carries<custody::Keeping>(datagram);
  };
  save(2);
  network.run(10s);
  const auto leave_room = [&](std::uint64_t bytes) {
    for (const std::size_t rank : {1, 2, 3}) {
      store::MemoryFileSystem& disk = network.node(ranked[rank]).disk;
      disk.set_capacity(disk.used_bytes() + bytes);
    }
  };
  ASSERT_THAT(holders_of(2), ElementsAre(0, 1, 2, 3));
  leave_room(300'000);
  network.save(ranked[kLast], 1, std::string(500'000, 'x'));
  ASSERT_THAT(holders_of(2), ElementsAre(0));
  network.wipe(0);
  is_cut_off = false;
  leave_room(100'000'000);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 3, "c").sequence, 3);
}

TEST_F(Keepers, ThatAreFullKeepAFormerMembersStreamFromItsFloor) {
  ASSERT_EQ(hold(0, 1), absl::OkStatus());
  save(1);
  ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  governed = ranked[kLast];
  enact([](ledger::Roster& roster) {
    roster.former_members = {roster.members.front()};
    roster.members.erase(roster.members.begin());
  });
  network.kill(0);
  ASSERT_THAT(holders_of(1), ElementsAre(1, 2, 3, 4));
  for (const std::size_t rank : {1, 2, 3, 4}) {
    store::MemoryFileSystem& disk = network.node(ranked[rank]).disk;
    disk.set_capacity(disk.used_bytes() + 300'000);
  }
  network.save(ranked[kLast], 1, std::string(500'000, 'x'));
  EXPECT_THAT(holders_of(1), ElementsAre(1, 2, 3, 4));

  for (const std::size_t rank : {1, 2, 3, 4}) network.node(ranked[rank]).disk.set_capacity(100'000'000);
  network.roster = network[governed].roster();
  network.wipe(ranked[5]);
  network.start(ranked[5]);
  EXPECT_TRUE(network.run_until_read_to_end({ranked[5]}, 0, saved));
}

TEST_F(Keepers, AreAsManyAsTheRosterAsksFor) {
  enact([](ledger::Roster& roster) { roster.keepers = 6; });
  network.kill(ranked[kLast]);
  save(1);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(Keepers, HaveAStandInForOneThatIsAbsent) {
  network.kill(ranked[2]);
  save(3);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 3, 4));
  expect_to_catch_up(2);
}

TEST_F(Keepers, HaveAStandInForOneThatIsSilentOrFull) {
  network.turn_liar(ranked[1]);
  network.run(3s);
  store::MemoryFileSystem& disk = network.node(ranked[2]).disk;
  disk.set_capacity(disk.used_bytes());
  save(3, 50'000);
  EXPECT_THAT(holders_of(3), ElementsAre(0, 3, 4, 5));
}

TEST_F(Keepers, KeepForASlowConsumerWhoseNodeThenLosesItsDisk) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(3);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3, kLast));
  network.wipe(ranked[kLast]);
  expect_to_catch_up(kLast);
}

TEST_F(Keepers, FetchAgainAfterEachInTurnHasLostItsDisk) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(2);
  ASSERT_EQ(hold(kLast, 3), absl::OkStatus());
  ASSERT_THAT(holders_of(2), IsEmpty());
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return to != ranked[kLast] || !carries_chunk(datagram);
  };
  save(2);
  for (const std::size_t rank : {0, 1, 2, 3}) {
    ASSERT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
    network.wipe(ranked[rank]);
    network.start(ranked[rank]);
  }
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({ranked[kLast]}, 0, {"c", "d"}, {3}));
}

TEST_F(Keepers, AreWaitedForByAMemberThatReturnsWhileAllOfThemAreDown) {
  network.kill(ranked[kLast]);
  save(3);
  ASSERT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
  for (const std::size_t rank : {0, 1, 2, 3}) network.kill(ranked[rank]);
  network.start(ranked[kLast]);
  network.run(60s);
  EXPECT_EQ(copy(kLast).first_sequence, 1);
  network.start(ranked[3]);
  EXPECT_TRUE(network.run_until_read({ranked[kLast]}, 0, saved));
}

TEST_F(Keepers, SupplyThroughAForwarderAMemberThatIsCutOffFromThemAll) {
  network.kill(ranked[kLast]);
  save(3, 30'000);
  ASSERT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    const auto is_keeper = [&](std::size_t it) { return std::count(&ranked[0], &ranked[4], it) > 0; };
    return !(from == ranked[kLast] && is_keeper(to)) && !(to == ranked[kLast] && is_keeper(from));
  };
  network.start(ranked[kLast]);
  // It reads as they come: the first batch's retention may be over before the last is there.
  const auto reader = network[ranked[kLast]].delivery().subscribe({{member_at(0)}}, [] {});
  Payloads read;
  EXPECT_TRUE(network.run_until([&] {
    const custody::Reading reading = reader->read(SIZE_MAX).value();
    for (const custody::Run& run : reading.runs) {
      for (const ledger::Batch& batch : run.batches) read.emplace_back(as_text(batch.payload.view()));
    }
    return read == saved;
  }));
  EXPECT_THAT(holders_of(3), IsEmpty());
}

TEST_F(Keepers, AreSucceededWhenEachInTurnIsSuspendedAndReinstated) {
  network.kill(ranked[kLast]);
  save(3);
  for (const std::size_t rank : {1, 2, 3}) {
    Members holders{0, 1, 2, 3};
    ASSERT_EQ(holders_of(1), holders);
    suspend(rank);
    std::erase(holders, rank);
    holders.push_back(4);
    ASSERT_EQ(holders_of(1), holders);
    suspend(rank, false);
  }
}

TEST_F(Keepers, HaveASuccessorThatFetchesInLargeStepsAndWarnsOfNoDamage) {
  constexpr std::uint64_t kMegabytes = 20;
  network.kill(ranked[kLast]);
  save(kMegabytes, 1'000'000);
  ASSERT_THAT(holders_of(kMegabytes), ElementsAre(0, 1, 2, 3));
  suspend(3);
  ASSERT_TRUE(network.run_until([&] { return copy(3).first_sequence > kMegabytes; }));
  EXPECT_EQ(network.read(ranked[4], 0).value().size(), kMegabytes);
  EXPECT_LT(network.status(ranked[4]).counters.blocks_mended, kMegabytes / 2) << "it counts steps";
  EXPECT_THAT(network.node(ranked[4]).log, testing::Not(testing::HasSubstr("damaged bytes")));
}

TEST_F(Keepers, DoNotCountOnAStandInThatHasTrimmedWhileItWasSuspended) {
  suspend(4);
  network.run(10s);
  network.kill(ranked[1]);
  save(3);
  ASSERT_THAT(holders_of(3), ElementsAre(0, 2, 3, 5));
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  suspend(4, false);
  EXPECT_THAT(holders_of(3), ElementsAre(0, 2, 3, 5));
  network.passes = [](auto...) { return true; };
  EXPECT_THAT(holders_of(3), ElementsAre(0, 2, 3, 4));
}

TEST_F(Keepers, NeitherTrimNorLeaveBeforeTheirSuccessorsHaveCopies) {
  save(1);
  ASSERT_THAT(holders_of(1), IsEmpty());
  network.kill(ranked[kLast]);
  save(3);
  ASSERT_THAT(holders_of(2), ElementsAre(0, 1, 2, 3));
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  enact([&](ledger::Roster& roster) { roster.members[ranked[1]].leaving = true; });
  suspend(2);
  const auto may_leave = [&] { return network.status(0).streams[ranked[1]].handed_over; };
  EXPECT_THAT(holders_of(2), ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(may_leave());
  EXPECT_THAT(network.status(ranked[1]).detail, testing::HasSubstr(fmt::format("m{}", ranked[4])));
  network.passes = [](auto...) { return true; };
  EXPECT_THAT(holders_of(2), ElementsAre(0, 3, 4, 5));
  EXPECT_TRUE(may_leave());
}

TEST_F(Keepers, LetAMemberLeaveWhileTwoOfThemAreAway) {
  for (const std::size_t rank : {1, 2}) network.kill(ranked[rank]);
  save(3);
  ASSERT_THAT(holders_of(1), ElementsAre(0, 3, 4, 5));
  enact([&](ledger::Roster& roster) { roster.members[ranked[3]].leaving = true; });
  EXPECT_TRUE(network.run_until([&] { return network.status(0).streams[ranked[3]].handed_over; }));
}

// Nobody raises the floor of a former member's stream.
TEST_F(Keepers, LeaveWithoutSuccessorsForWhatAllHaveReleased) {
  ASSERT_EQ(hold(0, 1), absl::OkStatus());
  save(1);
  ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  enact([&](ledger::Roster& roster) {
    roster.members[ranked[1]].leaving = true;
    roster.members[ranked[2]].leaving = true;
    roster.former_members = {roster.members.front()};
    roster.former_members[0].end = {copy(0).tip};
    roster.members.erase(roster.members.begin());
  });
  EXPECT_TRUE(
      network.run_until([&] { return network.status(ranked[1]).detail.ends_with("it can be removed"); }));
}

TEST_F(Keepers, DoNotLeaveBeforeTheirSuccessorsHaveWhatTheirOwnConsumersHoldBack) {
  for (const std::size_t rank : {1, 2}) ASSERT_EQ(hold(rank, 1), absl::OkStatus());
  network.kill(ranked[kLast]);
  save(3);
  ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  enact([&](ledger::Roster& roster) {
    for (const std::size_t rank : {1, 2}) roster.members[ranked[rank]].leaving = true;
  });
  const auto may_leave = [&] { return network.status(0).streams[ranked[1]].handed_over; };
  EXPECT_FALSE(network.run_until(may_leave));
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until(may_leave));
}

TEST_F(Keepers, OfAFormerMembersStreamAreSucceededSoThatAWipedMemberCanBeginIt) {
  ASSERT_EQ(hold(0, 1), absl::OkStatus());
  save(1);
  ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  governed = ranked[4];
  for (const std::size_t rank : {0, 1, 2, 3}) {
    enact([&](ledger::Roster& roster) {
      const auto member = std::ranges::find(roster.members, member_at(ranked[rank]), &ledger::Member::id);
      roster.former_members.push_back(*member);
      roster.members.erase(member);
      std::ranges::sort(roster.former_members, {}, &ledger::Member::id);
    });
    network.kill(ranked[rank]);
    network.run(30s);
  }
  network.roster = network[ranked[4]].roster();
  network.wipe(ranked[kLast]);
  network.start(ranked[kLast]);
  EXPECT_TRUE(network.run_until_read_to_end({ranked[kLast]}, 0, saved));
}

// The last member's consumer holds back what only the keepers still have.
class AStandIn : public Keepers {
 protected:
  void SetUp() override {
    Keepers::SetUp();
    ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
    save(3, 500'000);
    ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3, kLast));
  }
  void starve(std::size_t rank) {
    network.passes = [member = ranked[rank]](std::size_t, std::size_t to, ByteView datagram) {
      return to != member || !carries_chunk(datagram);
    };
  }
};

TEST_F(AStandIn, MakesUpTheCopyOfAKeeperThatStaysAwayAndErasesItOnItsReturn) {
  network.kill(ranked[2]);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 3, 4, kLast));
  network.kill(0);
  EXPECT_THAT(holders_of(1), ElementsAre(1, 3, 4, 5, kLast));
  network.start(0);
  network.start(ranked[2]);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3, kLast));
}

TEST_F(AStandIn, IsNotStalledAndSeeksWhileItFetchesTheBacklog) {
  save(6);
  ASSERT_THAT(holders_of(9), ElementsAre(0, 1, 2, 3, kLast));
  enact([](ledger::Roster& roster) { roster.retention = 24h; });
  save(2);
  starve(4);
  network.kill(ranked[2]);
  network.run(60s);
  ASSERT_GT(copy(4).damaged_bytes, 0);
  EXPECT_THAT(network.status(ranked[4]).stalled_on, IsEmpty());
  EXPECT_FALSE(network[ranked[4]].is_catching_up(network.now));
  const auto found = network[ranked[4]].delivery().seek(member_at(0), ledger::WallTime::max());
  ASSERT_EQ(found.status(), absl::OkStatus());
  EXPECT_EQ(found->value().next, 12);
}

TEST_F(AStandIn, ThatTheLastKeepersLeaveUnfinishedHidesNoFloor) {
  enact([](ledger::Roster& roster) { roster.retention = 24h; });
  save(1);
  starve(4);
  network.kill(ranked[kLast]);
  network.wipe(ranked[2]);
  network.run(30s);
  ASSERT_GT(copy(4).damaged_bytes, 0);
  for (const std::size_t rank : {0, 1, 3}) network.wipe(ranked[rank]);
  for (const std::size_t rank : {0, 1, 2, 3}) network.start(ranked[rank]);
  network.run(40s);
  EXPECT_THAT(network.status(0).detail, testing::HasSubstr("`tallyrun roster floor m0`"));
  EXPECT_EQ(network[ranked[5]].checkpoint(member_at(0), /*at_end=*/false).value().tip.next_sequence, 4);
}

TEST_F(AStandIn, FetchesNothingForAKeeperThatOnlyRestarts) {
  network.kill(ranked[2]);
  network.run(10s);
  network.start(ranked[2]);
  network.run(30s);
  EXPECT_EQ(network.status(ranked[4]).counters.blocks_mended, 0);
}

TEST_F(AStandIn, ThatHasNoRoomForItAllLeavesThatToTheNextAndGoesOnSaving) {
  store::MemoryFileSystem& disk = network.node(ranked[4]).disk;
  disk.set_capacity(disk.used_bytes() + 1'200'000);
  suspend(2);
  network.kill(ranked[2]);
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 3, 5, kLast));
  EXPECT_EQ(copy(4).damaged_bytes, 0);
  EXPECT_EQ(network.save(ranked[4], 1, std::string(300'000, 'a')).sequence, 1);
}

// The last keeper and the next in rank, who change places if the first is suspended. The last member gets no
// batch, though it is in touch.
class KeepersAnswer : public Keepers {
 protected:
  void SetUp() override {
    Keepers::SetUp();
    for (const std::size_t rank : {3, 4}) ASSERT_EQ(hold(rank, 1), absl::OkStatus());
    network.passes = [this](std::size_t, std::size_t to, ByteView datagram) {
      return to != ranked[kLast] || !carries_chunk(datagram);
    };
    save(1);
    ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3, 4));
  }
  // From now on the two hear each other's answers only when the test says so, and nobody can fetch.
  void delay_answers() {
    network.passes = [this](std::size_t from, std::size_t to, ByteView datagram) {
      const bool is_late = std::minmax(from, to) == std::minmax(ranked[3], ranked[4]) &&
                           std::ranges::any_of(messages_in(datagram), [](const custody::Message& it) {
                             return std::holds_alternative<custody::Keeping>(it);
                           });
      if (is_late) first_answers.try_emplace({from, to}, datagram.begin(), datagram.end());
      return !is_late && !carries_chunk(datagram);
    };
  }
  void deliver_answers() {
    for (const auto& [way, datagram] : first_answers)
      network[way.second].on_datagram({member_at(way.first), datagram, network.now}, network.now);
  }

  std::map<std::pair<std::size_t, std::size_t>, Bytes> first_answers;
};

TEST_F(KeepersAnswer, ThatIsDelayedAcrossAChangeOfRosterCostsNoCopy) {
  delay_answers();
  ASSERT_EQ(hold(3, 2), absl::OkStatus());
  ASSERT_TRUE(network.run_until([&] { return first_answers.contains({ranked[4], ranked[3]}); }));
  ASSERT_EQ(hold(4, 2), absl::OkStatus());
  network.run(10s);
  deliver_answers();
  ASSERT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
  suspend(3);
  network.run(10s);
  deliver_answers();
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3));
}

TEST_F(KeepersAnswer, UnderARivalRosterCostsNoCopy) {
  ledger::Roster next = *network.roster;
  network.enact(next);
  delay_answers();
  for (const std::size_t rank : {0, 1, 2, 3, 4}) {
    ledger::Roster rival = next;
    rival.members[ranked[rank == 4 ? 4 : 3]].suspended = true;
    ++rival.version;  // as a last resort
    rival.commit.reset();
    rival.signatures.clear();
    rival.sign(test_key(0, kGovernorKey));
    ASSERT_EQ(network[ranked[rank]].set_roster(std::make_shared<const ledger::Roster>(rival), network.now),
              absl::OkStatus());
  }
  for (const std::size_t rank : {3, 4}) ASSERT_EQ(hold(rank, 2), absl::OkStatus());
  network.run(10s);
  deliver_answers();
  EXPECT_THAT(holders_of(1), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Keepers, LeaveTheOthersACheckpointToGoOnFrom) {
  network.kill(ranked[kLast]);
  save(3);
  ASSERT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
  network.node(ranked[5]).spoil_record("states");
  restart(5);
  save(1);
  EXPECT_TRUE(network.run_until_read({ranked[5]}, 0, {"d"}, {4}));
}

// The other voters have trimmed those blocks, and cannot say that they had them in time.
TEST_F(Keepers, VouchForAProducerThatWasRevokedDuringAnAbsence) {
  enact([&](ledger::Roster& roster) {
    for (const std::size_t rank : {1, 2, 3}) roster.members[ranked[rank]].voter = false;
    roster.members[0].producers.push_back({ledger::ProducerId{1}, "next", test_key(99).public_key(), 2});
  });
  network.run(10s);
  network.kill(ranked[kLast]);
  save(3);
  enact([](ledger::Roster& roster) { roster.members[0].producers[0].revoked_in = roster.version + 1; });
  const ledger::Batch batch{
      .producer = ledger::ProducerId{1}, .producer_sequence = 1, .payload = Slice::adopt(std::string{"d"})};
  network.offer(0, sign_batch(network.roster->network, member_at(0), batch, test_key(99)).batch, 20s);
  ASSERT_THAT(holders_of(4), ElementsAre(0, 1, 2, 3));
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.start(ranked[kLast]);
  network.run(30s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({ranked[kLast]}, 0, {"a", "b", "c", "d"}));
}

class SmallDisk : public Keepers, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(AtRank, SmallDisk, testing::Values(1, 7));

TEST_P(SmallDisk, GetsThroughABacklogOfSeveralDiskfuls) {
  store::MemoryFileSystem& disk = network.node(ranked[GetParam()]).disk;
  network.run(3s);
  disk.set_capacity(disk.used_bytes() + 2'400'000);
  network.kill(ranked[GetParam()]);
  for (std::uint64_t number = 1; number <= 50; ++number) network.save(0, number, std::string(100'000, 'a'));
  ASSERT_THAT(holders_of(50), testing::SizeIs(4));
  network.start(ranked[GetParam()]);
  for (int round = 0; round < 12 && copy(GetParam()).next_sequence <= 50; ++round) network.run(10s);
  EXPECT_EQ(copy(GetParam()).next_sequence, 51);
  EXPECT_EQ(network.status(ranked[GetParam()]).counters.jumps, 0);
}

TEST_F(Keepers, AskNobodyAboutAStreamThatStandsStill) {
  network.kill(ranked[kLast]);
  save(3);
  network.run(30s);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram))
      EXPECT_FALSE(std::holds_alternative<custody::KeepingQuery>(message));
    return true;
  };
  network.run(10s);
}

// Among thirteen voters, a certificate takes more signatures than there are keepers.
class AKeptBatch : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 13;

  void SetUp() override {
    network.set_retention(2s);
    network.start_all();
    ASSERT_EQ(network.commit(0, "ledger", {}), absl::OkStatus());
    old = network.save(0, 1, "a");
    network.save(0, 2, std::string(500'000, 'b'));
  }
  void trim_and_restart(const std::optional<std::string>& lost_record = {}) {
    network.run(30s);
    for (std::size_t member = 1; member < kMembers; ++member) {
      network.kill(member);
      if (lost_record) network.node(member).spoil_record(*lost_record);
      network.start(member);
      ASSERT_TRUE(network.run_until_serving(member));
    }
  }
  void kill_last_rank() {
    network.kill(index_of(rank_keepers(*network.roster, member_at(0), kMembers).back()));
  }
  std::optional<absl::StatusCode> certify(const ledger::Receipt& receipt) {
    std::optional<absl::StatusCode> code;
    network[0].certify(
        receipt, network.now + 20s,
        [&](const auto& result) {
          code =
              (result.ok() ? network[0].inventory()->prove(**result, member_at(0), receipt.sequence).status()
                           : result.status())
                  .code();
        },
        network.now);
    EXPECT_TRUE(network.run_until([&] { return code.has_value(); }));
    return code;
  }

  TestNetwork network{kMembers};
  ledger::Receipt old;
};

TEST_F(AKeptBatch, ThatTooFewVotersRememberIsCertifiedByALaterTip) {
  trim_and_restart();
  EXPECT_EQ(certify(old), absl::StatusCode::kOk);
  kill_last_rank();
  EXPECT_EQ(certify(old), absl::StatusCode::kOk);
  EXPECT_EQ(certify(network.save(0, 3, "c")), absl::StatusCode::kOk);
}

TEST_F(AKeptBatch, WhoseLaterTipIsForgottenTooIsRefusedItsCertificateAtOnce) {
  network.save(0, 3, "c");
  trim_and_restart("milestones");
  EXPECT_EQ(certify(old), absl::StatusCode::kOutOfRange);
  kill_last_rank();
  EXPECT_EQ(certify(old), absl::StatusCode::kUnavailable);
  EXPECT_EQ(certify(network.save(0, 4, "d")), absl::StatusCode::kOk);
}

using KnownIssueOfALongLog = Keepers;

TEST_F(KnownIssueOfALongLog, KeepsAWipedNodeFromSavingUntilItHasFetchedAllOfIt) {
  network.kill(ranked[kLast]);
  save(10, 100'000);
  ASSERT_THAT(holders_of(10), ElementsAre(0, 1, 2, 3));
  network.wipe(0);
  network.trickle(25'000);
  network.start(0);
  network.run(30s);
  EXPECTED_TO_FAIL(EXPECT_EQ(network.state(0), custody::State::kServing));
  EXPECT_TRUE(network.run_until_serving(0));
}

using KnownIssueOfFarKeepers = Keepers;

TEST_F(KnownIssueOfFarKeepers, SupplyNoMemberThatIsThreeHopsAway) {
  network.isolate({ranked[kLast]});
  save(3);
  ASSERT_THAT(holders_of(3), ElementsAre(0, 1, 2, 3));
  network.heal();
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    const auto rank_of = [&](std::size_t it) { return std::ranges::find(ranked, it) - ranked.begin(); };
    return std::max(rank_of(from), rank_of(to)) <= 5 || std::abs(rank_of(from) - rank_of(to)) == 1;
  };
  const bool has_read = network.run_until_read({ranked[kLast]}, 0, saved);
  EXPECTED_TO_FAIL(EXPECT_TRUE(has_read));
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({ranked[kLast]}, 0, saved));
}

using Suspension = Keepers;

TEST_F(Suspension, FreesTheKeepersAndTellsTheMembersConsumerWhatItHasMissed) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  network.save(ranked[kLast], 1, "own");
  save(1);
  network.kill(ranked[kLast]);
  save(2);
  suspend(kLast);
  EXPECT_THAT(holders_of(3), IsEmpty());

  // It never runs under the roster that suspends it, and a keeper is away when it returns.
  suspend(kLast, false);
  save(1);
  EXPECT_THAT(holders_of(4), ElementsAre(0, 1, 2, 3));
  network.kill(ranked[1]);
  network.start(ranked[kLast]);
  EXPECT_TRUE(network.run_until_read({ranked[kLast]}, 0, {"a"}));
  network.run(30s);
  EXPECT_THAT(network.read_all(ranked[kLast]).runs, testing::SizeIs(2))
      << "its consumer has yet to read them";
  hold(kLast, 2).IgnoreError();
  EXPECT_TRUE(network.run_until_read({ranked[kLast]}, 0, {"d"}, {4}));
  EXPECT_TRUE(network.run_until_trimmed(ranked[kLast], 0, 4));
  EXPECT_TRUE(absl::IsOutOfRange(network.read(ranked[kLast], 0, {2}).status()));
  EXPECT_EQ(network.save(ranked[kLast], 2, "own").sequence, 2);
}

TEST_F(Suspension, HasTheMemberSayThatABatchIsTrimmedAsSoonAsItsStatusDoes) {
  network.kill(ranked[kLast]);
  save(3);
  suspend(kLast);
  ASSERT_THAT(holders_of(3), IsEmpty());
  suspend(kLast, false);
  network.start(ranked[kLast]);
  ASSERT_TRUE(network.run_until_trimmed(ranked[kLast], 0, 4));
  const absl::Status fetched = network[ranked[kLast]].delivery().fetch_committed(member_at(0), 1).status();
  EXPECT_TRUE(absl::IsOutOfRange(fetched)) << fetched;
}

TEST_F(Suspension, LetsABatchBeDeliveredToAllOthers) {
  network.kill(ranked[kLast]);
  std::optional<absl::Status> answer;
  const ledger::Receipt receipt = network.save(0, 1, "a");
  network[0].await(
      receipt, custody::Level::kDeliveredToAll, network.now + 60s,
      [&](absl::Status status) { answer = std::move(status); }, network.now);
  network.run(10s);
  EXPECT_EQ(answer, std::nullopt);
  suspend(kLast);
  network.run(5s);
  EXPECT_EQ(answer, absl::OkStatus());
}

TEST_F(Suspension, TakesNothingFromTheConsumerOfAMemberThatRuns) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  suspend(kLast);
  save(3);
  EXPECT_THAT(holders_of(1), ElementsAre(kLast));
  EXPECT_EQ(network.read(ranked[kLast], 0).value(), saved);
}

}  // namespace
}  // namespace tallyrun::engine
