// Everybody keeps what some member or consumer still needs, and nothing else.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "custody/delivering/inventory.h"
#include "custody/keeping/records.h"
#include "engine/test_lists.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// About the stream of m0.
class Watermarks : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 8, kLast = kMembers - 1;

  void SetUp() override {
    network.set_retention(2s);
    network.start_all();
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
  void suspend(std::size_t member, bool suspended = true) {
    enact([&](ledger::Roster& roster) { roster.members[member].suspended = suspended; });
  }
  void restart(std::size_t member) {
    network.kill(member);
    network.start(member);
  }
  absl::Status hold(std::size_t member, ledger::Sequence next) {
    return network.commit(member, "ledger", {{{member_at(0), {next}}}});
  }
  custody::StreamStatus copy(std::size_t member) { return network.status(member).streams[0]; }
  // The running members that still have that batch after a while.
  Members holders_of(ledger::Sequence sequence) {
    network.run(30s);
    Members members;
    for (std::size_t member = 0; member < kMembers; ++member) {
      if (network.node(member).engine && network[member].delivery().fetch(member_at(0), sequence).ok())
        members.push_back(member);
    }
    return members;
  }
  void expect_to_catch_up(std::size_t member) {
    network.start(member);
    EXPECT_TRUE(network.run_until_read({member}, 0, saved));
  }

  TestNetwork network{kMembers};
  const Members everybody{0, 1, 2, 3, 4, 5, 6, kLast}, but_the_last{0, 1, 2, 3, 4, 5, 6};
  std::size_t governed = 0;  // the member that is given new rosters
  Payloads saved;
};

TEST_F(Watermarks, KeepWhatAnAbsentMemberLacksAndNameIt) {
  network.kill(kLast);
  save(10);
  EXPECT_EQ(holders_of(1), but_the_last);
  for (const std::size_t member : but_the_last)
    EXPECT_THAT(copy(member).pinned_by, ElementsAre(member_at(kLast)));
  expect_to_catch_up(kLast);
  EXPECT_THAT(holders_of(10), IsEmpty());
  EXPECT_THAT(copy(1).pinned_by, IsEmpty());
}

TEST_F(Watermarks, FreeTheDisksThoughTwoMembersTakeTurnsAway) {
  network.kill(6);
  save(3);
  network.run(15s);
  network.kill(kLast);
  network.run(10s);
  ASSERT_EQ(copy(0).first_sequence, 1);
  network.start(6);
  EXPECT_THAT(holders_of(3), IsEmpty());
}

TEST_F(Watermarks, OfAnAbsentMemberOutlastEveryVotersRestartAndLostDisk) {
  ASSERT_EQ(hold(1, 1), absl::OkStatus());
  save(3);
  network.run(15s);
  network.kill(kLast);
  for (const std::size_t member : but_the_last) network.stop(member);
  for (const std::size_t member : but_the_last) network.start(member);
  for (const std::size_t member : but_the_last) {
    network.run(15s);
    network.wipe(member);
    network.start(member);
  }
  ASSERT_EQ(holders_of(1), but_the_last);
  ASSERT_EQ(hold(1, 4), absl::OkStatus());
  EXPECT_THAT(holders_of(3), IsEmpty());
}

TEST_F(Watermarks, TrimTheStreamOfAnOriginThatIsSuspendedAndDown) {
  save(1);
  governed = 1;
  suspend(0);
  network.run(200ms);
  network.kill(0);
  EXPECT_THAT(holders_of(1), IsEmpty());
}

TEST_F(Watermarks, AreSignedOnlyOnceAQuorumHasStoredTheAnnouncement) {
  network.passes = [](std::size_t from, std::size_t to, ByteView datagram) {
    return from != 1 || to > 4 || !carries<quorum::Attest>(datagram);
  };
  save(1);
  EXPECT_EQ(holders_of(1), everybody);
  EXPECT_EQ(copy(1).watermark, 0);
  network.passes = [](auto...) { return true; };
  EXPECT_THAT(holders_of(1), IsEmpty());
}

