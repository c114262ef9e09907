#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_lists.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;

class Trimming : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(10s);
    network.start_all();
  }

  void commit(std::size_t node, ledger::Sequence next) {
    std::optional<absl::Status> result;
    const ledger::Cursor cursor{{{member_at(0), {next}}}};
    network[node].commit(
        "ledger", cursor, [&](absl::Status status) { result = status; }, network.now);
    ASSERT_TRUE(network.run_until([&] { return result == absl::OkStatus(); }));
  }
  absl::StatusOr<ledger::Cursor> resume(std::size_t node) {
    return network.resume(node, "ledger", {.origins = {member_at(0)}});
  }
  ledger::Sequence oldest(std::size_t node) { return network.status(node).streams[0].first_sequence; }

  TestNetwork network{3};
};

TEST_F(Trimming, WaitsForTheRetentionAndThenAnOldCursorFails) {
  network.save(0, 1, "a");
  network.run(9s);
  EXPECT_EQ(oldest(0), 1);
  for (std::size_t node = 0; node < 3; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 2));
  EXPECT_TRUE(absl::IsOutOfRange(network.read(1, 0).status()));
  EXPECT_TRUE(absl::IsOutOfRange(network[1].delivery().fetch(member_at(0), 1).status()));
  EXPECT_TRUE(absl::IsNotFound(network[1].delivery().fetch(member_at(0), 2).status()));
}

TEST(TheFloor, ReachesTheCommitPointWhileMostVotersHoldMore) {
  TestNetwork network{5};
  network.set_retention(10s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({3, 4}, 0, {"a"}));
  network.passes = [](std::size_t, std::size_t to, ByteView it) { return to < 3 || !carries_chunk(it); };
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 2));
}

TEST_F(Trimming, GoesOnAlthoughTheOriginNeverRunsForAWholeRetention) {
  network.save(0, 1, "a");
  for (int restarts = 0; restarts < 4; ++restarts) {
    network.run(6s);
    network.kill(0);
    network.start(0);
  }
  EXPECT_EQ(oldest(0), 2);
}

TEST_F(Trimming, WaitsForAnAbsentMemberAndNamesIt) {
  network.kill(2);
  network.save(0, 1, "a");
  network.run(40s);
  EXPECT_EQ(oldest(0), 1);
  EXPECT_THAT(network.status(0).pinned_by, ElementsAre(member_at(2)));
  network.start(2);
  EXPECT_TRUE(network.run_until_read({2}, 0, {"a"}));
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 2));
}

TEST_F(Trimming, WaitsForANamedConsumerEvenWhenItsNodeIsWiped) {
  commit(2, 1);
  network.save(0, 1, "a");
  network.wipe(2);
  network.start(2);
  network.run(40s);
  EXPECT_EQ(*network.read(2, 0), Payloads{"a"});
  EXPECT_EQ(oldest(0), 1);
  EXPECT_EQ(network[2].consumers().at(0).name, "ledger");
  EXPECT_TRUE(absl::IsFailedPrecondition(resume(2).status()));
  commit(2, 2);
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 2));
}

TEST_F(Trimming, AnotherConsumerDoesNotReleaseTheHoldOfALostOne) {
  commit(2, 1);
  network.save(0, 1, "a");
  network.wipe(2);
  network.start(2);
  ASSERT_TRUE(network.run_until_serving(2));
  ASSERT_TRUE(
      network[2].enrol("dashboard", {{{member_at(0), {2}}}}, custody::Scope::kAllStreams, network.now).ok());
  network.run(40s);
  EXPECT_EQ(oldest(0), 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(resume(2).status()));
}

TEST_F(Trimming, WhatFollowsAJumpOutlivesAKillAndTheOriginsDisk) {
  network.save(0, 1, "a");
  for (std::size_t node = 0; node < 3; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 2));
  network.wipe(2);
  network.start(2);
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until([&] { return network[2].delivery().fetch(member_at(0), 2).ok(); }));

  network.kill(2);
  network.wipe(0);
  network.wipe(1);
  network.start(2);
  EXPECT_TRUE(network.run_until([&] { return network[2].delivery().fetch(member_at(0), 2).ok(); }));
}

