// Room comes free in time, whoever is away and whatever a stream holds.
#include <gmock/gmock.h>

#include <random>

#include "base/known_issue.h"
#include "custody/delivering/inventory.h"
#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::IsEmpty;

// Four voters of nine members. The others have been stopped and suspended.
class AbsentNonVoters : public testing::Test {
 protected:
  void SetUp() override {
    ledger::Roster roster = *network.roster;
    roster.retention = 2s;
    for (ledger::Member& member : std::span{roster.members}.subspan(4)) member.voter = false;
    network.found(roster);
    network.polls_only_when_due = true;
    network.start_all();
    network.save(0, 1, "first");
    ASSERT_TRUE(network.run_until_trimmed(2, 0, 2));
    for (ledger::Member& member : std::span{roster.members}.subspan(4)) {
      network.kill(index_of(member.id));
      member.suspended = true;
    }
    ASSERT_EQ(network[0].set_roster(network.roster = network.enact(roster), network.now), absl::OkStatus());
    network.run(20s);
  }

  TestNetwork network{9};
};

TEST_F(AbsentNonVoters, KeepNothingFromBeingTrimmed) {
  network.save(0, 2, "second");
  EXPECT_TRUE(network.run_until_trimmed(1, 0, 3));
}

TEST_F(AbsentNonVoters, KeepNoWipedVoterFromCatchingUp) {
  network.wipe(2);
  network.start(2);
  EXPECT_TRUE(network.run_until_held(2, 0, 2));
}