TEST_F(Watermarks, ThatWereSignedOnALostDiskStillBoundItsHolds) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(3);
  ASSERT_EQ(hold(1, 1).code(), absl::StatusCode::kOutOfRange);
  ASSERT_EQ(hold(1, 4), absl::OkStatus());
  ASSERT_EQ(holders_of(1), everybody);
  save(2);
  network.wipe(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_committed({1}, 0, saved));
  EXPECT_EQ(hold(1, 3).code(), absl::StatusCode::kOutOfRange);
  EXPECT_EQ(hold(1, 4), absl::OkStatus());
}

TEST_F(Watermarks, ThatNoVoterReturnsAfterALostDiskBoundItsHoldsByAllThatThereIs) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(3);
  ASSERT_EQ(holders_of(1), everybody);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || !carries_fragment(datagram, custody::Subject::Kind::kWatermarks);
  };
  network.wipe(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_committed({1}, 0, saved));
  EXPECT_EQ(hold(1, 1).code(), absl::StatusCode::kUnavailable);
  network.run(20s);
  EXPECT_EQ(hold(1, 1).code(), absl::StatusCode::kOutOfRange);
  EXPECT_EQ(hold(1, 4), absl::OkStatus());
}

TEST_F(Watermarks, CeaseToNameAMemberWhoseConsumerHasGoneOn) {
  for (const std::size_t member : {std::size_t{1}, kLast}) ASSERT_TRUE(hold(member, 1).ok());
  save(1);
  network.run(30s);
  ASSERT_THAT(copy(2).pinned_by, ElementsAre(member_at(1), member_at(kLast)));
  ASSERT_TRUE(hold(kLast, 2).ok());
  network.run(30s);
  for (const std::size_t member : {1, 2}) EXPECT_THAT(copy(member).pinned_by, ElementsAre(member_at(1)));
}

TEST_F(Watermarks, NameNoOriginForTheEpochBlockOfItsRestart) {
  enact([](ledger::Roster& roster) { roster.retention = 10s; });
  network.run(1s);
  restart(0);
  network.run(30s);
  EXPECT_THAT(copy(1).pinned_by, IsEmpty());
  save(1);
  EXPECT_THAT(copy(1).pinned_by, IsEmpty());
}

TEST_F(Watermarks, FreeTheDiskOfOtherStreamsThatShareSegmentsWithOneThatIsHeld) {
  ASSERT_EQ(
      network[kLast].enrol("ledger", {{{member_at(0), {1}}}}, custody::Scope::kNamedStreams, network.now),
      absl::OkStatus());
  network.run(10s);
  const std::uint64_t before = network.status(1).replica_bytes;
  for (std::uint64_t number = 1; number <= 40; ++number) {
    network.save(2, number, std::string(3000, 'a'));
    save(1);
  }
  ASSERT_EQ(holders_of(1), everybody);
  EXPECT_LT(network.status(1).replica_bytes, before + 40 * 600);
}

TEST_F(Watermarks, LetANodeGoOnThatHasLostEveryCheckpointAndHasLittleRoom) {
  save(4, 500'000);
  ASSERT_THAT(holders_of(4), IsEmpty());
  TestNetwork::Node& node = network.node(kLast);
  network.stop(kLast);
  for (const char* record : {"floors", "states"}) node.spoil_record(record);
  node.disk.set_capacity(node.disk.used_bytes() + 1'000'000);
  save(1);
  network.run(20s);
  network.start(kLast);
  EXPECT_TRUE(network.run_until_read({kLast}, 0, {"e"}, {5}));
}

class AStoppedLedger : public Watermarks, public testing::WithParamInterface<std::size_t> {};

TEST_P(AStoppedLedger, GetsNoMemberNamedThatKeepsUp) {
  ASSERT_EQ(hold(GetParam(), 1), absl::OkStatus());
  save(20);
  ledger::Sequence number = 21;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    const bool lags_for_a_moment = to == 5 && number % 37 > 8;
    return !lags_for_a_moment || !carries_chunk(datagram);
  };
  for (; number < 500; ++number) {
    network.save(0, number, "a");
    network.run(130ms);
    for (const std::size_t member : {0, 1, 2, 3})
      ASSERT_THAT(copy(member).pinned_by, ElementsAre(member_at(GetParam())));
  }
}