TEST_F(Trimming, ARewoundConsumerIsNotResumedByName) {
  commit(2, 1);
  const auto image = network.node(2).disk.snapshot();
  network.save(0, 1, "a");
  commit(2, 2);
  network.rewind(2, *image);
  network.start(2);
  EXPECT_TRUE(absl::IsUnavailable(resume(2).status()));
  ASSERT_TRUE(network.run_until_serving(2));
  EXPECT_TRUE(absl::IsFailedPrecondition(resume(2).status()));
  commit(2, 2);
  EXPECT_EQ(resume(2)->of(member_at(0)).next, 2);
}

TEST_F(Trimming, AWipedMemberGetsTheCheckpointOfADeadOrigin) {
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"b"}, {2}));
  network.kill(0);
  network.wipe(2);
  network.start(2);
  EXPECT_TRUE(network.run_until_read({2}, 0, {"b"}, {2}));
}

TEST_F(Trimming, MembersThatAreAllWipedButTheOriginTakeItsCheckpoint) {
  network.save(0, 1, "a");
  for (std::size_t node = 0; node < 3; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 2));
  for (const std::size_t node : {1, 2}) network.wipe(node);
  for (const std::size_t node : {1, 2}) network.start(node);
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"b"}, {2}));
}

TEST_F(Trimming, ARewoundMemberJumpsButCarriesNoReaderOverTheGap) {
  network.save(0, 1, "a");
  network.run(3s);
  const auto image = network.node(2).disk.snapshot();
  const ledger::Position after_a{2, network[2].delivery().fetch(member_at(0), 1)->hash};
  network.save(0, 2, "b");
  for (std::size_t node = 0; node < 3; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 3));
  network.rewind(2, *image);
  network.start(2);
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({2}, 0, {"c"}, {3}));
  EXPECT_TRUE(absl::IsOutOfRange(network.read(2, 0, after_a).status()));
}

TEST_F(Trimming, ARewoundMemberJumpsWithoutWaitingForWhatAllHaveTrimmed) {
  network.save(0, 1, "a");
  network.run(3s);
  const auto image = network.node(2).disk.snapshot();
  network.save(0, 2, "b");
  for (std::size_t node = 0; node < 3; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 3));
  network.rewind(2, *image);
  network.start(2);
  network.run(4s);  // less than a lease
  EXPECT_EQ(oldest(2), 3);
}

TEST(WipedMember, KeepsWhatItHasFetchedForTheRestOfItsRetention) {
  TestNetwork network{3};
  network.set_retention(60s);
  network.start_all();
  network.save(0, 1, "a");
  const Instant ripe_at = network.now + 60s;
  network.run(50s);
  network.wipe(2);
  network.start(2);
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  network.run(ripe_at - network.now);
  EXPECT_EQ(network.status(2).streams[0].first_sequence, 1);
  network.run(12s);
  EXPECT_EQ(network.status(2).streams[0].first_sequence, 2);
}

// m2 runs for longer than a retention, in that many spells. Then it gets a batch, and is away for a
// retention.
bool keeps_a_batch_that_it_has_held_briefly(int spells) {
  constexpr Duration kRetention = 15s;
  TestNetwork network{3};
  network.set_retention(kRetention);
  network.start_all();
  network.node(2).log.clear();
  for (int spell = 0; spell < spells; ++spell) {
    network.run((kRetention + 3s) / spells);
    network.kill(2);
    network.start(2);
  }
  network.save(0, 1, "a");
  EXPECT_TRUE(network.run_until_read({2}, 0, {"a"}));
  network.run(2s);
  network.kill(2);
  network.run(kRetention);
  network.start(2);
  network.run(5s);
  EXPECT_EQ(network.status(0).streams[0].first_sequence, 2);
  EXPECT_THAT(network.node(2).log, testing::Not(testing::HasSubstr("the disk is empty, old or damaged")));
  return network.status(2).streams[0].first_sequence == 1;
}