TEST_F(AbsentNonVoters, SlowNoOrigin) {
  const Instant began = network.now;
  for (std::uint64_t number = 2; number < 60; ++number) network.save(0, number, std::string(50'000, 'a'));
  EXPECT_LT(network.now - began, 3s);
}

// The stream of m0 gets ten batches a second.
class ABusyStream : public testing::Test {
 protected:
  void start(Duration retention) {
    roster.retention = retention;
    network.found(roster);
    network.polls_only_when_due = true;
    network.start_all();
  }
  void save_for(Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run(100ms)) {
      ++number;
      network.offer(0, network.batch(0, number, fmt::format("batch {:<500}", number)));
    }
  }
  custody::StreamStatus at(std::size_t node) { return network.status(node).streams.at(0); }
  static ledger::Cursor before(ledger::Sequence next) { return {{{member_at(0), {next}}}}; }

  TestNetwork network{4};
  ledger::Roster roster = *network.roster;
  std::uint64_t number = 0;
};

TEST_F(ABusyStream, IsTrimmedThoughItsCheckpointsAreTooLargeToNote) {
  constexpr std::uint32_t kProducers = 160, kLeaps = 200;
  std::vector<ledger::SigningKey> keys;
  for (std::uint32_t id = 1; id <= kProducers; ++id) {
    roster.members[0].producers.push_back({.id = ledger::ProducerId{id},
                                           .name = fmt::format("p{}", id),
                                           .key = keys.emplace_back(test_key(id, 9)).public_key()});
  }
  start(4s);
  for (std::uint64_t leap = 1; leap <= kLeaps; ++leap) {
    for (std::uint32_t id = 1; id <= kProducers; ++id) {
      const ledger::Batch batch{.producer = ledger::ProducerId{id},
                                .producer_sequence = leap << 52,
                                .payload = Slice::adopt(Bytes{1})};
      network.offer(0, sign_batch(roster.network, member_at(0), batch, keys[id - 1]).batch);
    }
    network.run(10ms);
  }
  save_for(2s);
  ASSERT_GT(network[1].checkpoint(member_at(0), /*at_end=*/true).value().producers.size(), 256 << 10);
  const ledger::Sequence due = at(0).next_sequence;
  save_for(12s);
  for (const std::size_t node : {0, 1, 2, 3}) EXPECT_GE(at(node).first_sequence, due);
}

// The retention is so long that rounds and steps are parts of it, as by default.
class AnUnevenStream : public ABusyStream {
 protected:
  static constexpr Duration kRetention = 100s;

  void save_unevenly_for(Duration span, unsigned burst_max) {
    for (const Instant end = network.now + span; network.now < end; network.run(100ms)) {
      for (auto blocks = random() % (burst_max + 1); blocks > 0; --blocks, network.run(10ms))
        network.offer(0, network.batch(0, ++number, "a"));
      saved_at.resize(at(0).next_sequence + 1, network.now);
      for (const std::size_t node : {0, 1})
        age_max = std::max(age_max, network.now - saved_at.at(at(node).first_sequence));
    }
  }

  std::minstd_rand random;
  std::vector<Instant> saved_at;  // by sequence
  Duration age_max{};
};

TEST_F(AnUnevenStream, IsTrimmedWithinAFifthOfTheRetentionThoughItsOriginNotesNoRoundHeights) {
  start(kRetention);
  random.seed(3);
  save_unevenly_for(260s, 5);
  EXPECT_LT(ratio(age_max, kRetention), 1.2);
}

TEST_F(AnUnevenStream, IsTrimmedWithinAFifthOfTheRetentionAfterRestarts) {
  start(kRetention);
  save_unevenly_for(90s, 2);
  for (const std::size_t node : {1, 2, 3, 0}) {
    network.stop(node);
    network.start(node);
    ASSERT_TRUE(network.run_until_serving(node));
  }
  save_unevenly_for(130s, 2);
  EXPECT_LT(ratio(age_max, kRetention), 1.2);
}

TEST_F(ABusyStream, IsKeptNoLongerOnANewDisk) {
  start(30s);
  save_for(40s);
  network.wipe(3);
  network.start(3);
  save_for(5s);
  network.wipe_replicas(2);
  network.start(2);
  save_for(5s);
  network.stop(2);
  network.start(2);
  save_for(12s);
  for (const std::size_t node : {2, 3}) EXPECT_NEAR(at(node).first_sequence, at(1).first_sequence, 50);
}

using KnownIssueOfManyNewDisks = ABusyStream;

TEST_F(KnownIssueOfManyNewDisks, NobodyKnowsHowOldTheBlocksAre) {
  start(30s);
  save_for(40s);
  for (const std::size_t node : {1, 2, 3}) {
    network.wipe(node);
    network.start(node);
    save_for(3s);
  }
  save_for(15s);
  EXPECTED_TO_FAIL(EXPECT_LT(at(3).next_sequence - at(3).first_sequence, 400));
}

TEST_F(ABusyStream, IsKeptForTheRetentionByANodeThatWasAway) {
  start(10s);
  network.stop(3);
  save_for(20s);
  network.start(3);
  save_for(9s);
  EXPECT_GT(at(1).first_sequence, 1);
  EXPECT_EQ(at(3).first_sequence, 1);
}

TEST_F(ABusyStream, DoesNotKeepDamageBelowItsFloorFromBeingGivenUp) {
  start(2s);
  ASSERT_EQ(network.commit(3, "books", before(1)), absl::OkStatus());
  roster.members[3].suspended = true;
  ASSERT_EQ(network[0].set_roster(network.roster = network.enact(roster), network.now), absl::OkStatus());
  // So that the floor rises faster than the slowest receiver must.
  const auto save_much_for = [&](Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run(100ms))
      network.offer(0, network.batch(0, ++number, std::string(50'000, 'a')));
  };
  save_for(1s);
  save_much_for(10s);
  ASSERT_GT(at(1).first_sequence, 10);
  network.stop(3);
  spoil_text(network.node(3).disk, "batch 5 ");
  network.start(3);
  save_much_for(3s);
  network.commit(3, "books", before(5)).IgnoreError();  // it is stored, though the others have trimmed that
  for (int second = 0; second < 25 && at(3).first_sequence <= 5; ++second) save_much_for(1s);
  EXPECT_GT(at(3).first_sequence, 5);
}

TEST_F(ABusyStream, GivesACurrentReaderNoFaultAtANodeWithAnOldDisk) {
  roster.longest_lag = 72h;
  start(2s);
  ASSERT_EQ(network.commit(3, "books", before(1)), absl::OkStatus());
  save_for(1s);
  network.run(1s);
  const auto old_disk = network.node(3).disk.snapshot();
  save_for(1s);
  network.run(1s);
  const ledger::Sequence next = at(0).next_sequence;
  ASSERT_EQ(network.commit(3, "books", before(next)), absl::OkStatus());
  ASSERT_TRUE(network.run_until_trimmed(1, 0, next));
  network.run(3s);
  network.rewind(3, *old_disk);
  network.start(3);

  const auto reader = network[3].delivery().subscribe({{member_at(0)}, before(next)}, [] {});
  for (int step = 0; step < 300; ++step, network.run(100ms)) {
    ASSERT_THAT(reader->read(SIZE_MAX).value().faults, IsEmpty());
    ASSERT_EQ(network[3].inventory()->missing({{member_at(0), at(1).tip}}).status(), absl::OkStatus());
  }
  save_for(1s);
  network.run(1s);
  EXPECT_FALSE(reader->read(SIZE_MAX).value().runs.empty());
}

// Its disk goes back to before all that the others keep, and to an earlier epoch.
class AnOldLog : public ABusyStream {
 protected:
  void SetUp() override {
    start(10s);
    save_for(8s);
    network.run(1s);
  }
  void come_back_after_the_retention() {
    const auto old_disk = network.node(0).disk.snapshot();
    network.wipe(0);
    network.heal();
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    save_for(1s);
    network.run(1s);
    for (const std::size_t node : {1, 2, 3})
      ASSERT_TRUE(network.run_until_trimmed(node, 0, at(0).next_sequence));
    network.rewind(0, *old_disk);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
  }
  std::string set_aside() {
    std::string text;
    for (const auto& [path, size] : network.node(0).disk.files()) {
      if (path.find(".lost-") == std::string::npos) continue;
      Bytes bytes(size);
      EXPECT_TRUE(network.node(0).disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
      text += as_text(bytes);
    }
    return text;
  }
};

TEST_F(AnOldLog, ThatWasCommittedTakesNoRoom) {
  ASSERT_NO_FATAL_FAILURE(come_back_after_the_retention());
  EXPECT_EQ(set_aside().size(), 0);
}

TEST_F(AnOldLog, LeavesOnlyTheSegmentsWithBatchesThatWereNotCommitted) {
  network.isolate({0});
  network.save(0, ++number, "only here");
  ASSERT_NO_FATAL_FAILURE(come_back_after_the_retention());
  EXPECT_NE(set_aside().find("only here"), std::string::npos);
  EXPECT_LT(set_aside().size(), 15'000);
}

TEST(AWipedNode, WaitsForNoRoundOfFloors) {
  constexpr Duration kRetention = 320s, kRound = kRetention / 32;
  constexpr std::size_t kMembers = 4, kWiped = 3;
  TestNetwork network{kMembers};
  network.set_retention(kRetention);
  network.polls_only_when_due = true;
  network.start_all();
  std::uint64_t number = 0;
  const auto save_for = [&](Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run(100ms)) {
      ++number;
      for (const std::size_t origin : {0, 1}) {
        if (network.node(origin).engine && number % (2 + origin) == 0)
          network.offer(origin, network.batch(origin, number / (2 + origin), "a"));
      }
    }
  };
  // Real members' rounds are not in step either.
  for (std::size_t member = 0; member < kMembers; ++member) {
    network.stop(member);
    save_for(kRound * (member + 1) / kMembers);
    network.start(member);
    save_for(1s);
  }
  save_for(kRetention + 5 * kRound);
  for (int wipes = 0; wipes < 15; ++wipes) {
    const custody::Status before = network.status(0);
    network.wipe(kWiped);
    network.start(kWiped);
    save_for(kRound * 6 / 10);
    for (const std::size_t origin : {0, 1}) {
      ASSERT_GT(before.streams[origin].first_sequence, 1);
      ASSERT_GE(network.status(kWiped).streams[origin].next_sequence, before.streams[origin].next_sequence)
          << "after " << wipes << " wipes";
    }
    save_for(wipes % 5 * 1s);
  }
}

}  // namespace
}  // namespace tallyrun::engine