INSTANTIATE_TEST_SUITE_P(At, AStoppedLedger, testing::Values(1, 7));

TEST_F(Watermarks, LetAllRecoverFromTheLastDisk) {
  save(2);
  ASSERT_THAT(holders_of(2), IsEmpty());
  enact([](ledger::Roster& roster) { roster.retention = 24h; });
  save(1);
  for (const std::size_t member : but_the_last) network.wipe(member);
  for (const std::size_t member : but_the_last) network.start(member);
  EXPECT_TRUE(network.run_until_read(everybody, 0, {"c"}, {3}));
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(Watermarks, ShowThatANodeIsBehindThoughEveryCopyIsLost) {
  save(2);
  ASSERT_THAT(holders_of(2), IsEmpty());
  network.passes = [](std::size_t from, std::size_t, ByteView datagram) {
    return from != kLast || std::ranges::none_of(messages_in(datagram), [](const custody::Message& message) {
             const auto* fragment = std::get_if<custody::Fragment>(&message);
             return fragment &&
                    fragment->subject == custody::Subject{custody::Subject::Kind::kCheckpoint, member_at(0)};
           });
  };
  for (const std::size_t member : but_the_last) network.wipe(member);
  for (const std::size_t member : but_the_last) network.start(member);
  ASSERT_TRUE(network.run_until_serving(1));
  network.run(30s);
  network.wipe(kLast);
  network.start(kLast);
  network.run(45s);
  ASSERT_EQ(copy(1).next_sequence, 1);
  EXPECT_THAT(network.status(1).catching_up_on, ElementsAre(member_at(0)));
}

// Of so many steps of load.
class TheLastDisk : public Watermarks, public testing::WithParamInterface<std::uint64_t> {};

// The voters sign at different moments, so hardly two of their floors are the same.
TEST_P(TheLastDisk, LetsAllRecoverThoughTheFloorsWereMoving) {
  for (const std::size_t member : everybody) {
    restart(member);
    network.run(130ms);
  }
  for (const std::size_t member : everybody) ASSERT_TRUE(network.run_until_serving(member));
  for (std::uint64_t number = 1; number <= GetParam(); ++number) {
    for (const std::size_t origin : everybody) network.save(origin, number, "a");
    network.run(50ms);
  }
  network.run(200ms);
  ASSERT_GT(copy(kLast).first_sequence, 1);
  for (const std::size_t member : but_the_last) network.wipe(member);
  network.run(5s);
  for (const std::size_t member : but_the_last) network.start(member);
  for (const std::size_t origin : everybody) {
    ASSERT_TRUE(network.run_until_serving(origin)) << origin;
    network.save(origin, GetParam() + 1, "b");
  }
  const auto has_all = [&](std::size_t member) {
    return std::ranges::all_of(network.status(member).streams,
                               [](const auto& it) { return it.next_committed == GetParam() + 2; });
  };
  EXPECT_TRUE(network.run_until([&] { return std::ranges::all_of(everybody, has_all); }));
}

INSTANTIATE_TEST_SUITE_P(After, TheLastDisk, testing::Values(163, 175, 184));

TEST_F(Watermarks, KeepAFormerMembersStreamForTheGovernorsAndThenForAConsumer) {
  save(1);
  governed = kLast;
  enact([](ledger::Roster& roster) {
    roster.longest_lag = 1s;
    roster.former_members = {roster.members.front()};
    roster.members.erase(roster.members.begin());
  });
  network.kill(0);
  network.run(10s);
  network.roster = network[governed].roster();
  network.wipe(5);
  network.start(5);
  EXPECT_THAT(holders_of(1), ElementsAre(1, 2, 3, 4, 5, 6, kLast));
  EXPECT_THAT(copy(1).pinned_by, IsEmpty());
  ASSERT_EQ(hold(1, 1), absl::OkStatus());
  enact([&](ledger::Roster& roster) {
    roster.longest_lag = {};
    roster.former_members[0].end = {.tip = copy(1).tip, .trimmed = true};
  });
  EXPECT_THAT(holders_of(1), ElementsAre(1, 2, 3, 4, 5, 6, kLast));
  ASSERT_EQ(hold(1, 2), absl::OkStatus());
  EXPECT_THAT(holders_of(1), IsEmpty());
}

TEST_F(Watermarks, KeepForASlowConsumerWhoseNodeThenLosesItsDisk) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(3);
  EXPECT_EQ(holders_of(1), everybody);
  network.wipe(kLast);
  expect_to_catch_up(kLast);
  EXPECT_EQ(hold(kLast, 1), absl::OkStatus());
  EXPECT_EQ(holders_of(1), everybody);
}