TEST(Retention, IsNotShortenedByKills) {
  EXPECT_TRUE(keeps_a_batch_that_it_has_held_briefly(1));
  EXPECT_TRUE(keeps_a_batch_that_it_has_held_briefly(18));
}

TEST(Rewind, InANetworkOfTwoGetsPastWhatTheOriginHasTrimmedAndSaysSo) {
  TestNetwork network{2};
  network.set_retention(1ms);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  network.run(10s);
  const auto image = network.node(1).disk.snapshot();
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));
  network.rewind(1, *image);
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({1}, 0, {"c"}, {3}));
  EXPECT_THAT(network.node(1).log, testing::HasSubstr("before batch 2 cannot be verified"));
}

// The newcomer fetches what the old disk has. Neither may then take the other for an intact member.
TEST(NewMember, AndARewoundOneGetPastWhatTheOriginHasTrimmed) {
  TestNetwork network{2};
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].synced > 0; }));
  const auto image = network.node(1).disk.snapshot();
  network.save(0, 2, "b");
  for (std::size_t node = 0; node < 2; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 3));

  network.rewind(1, *image);
  network.kill(0);
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(2));
  network.roster = network.enact(next);
  network.add_node();
  for (const std::size_t node : {1, 2}) network.start(node);
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  network.start(0);
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"c"}, {3}));
}

TEST(FullDisk, OfAReplicaEndsInRefusalsAndNothingIsTrimmedEarly) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  for (const auto& [node, room] : {std::pair{0, 200'000}, std::pair{2, 0}})
    network.node(node).disk.set_capacity(network.node(node).disk.used_bytes() + room);
  Payloads saved;
  std::optional<custody::Reason> refusal;
  while (!refusal && saved.size() < 100) {
    refusal = network.refusal(0, network.batch(0, saved.size() + 1, std::string(10'000, 'a')));
    if (!refusal) saved.emplace_back(10'000, 'a');
    network.run(1s);
  }
  EXPECT_EQ(refusal, custody::Reason::kDiskFull);
  EXPECT_EQ(*network.read(1, 0), saved);

  network.node(2).disk.set_capacity(UINT64_MAX);
  EXPECT_TRUE(network.run_until_read({2}, 0, saved));
}

// The producer leaves gaps, which makes the checkpoint large, and a last batch keeps the segment alive.
TEST(FullDisk, IsTrimmedOnlyWithACheckpointThatTheOriginCanRecoverFrom) {
  TestNetwork network{2};
  network.set_retention(10s);
  network.settings.store.segment_bytes = 1 << 20;
  network.start_all();
  for (std::uint64_t count = 1; count <= 32; ++count) network.save(0, count << 58, "a");
  network.run(8s);
  network.save(0, 33ULL << 58, "b");
  network.run(2s);
  store::MemoryFileSystem& disk = network.node(1).disk;
  disk.set_capacity(disk.used_bytes());
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 33));
  network.isolate({1});
  network.run(1100ms);
  network.kill(1);
  disk.set_capacity(UINT64_MAX);
  network.wipe(0);
  network.heal();
  ASSERT_NO_FATAL_FAILURE(network.start_all());
  EXPECT_EQ(network.refusal(0, network.batch(0, 32ULL << 58, "a")), custody::Reason::kAlreadySaved);
}

// Once the origin was not told of it, and began its stream again. The replica then jumped to that checkpoint,
// and confirmed batches that it had never had.
TEST(FullDisk, ACheckpointThatItCouldNotStoreStillCountsInARecovery) {
  TestNetwork network{2};
  network.set_retention(1s);
  network.start_all();
  for (std::uint64_t number = 1; number <= 3; ++number) network.save(0, number, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 4));
  network.run(2s);
  network.wipe_replicas(1);
  network.start(1);
  store::MemoryFileSystem& disk = network.node(1).disk;
  disk.set_capacity(disk.used_bytes());
  network.run(10s);
  ASSERT_EQ(network.status(1).streams[0].next_sequence, 1);

  network.wipe(0);
  network.start(0);
  EXPECT_FALSE(network.run_until_serving(0)) << "m1 can store no promise";
  disk.set_capacity(UINT64_MAX);
  EXPECT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 4, "b").sequence, 4);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}, {4}));
}

