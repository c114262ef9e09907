// What some member has not released stays on a few disks, and the others erase it.
#include "ledger/keepers.h"

#include <gmock/gmock.h>

#include "base/known_issue.h"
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
    ledger::Roster next = *network[0].roster();
    change(next);
    ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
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
  suspend(4, false);
  EXPECT_THAT(holders_of(3), ElementsAre(0, 2, 3, 5));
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
  network.passes = [](auto...) { return true; };
  EXPECT_THAT(holders_of(2), ElementsAre(0, 3, 4, 5));
  EXPECT_TRUE(may_leave());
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