TEST_F(Watermarks, KeepForAStarvedMemberWhileEachOtherInTurnLosesItsDisk) {
  save(2);
  ASSERT_THAT(holders_of(2), IsEmpty());
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return to != kLast || !carries_chunk(datagram);
  };
  save(2);
  for (const std::size_t member : but_the_last) {
    ASSERT_EQ(holders_of(3), but_the_last);
    network.wipe(member);
    network.start(member);
  }
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({kLast}, 0, {"c", "d"}, {3}));
}

TEST_F(Watermarks, LetAMemberLeaveWhileTwoOthersAreAway) {
  for (const std::size_t member : {1, 2}) network.kill(member);
  save(3);
  enact([&](ledger::Roster& roster) { roster.members[3].leaving = true; });
  EXPECT_TRUE(network.run_until([&] { return network.status(0).streams[3].handed_over; }));
}

TEST_F(Watermarks, GoOnFromAnyBlockAfterAStartThatHasNotedNoCheckpoint) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  for (std::uint64_t number = 1; number <= 300; ++number) network.save(0, number, "a");
  for (const std::size_t member : everybody) network.stop(member);
  network.start_all();
  ASSERT_EQ(hold(kLast, 202), absl::OkStatus());
  for (const std::size_t member : everybody) EXPECT_TRUE(network.run_until_trimmed(member, 0, 202));
}

// An earlier release left such blocks to four keepers.
TEST_F(Watermarks, HaveACopyFetchAgainWhatItLacksAboveItsFloor) {
  network.kill(kLast);
  save(3);
  const ledger::Checkpoint base = network[1].checkpoint(member_at(0), /*at_end=*/true).value();
  network.stop(1);
  store::Settings settings = network.settings.store;
  settings.owner = {network.roster->network, member_at(1)};
  {
    const auto archive = store::Archive::open(network.node(1).disk, settings).value();
    const custody::FloorsRecord record{.bases = {{member_at(0), base}}};
    ASSERT_TRUE(archive->put(record.kName, encode_record(record), store::Store::kReplicas).ok());
    archive->trim(member_at(0), base.tip);
    ASSERT_TRUE(archive->sync(store::Store::kReplicas).ok());
  }
  network.start(1);
  EXPECT_EQ(holders_of(1), but_the_last);
  EXPECT_EQ(copy(1).own_floor, 0);
}

TEST_F(Watermarks, KeepTheBatchesOfAProducerThatWasRevokedDuringAnAbsence) {
  enact([&](ledger::Roster& roster) {
    for (const std::size_t member : {1, 2, 3}) roster.members[member].voter = false;
    roster.members[0].producers.push_back({ledger::ProducerId{1}, "next", test_key(99).public_key(), 2});
  });
  network.run(10s);
  network.kill(kLast);
  save(3);
  enact([](ledger::Roster& roster) { roster.members[0].producers[0].revoked_in = roster.version + 1; });
  const ledger::Batch batch{
      .producer = ledger::ProducerId{1}, .producer_sequence = 1, .payload = Slice::adopt(std::string{"d"})};
  network.offer(0, sign_batch(network.roster->network, member_at(0), batch, test_key(99)).batch, 20s);
  ASSERT_EQ(holders_of(4), but_the_last);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.start(kLast);
  network.run(30s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({kLast}, 0, {"a", "b", "c", "d"}));
}