TEST(FullDisk, ThatTakesNoFloorSaysSo) {
  TestNetwork network{2};
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 2));
  network.wipe_replicas(1);
  network.start(1);
  store::MemoryFileSystem& disk = network.node(1).disk;
  disk.set_capacity(disk.used_bytes());
  EXPECT_TRUE(network.run_until(
      [&] { return network.node(1).log.find("cannot store the floors") != std::string::npos; }));
}

// The origin has trimmed, and m2 has not yet when m1 loses its disk. Once m1 and m2 then waited for each
// other.
TEST_F(Trimming, AWipedNodeThatReachesNoHolderOfItsGapGoesOnFromTheCheckpoint) {
  network.passes = [](std::size_t from, std::size_t to, ByteView datagram) {
    return from + to != 3 && (to != 2 || !carries_fragment(datagram, custody::Subject::Kind::kFloors));
  };
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 2));
  network.wipe(1);
  network.start(1);
  ASSERT_EQ(network.status(2).streams[0].first_sequence, 1);
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}, {2}));
}

// A consumer that came after the floor keeps m2 from trimming, but nobody could mend those blocks any more.
TEST_F(Trimming, DamageBelowTheFloorIsGivenUpWhileTheOriginIsAway) {
  lose_fragments(network, custody::Subject::Kind::kFloors,
                 [](std::size_t, std::size_t to) { return to == 2; });
  for (std::uint64_t number = 1; number <= 4; ++number) network.save(0, number, std::string(5000, 'a'));
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 5));
  ASSERT_TRUE(network[2].enrol("late", {}, custody::Scope::kAllStreams, network.now).ok());
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 5));
  network.run(3s);
  ASSERT_LT(oldest(2), 5);
  for (const std::size_t node : {0, 2}) network.kill(node);
  for (const auto& [path, size] : network.node(2).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment") && size > 5000)
      network.node(2).disk.flip_bit(path, size / 2 * 8);
  }
  network.start(2);
  EXPECT_TRUE(network.run_until_trimmed(2, 0, 5));
  EXPECT_EQ(network.status(2).streams[0].damaged_bytes, 0);
}

TEST_F(Trimming, AnOriginThatLosesItsRecordOfFloorsGetsTheFloorBack) {
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].floor.height > 0; }));
  network.isolate({0});
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 2));
  network.run(2s);
  network.kill(0);
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (path.find("/record-floors.") != path.npos) network.node(0).disk.lose_file(path);
  }
  network.heal();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// An origin can find two blocks whose hashes begin alike.
TEST_F(Trimming, ACursorIsComparedByItsWholeHash) {
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  ledger::Position twin{2, network[1].delivery().fetch(member_at(0), 1)->hash};
  twin.hash.back() ^= 1;
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 0, twin).status()));
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 0, twin).status()));
}

TEST_F(Trimming, ACursorFromAnotherHistoryFailsOnceTheNodeHasCaughtUp) {
  const ledger::Position strange{.next = 2, .hash = {1}};
  EXPECT_EQ(*network.read(1, 0, strange), Payloads{});
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 0, strange).status()));
  EXPECT_TRUE(network.read(1, 0, {2, network[1].delivery().fetch(member_at(0), 1)->hash}).ok());
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(1, 0, strange).status()));
}