TEST_F(Watermarks, GetASmallDiskThroughABacklogOfSeveralDiskfuls) {
  store::MemoryFileSystem& disk = network.node(kLast).disk;
  network.run(3s);
  disk.set_capacity(disk.used_bytes() + 2'400'000);
  network.kill(kLast);
  for (std::uint64_t number = 1; number <= 50; ++number) network.save(0, number, std::string(100'000, 'a'));
  ASSERT_EQ(holders_of(50), but_the_last);
  network.start(kLast);
  for (int round = 0; round < 12 && copy(kLast).next_sequence <= 50; ++round) network.run(10s);
  EXPECT_EQ(copy(kLast).next_sequence, 51);
  EXPECT_EQ(network.status(kLast).counters.jumps, 0);
}

TEST_F(Watermarks, CostNoMessageWhileAllStandsStill) {
  save(3);
  network.run(30s);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) {
    EXPECT_FALSE((carries<custody::KeepingQuery, custody::FragmentRequest, quorum::Attest>(datagram)));
    return true;
  };
  network.run(10s);
}

TEST_F(Watermarks, LeaveABatchCertifiableForAsLongAsAConsumerNeedsIt) {
  ASSERT_EQ(hold(0, 1), absl::OkStatus());
  const ledger::Receipt receipt = network.save(0, 1, "a");
  network.save(0, 2, std::string(500'000, 'b'));
  network.run(30s);
  for (const std::size_t member : {1, 2, 3, 4, 5, 6}) restart(member);
  std::optional<absl::Status> answer;
  network[0].certify(
      receipt, network.now + 20s,
      [&](const auto& it) {
        answer = it.ok() ? network[0].inventory()->prove(**it, member_at(0), 1).status() : it.status();
      },
      network.now);
  ASSERT_TRUE(network.run_until([&] { return answer.has_value(); }));
  EXPECT_EQ(answer, absl::OkStatus());
}

TEST_F(Watermarks, ThatNobodyReturnsCostNoHoldOnWhatIsSavedAfterTheCatchingUp) {
  save(3);
  network.run(20s);
  network.wipe(kLast);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != kLast || std::ranges::none_of(messages_in(datagram), [](const custody::Message& message) {
             const auto* fragment = std::get_if<custody::Fragment>(&message);
             return fragment != nullptr && fragment->subject.origin == member_at(kLast) &&
                    fragment->subject.kind == custody::Subject::Kind::kWatermarks;
           });
  };
  network.start(kLast);
  ASSERT_TRUE(network.run_until_serving(kLast));
  network.run(4s);
  ASSERT_TRUE(absl::IsUnavailable(hold(kLast, 4)));
  save(1);
  network.run(20s);
  EXPECT_EQ(hold(kLast, 4), absl::OkStatus());
}

TEST_F(Watermarks, KeepABacklogAtTheOnlyNeighbourOfAMemberThatIsThreeHopsAway) {
  network.isolate({kLast});
  save(3);
  ASSERT_EQ(holders_of(3), but_the_last);
  network.heal();
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    return std::max(from, to) <= 5 || from + 1 == to || to + 1 == from;
  };
  EXPECT_TRUE(network.run_until_read({kLast}, 0, saved));
}

class LongestLag : public Watermarks {
 protected:
  absl::StatusCode await_all(std::size_t origin = 0) {
    std::optional<absl::Status> answer;
    network[origin].await(
        network.save(origin, ++last_number, "a"), custody::Level::kDeliveredToAll, network.now + 3s,
        [&](absl::Status status) { answer = std::move(status); }, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer.value().code();
  }
  void restart_and_serve(std::size_t member) {
    restart(member);
    ASSERT_TRUE(network.run_until_serving(member));
  }

  std::uint64_t last_number = 0;
};

TEST_F(LongestLag, InTimeFreesTheDisksAndTheLaggardIsToldOfItsGap) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 50s; });
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  network.kill(kLast);
  save(3);
  EXPECT_EQ(holders_of(1), but_the_last);
  EXPECT_THAT(holders_of(3), IsEmpty());
  save(1);
  network.start(kLast);
  EXPECT_TRUE(network.run_until_read({kLast}, 0, {"d"}, {4}));
  EXPECT_TRUE(absl::IsOutOfRange(network.read(kLast, 0).status()));
  EXPECT_EQ(holders_of(4), everybody) << "it is awaited again";
}

TEST_F(LongestLag, InBytesDropsOnlyTheOldest) {
  enact([](ledger::Roster& roster) { roster.longest_lag_bytes = 500'000; });
  network.kill(kLast);
  save(4, 100'000);
  EXPECT_EQ(holders_of(1), but_the_last);
  save(6, 100'000);
  EXPECT_THAT(holders_of(4), IsEmpty());
  EXPECT_EQ(holders_of(6), but_the_last);
}

TEST_F(LongestLag, FreesTheNodeOfAStoppedConsumerTooButNoSooner) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 50s; });
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(3);
  EXPECT_EQ(holders_of(1), everybody);
  network.run(10s);
  EXPECT_THAT(holders_of(3), IsEmpty());
  EXPECT_TRUE(absl::IsOutOfRange(network.read(kLast, 0).status()));
  EXPECT_TRUE(copy(kLast).lagging);
  EXPECT_FALSE(copy(1).lagging);
}

TEST_F(LongestLag, InBytesFreesThatNodeOfOnlyTheOldest) {
  enact([](ledger::Roster& roster) { roster.longest_lag_bytes = 500'000; });
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(4, 100'000);
  EXPECT_EQ(holders_of(1), everybody);
  save(6, 100'000);
  EXPECT_THAT(holders_of(4), IsEmpty());
  EXPECT_EQ(holders_of(6), everybody);
}

TEST_F(LongestLag, TakesNothingFromASuspendedMembersConsumerThatIsWithinIt) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  enact([](ledger::Roster& roster) {
    roster.longest_lag = 1h;
    roster.longest_lag_bytes = 500'000;
    roster.members[kLast].suspended = true;
  });
  save(3);
  EXPECT_THAT(holders_of(1), ElementsAre(kLast));
}

TEST_F(LongestLag, InBytesLeavesOutWhatRestartedVotersKeepOnlyForThemselves) {
  const Members keepers{4, 5, 6};
  network.settings.custody.exempt_consumers = {"ledger"};
  for (const std::size_t member : keepers) {
    restart(member);
    ASSERT_TRUE(network.run_until_serving(member));
    ASSERT_EQ(network.commit(member, "ledger", {{{member_at(1), {1}}}}), absl::OkStatus());
  }
  enact([&](ledger::Roster& roster) {
    roster.longest_lag_bytes = 500'000;
    for (const std::size_t member : keepers) roster.members[member].suspended = true;
  });
  for (std::uint64_t number = 1; number <= 20; ++number) network.save(1, number, std::string(100'000, 'a'));
  save(1);
  for (const std::size_t member : keepers) hold(member, 2).IgnoreError();  // it is late for m1's stream
  ASSERT_THAT(holders_of(1), IsEmpty());
  ASSERT_TRUE(network.run_until_trimmed(0, 1, 21));

  network.kill(kLast);
  network.save(1, 21, "b");
  save(10, 40'000);
  for (const std::size_t member : keepers) hold(member, 8).IgnoreError();
  enact([](ledger::Roster& roster) { roster.retention = 128s; });  // so that a round outlasts a start
  network.run(130s);
  ASSERT_EQ(holders_of(2), but_the_last);
  for (const std::size_t member : keepers) restart(member);
  EXPECT_EQ(holders_of(2), but_the_last);
}

TEST_F(LongestLag, KeepsTheWaitForAllForAMemberThatWasPassedOnlyWhileSuspended) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 72h; });
  network.run(3s);
  suspend(kLast);
  network.run(3s);
  network.kill(kLast);
  network.run(1s);
  ASSERT_EQ(await_all(), absl::StatusCode::kOk);
  ASSERT_THAT(holders_of(1), IsEmpty());
  suspend(kLast, false);
  for (int round = 0; round < 3; ++round) {
    network.run(5s);
    EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
    EXPECT_EQ(await_all(1), absl::StatusCode::kDeadlineExceeded);
  }
}

TEST_F(LongestLag, EndsTheWaitForAllAlsoAtARestartedOrigin) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 40s; });
  network.kill(kLast);
  network.run(1s);
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  network.run(10s);
  for (const std::size_t member : but_the_last) restart_and_serve(member);
  network.run(45s);
  EXPECT_EQ(await_all(), absl::StatusCode::kOk);
  for (const std::size_t member : but_the_last) restart_and_serve(member);
  EXPECT_EQ(await_all(), absl::StatusCode::kOk);
}

using KnownIssueOfAnIdleOrigin = LongestLag;

TEST_F(KnownIssueOfAnIdleOrigin, WaitsForAMemberThatIsPastTheLagOnlyInOtherStreams) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 20s; });
  network.kill(kLast);
  network.run(1s);
  ASSERT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  network.run(30s);
  ASSERT_EQ(await_all(), absl::StatusCode::kOk);
  EXPECTED_TO_FAIL(EXPECT_EQ(await_all(1), absl::StatusCode::kOk));
}