// The only waypoint that is left lies further on than m2 has room for.
TEST(AFullMember, GetsRoomByAFloorAtWhatAllHavePassed) {
  TestNetwork network{3};
  network.start_all();
  store::MemoryFileSystem& disk = network.node(2).disk;
  network.run(3s);
  disk.set_capacity(disk.used_bytes() + 2'000'000);
  for (std::uint64_t number = 1; number <= 30; ++number) network.save(0, number, std::string(100'000, 'a'));
  network.run(10s);
  ASSERT_TRUE(network.status(2).replicas_unwritable);
  ASSERT_GT(network.status(2).streams[0].next_sequence, 1);

  ledger::Roster next = *network.roster;
  next.retention = 1s;
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  EXPECT_TRUE(network.run_until([&] { return network.status(2).streams[0].next_sequence == 31; }));
}

// m2 has room for under a third of what m0 saves at once.
class ASmallDisk : public testing::Test {
 protected:
  static constexpr Duration kRetention = 60s;
  static constexpr std::uint64_t kBatches = 60;

  void SetUp() override {
    network.set_retention(kRetention);
    network.start_all();
    network.run(kRetention);  // or m2 would be new
    store::MemoryFileSystem& disk = network.node(2).disk;
    disk.set_capacity(disk.used_bytes() + 2'400'000);
    for (std::uint64_t number = 1; number <= kBatches; ++number)
      network.save(0, number, std::string(100'000, 'a'));
    network.run(kRetention - 5s);
    ASSERT_TRUE(network.status(2).replicas_unwritable);
    ASSERT_EQ(copy().first_sequence, 1);
  }
  custody::StreamStatus copy() { return network.status(2).streams[0]; }

  TestNetwork network{3};
};

TEST_F(ASmallDisk, KeepsEachBatchForAReaderWithoutANameThatComesTwiceInARetention) {
  ledger::Sequence next = 1;
  for (int visit = 0; visit < 12 && next <= kBatches; ++visit, network.run(kRetention / 2)) {
    const absl::StatusOr<Payloads> payloads = network.read(2, 0, {next});
    ASSERT_EQ(payloads.status(), absl::OkStatus());
    next += payloads->size();
  }
  EXPECT_EQ(next, kBatches + 1);
}

TEST_F(ASmallDisk, KeepsWhatComesForAWholeRetentionOnceItHasRoom) {
  network.node(2).disk.set_capacity(100'000'000);
  const ledger::Sequence kept_out = copy().next_sequence;
  network.run(kRetention - 5s);
  EXPECT_EQ(copy().next_sequence, kBatches + 1);
  EXPECT_LE(copy().first_sequence, kept_out);
}

using KnownIssueOfASmallDisk = ASmallDisk;

TEST_F(KnownIssueOfASmallDisk, WaitsForTheRetentionOnceAndNotForEachDiskful) {
  network.run(kRetention);
  EXPECTED_TO_FAIL(EXPECT_EQ(copy().next_sequence, kBatches + 1));

  // The remedy.
  network.node(2).disk.set_capacity(100'000'000);
  EXPECT_TRUE(network.run_until([&] { return copy().next_sequence == kBatches + 1; }));
}

// With large segments, what is trimmed of the smaller stream may never come free.
class TwoFullMembers : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(SegmentBytes, TwoFullMembers, testing::Values(4096, 300'000, 400'000, 500'000));

TEST_P(TwoFullMembers, CatchUpThoughEachHasFilledItsDiskWithAnotherStream) {
  constexpr std::uint64_t kBatches = 110;
  TestNetwork network{5};
  network.settings.store.segment_bytes = GetParam();
  network.set_retention(1s);
  network.start_all();
  network.run(3s);
  // m3 gets only the stream of m0, and m4 only that of m1.
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    for (Reader in{datagram}; to >= 3 && in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      const auto* chunk = std::get_if<multicast::Chunk>(&frame);
      if (chunk != nullptr && chunk->origin != member_at(to - 3)) return false;
    }
    return true;
  };
  for (const std::size_t member : {3, 4})
    network.node(member).disk.set_capacity(network.node(member).disk.used_bytes() + 2'000'000);
  for (std::uint64_t number = 1; number <= kBatches; ++number) {
    for (const std::size_t origin : {0, 1}) network.save(origin, number, std::string(20'000, 'a'));
  }
  ASSERT_TRUE(network.run_until(
      [&] { return network.status(3).replicas_unwritable && network.status(4).replicas_unwritable; }));

  network.passes = [](auto...) { return true; };
  const auto has_all = [&](std::size_t member) {
    const custody::Status status = network.status(member);
    return status.streams[0].next_sequence > kBatches && status.streams[1].next_sequence > kBatches;
  };
  for (const Instant end = network.now + 10min; network.now < end && !(has_all(3) && has_all(4));)
    network.run(1s);
  EXPECT_TRUE(has_all(3) && has_all(4));
}

// Each lacks the stream of which the other has one of only four copies.
TEST(KnownIssueOfFilledDisks, TwoMembersCatchUpThoughAnotherProgramHasTakenTheirReserves) {
  constexpr std::uint64_t kBatches = 20;
  TestNetwork network{5};
  network.set_retention(1s);
  network.start_all();
  network.run(3s);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to < 3 || as_text(datagram).find(std::string(100, to == 3 ? 'b' : 'a')) == std::string_view::npos;
  };
  for (std::uint64_t number = 1; number <= kBatches; ++number) {
    network.save(0, number, std::string(20'000, 'a'));
    network.save(1, number, std::string(20'000, 'b'));
  }
  network.run(5s);
  const auto leave_room = [&](std::uint64_t bytes) {
    for (const std::size_t member : {3, 4})
      network.node(member).disk.set_capacity(network.node(member).disk.used_bytes() + bytes);
  };
  const auto catch_up = [&] {
    return network.run_until_held(3, 1, kBatches + 1) && network.run_until_held(4, 0, kBatches + 1);
  };
  leave_room(0);
  network.passes = [](auto...) { return true; };
  const bool have_caught_up = catch_up();
  EXPECTED_TO_FAIL(EXPECT_TRUE(have_caught_up));

  leave_room(2'000'000);
  EXPECT_TRUE(catch_up());
}

TEST_F(Trimming, GoesAsFarAsAConsumerHasReadThoughNoWaypointLiesThere) {
  commit(2, 1);
  network.run(5s);
  for (std::uint64_t number = 1; number <= 6; ++number) network.save(0, number, "a");
  for (const ledger::Sequence next : {3, 4, 5}) {
    commit(2, next);
    EXPECT_TRUE(network.run_until_trimmed(0, 0, next)) << next;
  }
  network.run(30s);
  EXPECT_EQ(oldest(0), 5);
}

// Each gap in a producer's numbers makes every later checkpoint larger.
TEST(Waypoints, OfManyProducersWithGapsDoNotSwellTheMemoryAndAreStillProposed) {
  constexpr std::uint32_t kProducers = 12;
  TestNetwork network{3};
  ledger::Roster first = *network.roster;
  first.retention = 10s;
  for (std::uint32_t id = 1; id < kProducers; ++id) {
    first.members[0].producers.push_back({.id = ledger::ProducerId{id},
                                          .name = "p" + std::to_string(id),
                                          .key = test_key(100 + id, kProducerKey).public_key()});
  }
  network.found(first);
  network.start_all();
  network.kill(2);
  for (std::uint32_t id = 1; id < kProducers; ++id) {
    for (std::uint64_t number = 1; number <= ledger::SavedNumbers::kRunsMax; ++number) {
      const ledger::Batch batch{.producer = ledger::ProducerId{id},
                                .producer_sequence = number << 55,
                                .payload = Slice::adopt(std::string{"a"})};
      network.offer(0,
                    sign_batch(first.network, member_at(0), batch, test_key(100 + id, kProducerKey)).batch);
    }
    network.run(200ms);
  }
  ledger::Sequence last = 0;
  for (std::uint64_t number = 1; number <= 35; ++number) {
    last = network.save(0, number, "a").sequence;
    network.run(4s);
  }
  ASSERT_GT(network[0].checkpoint(member_at(0), true).value().producers.size(), 25'000);
  for (const auto& [path, size] : network.node(0).disk.files())
    EXPECT_TRUE(!path.starts_with("origin/record-custody") || size <= 512 << 10) << path << size;

  network.start(2);
  EXPECT_TRUE(network.run_until_trimmed(0, 0, last + 1));
}

}  // namespace
}  // namespace tallyrun::engine