// Among three, one other voter makes a quorum with the origin.
TEST(AVoterThatWasCutOff, DoesNotEndTheWaitForAMemberThatItHasNotHeardSince) {
  for (const bool does_origin_restart : {false, true}) {
    TestNetwork network{3};
    ledger::Roster roster = *network.roster;
    roster.retention = 2s;
    roster.longest_lag = 72h;
    network.found(roster);
    network.start_all();
    network.run(3s);
    network.isolate({1});
    network.run(1s);
    network.save(0, 1, "a");
    network.run(15s);
    network.stop(2);
    if (does_origin_restart) network.stop(0), network.start(0);
    network.heal();
    ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
    ASSERT_TRUE(network.run_until_serving(0));
    network.run(10s);
    std::optional<absl::Status> answer;
    network[0].await(
        network.save(0, 2, "b"), custody::Level::kDeliveredToAll, network.now + 3s,
        [&](absl::Status status) { answer = std::move(status); }, network.now);
    ASSERT_TRUE(network.run_until([&] { return answer.has_value(); }));
    EXPECT_TRUE(absl::IsDeadlineExceeded(*answer)) << does_origin_restart;
  }
}

TEST_F(LongestLag, KeepsTheWaitForAllAtAnOriginThatMissedAMembersReturn) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 20s; });
  network.kill(kLast);
  network.run(1s);
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  network.run(30s);
  ASSERT_EQ(await_all(), absl::StatusCode::kOk);
  network.kill(0);
  network.start(kLast);
  ASSERT_TRUE(network.run_until_held(kLast, 0, 3));
  network.kill(kLast);
  restart_and_serve(0);
  network.run(7s);
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
}

TEST_F(LongestLag, KeepsTheWaitForAllThoughNewDisksBeginBelowTheFloor) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 72h; });
  ASSERT_EQ(await_all(), absl::StatusCode::kOk);
  ASSERT_THAT(holders_of(1), IsEmpty());
  network.kill(kLast);
  for (const std::size_t member : {1, 2, 3, 4, 5, 6}) {
    network.wipe(member);
    network.isolate({member});
    network.start(member);
    network.run(10s);
    network.heal();
    ASSERT_TRUE(network.run_until([&] { return !network[member].is_catching_up(network.now); }));
    network.run(10s);
  }
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
}

TEST_F(LongestLag, EndsTheWaitForAllOnceTheAbsentMemberIsPastIt) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 20s; });
  network.kill(kLast);
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  network.run(10s);
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  network.run(30s);
  EXPECT_EQ(await_all(), absl::StatusCode::kOk);

  network.start(kLast);
  ASSERT_TRUE(network.run_until_serving(kLast));
  network.run(2s);
  network.kill(kLast);
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded) << "it is awaited again";
}

class AnExemption : public Watermarks, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    network.settings.custody.exempt_consumers = {GetParam(), "archive"};
    Watermarks::SetUp();
  }
};
INSTANTIATE_TEST_SUITE_P(Written, AnExemption, testing::Values("ledger", "Ledger", "*"));

TEST_P(AnExemption, KeepsTheGovernorsLagFromTheConsumerAtItsOwnNode) {
  enact([](ledger::Roster& roster) { roster.longest_lag = 5s; });
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  save(3);
  EXPECT_THAT(holders_of(1), ElementsAre(kLast));
  EXPECT_TRUE(copy(kLast).lagging);
  EXPECT_FALSE(copy(1).lagging);
  EXPECT_THAT(network.node(kLast).log, testing::HasSubstr("consumers.exempt names archive, but"));
}

using Suspension = Watermarks;

TEST_F(Suspension, LetsTheMemberBeginAgainOnAStreamWhoseFloorNeverRests) {
  network.kill(kLast);
  suspend(kLast);
  std::uint64_t number = 0;
  const auto go_on = [&] {
    network.save(0, ++number, "a");
    network.run(30ms);
  };
  while (number < 300) go_on();
  ASSERT_GT(copy(1).first_sequence, 1);
  network.start(kLast);
  while (number < 600 && copy(kLast).next_committed < 300) go_on();
  EXPECT_GE(copy(kLast).next_committed, 300);
}

TEST_F(Suspension, FreesTheDisksAndTellsTheMembersConsumerWhatItHasMissed) {
  ASSERT_EQ(hold(kLast, 1), absl::OkStatus());
  network.save(kLast, 1, "own");
  save(1);
  network.kill(kLast);
  save(2);
  suspend(kLast);
  EXPECT_THAT(holders_of(3), IsEmpty());

  // It never runs under the roster that suspends it, and another is away when it returns.
  suspend(kLast, false);
  save(1);
  EXPECT_EQ(holders_of(4), but_the_last);
  network.kill(1);
  network.start(kLast);
  EXPECT_TRUE(network.run_until_read({kLast}, 0, {"a"}));
  network.run(30s);
  EXPECT_THAT(network.read_all(kLast).runs, testing::SizeIs(2)) << "its consumer has yet to read them";
  hold(kLast, 2).IgnoreError();
  EXPECT_TRUE(network.run_until_read({kLast}, 0, {"d"}, {4}));
  EXPECT_TRUE(network.run_until_trimmed(kLast, 0, 4));
  EXPECT_TRUE(absl::IsOutOfRange(network.read(kLast, 0, {2}).status()));
  EXPECT_EQ(network.save(kLast, 2, "own").sequence, 2);
}

TEST_F(Suspension, HasTheMemberSayThatABatchIsTrimmedAsSoonAsItsStatusDoes) {
  network.kill(kLast);
  save(3);
  suspend(kLast);
  ASSERT_THAT(holders_of(3), IsEmpty());
  suspend(kLast, false);
  network.start(kLast);
  ASSERT_TRUE(network.run_until_trimmed(kLast, 0, 4));
  const absl::Status fetched = network[kLast].delivery().fetch_committed(member_at(0), 1).status();
  EXPECT_TRUE(absl::IsOutOfRange(fetched)) << fetched;
}

TEST_F(Suspension, LetsABatchBeDeliveredToAllOthers) {
  network.kill(kLast);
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
  EXPECT_EQ(network.read(kLast, 0).value(), saved);
}

}  // namespace
}  // namespace tallyrun::engine
