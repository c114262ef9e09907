// m0 saves batches that only m1 gets, and then goes on without them on another disk.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using testing::HasSubstr;

class Orphans : public testing::Test {
 protected:
  using Followed = std::shared_ptr<std::optional<absl::StatusOr<ledger::Receipt>>>;

  void start() {
    network.settings.custody.wall_clock = [this] {
      return std::chrono::system_clock::time_point{network.now.time_since_epoch()};
    };
    network.start_all();
    network.save(0, 1, "first");
    ASSERT_TRUE(run_until_committed({"first"}));
  }

  // Under the numbers from 2 on. Their holder stays down.
  void orphan(const Payloads& payloads) {
    network.isolate({0, 1});
    for (const std::string& payload : payloads)
      receipts.push_back(network.save(0, receipts.size() + 2, payload));
    ASSERT_TRUE(network.run_until_held(1, 0, payloads.size() + 2));
    network.run(200ms);
    network.kill(1);
    lose_the_origins_disk();
  }

  void lose_the_origins_disk() {
    network.wipe(0);
    network.run(50ms);
    network.heal();
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
  }

  // At every member that runs.
  [[nodiscard]] bool run_until_committed(const Payloads& payloads) {
    return std::ranges::all_of(Members{0, 1, 2, 3, 4, 5}, [&](std::size_t member) {
      const auto is_committed = [&] {
        return network.status(member).streams.at(0).next_committed > payloads.size();
      };
      return !network.node(member).engine ||
             (network.run_until(is_committed) && network.run_until_read({member}, 0, payloads));
    });
  }

  std::vector<std::string> files(std::size_t member, std::string_view suffix) {
    std::vector<std::string> paths;
    for (const auto& [path, size] : network.node(member).disk.files()) {
      if (path.ends_with(suffix)) paths.push_back(path);
    }
    return paths;
  }
  [[nodiscard]] bool run_until_handed_back(std::size_t holder) {
    return network.run_until([&] { return !files(holder, ".blocks").empty(); }) &&
           network.run_until([&] { return files(holder, ".blocks").empty(); });
  }
  // The holder adopts the new epoch, while the origin is down.
  void let_the_holder_leave_them() {
    network.kill(0);
    network.start(1);
    ASSERT_TRUE(network.run_until(
        [&] { return network.status(1).streams.at(0).tip == network.status(2).streams.at(0).tip; }));
  }

  Followed follow(const ledger::Receipt& receipt, std::uint64_t number, Duration patience = 1h) {
    const auto followed = std::make_shared<Followed::element_type>();
    network[0].follow(
        receipt, {{}, number}, network.now + patience, [=](auto result) { *followed = std::move(result); },
        network.now);
    return followed;
  }
  absl::StatusOr<ledger::Receipt> outcome_of(const Followed& followed) {
    EXPECT_TRUE(network.run_until([&] { return followed->has_value(); }));
    return followed->value();
  }
  absl::StatusCode await(const ledger::Receipt& receipt) {
    std::optional<absl::Status> result;
    network[0].await(
        receipt, custody::Level::kCommitted, kNever, [&](absl::Status status) { result = std::move(status); },
        network.now);
    EXPECT_TRUE(network.run_until([&] { return result.has_value(); }));
    return result.value().code();
  }

  TestNetwork network{6};
  std::vector<ledger::Receipt> receipts;
};

TEST_F(Orphans, AreSavedAgainInTheirOrderWhenTheirHolderReturns) {
  start();
  const std::string large(700'000, 'x'), larger(3'000'000, 'y');
  orphan({"a", large, large + "z", larger, "b"});
  network.save(0, network[0].fresh_number({}), "younger");
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed({"first", "younger", "a", large, large + "z", larger, "b"}));
  EXPECT_EQ(network.status(0).counters.orphans_saved, 5);
  EXPECT_THAT(files(1, ".set-aside"), testing::IsEmpty());
}

TEST_F(Orphans, ThatTheClientHasSentAgainAreSkipped) {
  start();
  orphan({"a", "b", "c"});
  network.save(0, 3, "b");
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed({"first", "b", "a", "c"}));
  EXPECT_EQ(network.save(0, 2, "a").sequence, 3);
}

TEST_F(Orphans, AreComparedWithTheLogOnceTheReceiptsAreForgotten) {
  network.settings.custody.memory_bytes = 64 << 10;
  start();
  orphan({"a", "b"});
  Payloads all{"first", "other", "a"};
  network.save(0, 3, "other");
  const ledger::Receipt moved = network.save(0, 2, "a");
  while (all.size() < 200) network.save(0, all.size() + 1, "more"), all.emplace_back("more");
  ASSERT_EQ(network.refusal(0, network.batch(0, 2, "a")), Reason::kAlreadySaved);
  EXPECT_EQ(outcome_of(follow(receipts[0], 2)).value(), moved);
  EXPECT_TRUE(absl::IsAborted(outcome_of(follow(receipts[1], 3)).status()));

  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_EQ(network.status(0).counters.orphans_set_aside, 1);
  EXPECT_TRUE(run_until_committed(all));
}

TEST_F(Orphans, OutlastTheirHoldersLossOfPower) {
  start();
  orphan({"a"});
  let_the_holder_leave_them();
  network.kill(1);
  network.node(1).disk.lose_power(store::MemoryFileSystem::Loss::kAllUnsynced);
  network.start(1);
  network.start(0);
  EXPECT_TRUE(run_until_committed({"first", "a"}));
}

TEST_F(Orphans, AreKeptUntilTheyCommitAndSoOutlastASecondLostDisk) {
  start();
  orphan({"a"});
  network.start(1);
  ASSERT_TRUE(network.run_until([&] { return network.status(0).counters.orphans_saved == 1; }));
  network.isolate({0, 1});
  network.run(3s);
  EXPECT_EQ(files(1, ".blocks").size(), 1);
  network.kill(1);
  lose_the_origins_disk();
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed({"first", "a"}));
}

TEST_F(Orphans, OnTheOriginsOwnOldDiskAreSavedAgainToo) {
  start();
  network.isolate({0});
  network.save(0, 2, "a");
  const auto old_disk = network.node(0).disk.snapshot();
  lose_the_origins_disk();
  network.save(0, 3, "younger");
  ASSERT_TRUE(run_until_committed({"first", "younger"}));
  network.rewind(0, *old_disk);
  network.start(0);
  EXPECT_TRUE(run_until_handed_back(0));
  EXPECT_TRUE(run_until_committed({"first", "younger", "a"}));
}

TEST_F(Orphans, UnderAReusedNumberAreSetAsideWithAnAlarm) {
  start();
  orphan({"a", "b"});
  network.save(0, 2, "other");
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed({"first", "other", "b"}));
  network.run(1s);
  for (const std::size_t member : Members{0, 1}) {
    ASSERT_EQ(files(member, ".set-aside").size(), 1);
    EXPECT_THAT(network.node(member).log, HasSubstr(files(member, ".set-aside").front()));
  }
  EXPECT_TRUE(absl::IsAborted(outcome_of(follow(receipts[0], 2)).status()));
}

TEST_F(Orphans, ThatAreSetAsideRaiseTheirAlarmAgainAfterARestart) {
  start();
  orphan({"a"});
  network.save(0, 2, "other");
  network.start(1);
  ASSERT_TRUE(run_until_handed_back(1));
  network.stop(0);
  network.node(0).log.clear();
  network.start(0);
  network.run(2s);
  EXPECT_EQ(network.status(0).counters.orphans_set_aside, 1);
  EXPECT_THAT(network.node(0).log, HasSubstr(files(0, ".set-aside").at(0)));
}

TEST_F(Orphans, ThatAreSetAsideAreCountedUntilTheirFilesAreDeleted) {
  start();
  orphan({"a"});
  network.save(0, 2, "other");
  network.start(1);
  ASSERT_TRUE(run_until_handed_back(1));
  for (const std::size_t member : Members{0, 1}) {
    ASSERT_TRUE(network.run_until([&] { return network.status(member).files_set_aside == 1; }));
    ASSERT_TRUE(network.node(member).disk.remove(files(member, ".set-aside").at(0)).ok());
    EXPECT_TRUE(network.run_until([&] { return network.status(member).files_set_aside == 0; }));
  }
}

TEST_F(Orphans, OlderThanTheRetentionAreSetAside) {
  network.set_retention(20s);
  start();
  orphan({"a"});
  network.run(21s);
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_THAT(network.node(0).log, HasSubstr("older than the retention"));
  EXPECT_EQ(network[0].high_water({}).value(), 1);
  EXPECT_EQ(network.save(0, 2, "a").sequence, 2);
}

TEST_F(Orphans, AreNoOlderThanTheBlocksBeforeThem) {
  const auto clock = std::make_shared<ledger::WallTime>(1000h);
  network.settings.custody.wall_clock = [clock] { return *clock; };
  network.start_all();
  network.save(0, 1, "first");
  ASSERT_TRUE(run_until_committed({"first"}));
  *clock -= 500h;
  orphan({"a"});
  *clock += 500h;
  network.start(1);
  EXPECT_TRUE(run_until_committed({"first", "a"}));
}

TEST_F(Orphans, OfARevokedProducerAreSetAside) {
  start();
  orphan({"a"});
  ledger::Roster next = *network.roster;
  next.members[0].producers[0].revoked_in = next.version + 1;
  network.roster = network.enact(next);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_EQ(network.status(0).counters.orphans_set_aside, 1);
  EXPECT_TRUE(run_until_committed({"first"}));
  EXPECT_TRUE(absl::IsFailedPrecondition(outcome_of(follow(receipts[0], 2, 1s)).status()));
}

TEST_F(Orphans, BesideADamagedOneAreSavedAgain) {
  start();
  orphan({std::string(2000, 'a'), "b"});
  let_the_holder_leave_them();
  network.node(1).disk.flip_bit(files(1, ".blocks").at(0), 8000);
  network.start(0);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed({"first", "b"}));
  EXPECT_EQ(files(1, ".set-aside").size(), 1);
}

TEST_F(Orphans, BeyondTheBoundAreDroppedWithAnAlarm) {
  network.settings.custody.orphan_bytes = 1'000'000;
  network.node(1).disk.set_capacity(8'000'000);
  start();
  orphan({std::string(700'000, 'a'), std::string(700'000, 'b')});
  network.start(1);
  EXPECT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed({"first", std::string(700'000, 'a')}));
  EXPECT_THAT(network.node(1).log, HasSubstr("too many to keep"));
}

TEST_F(Orphans, AllComeBackFromADiskThatHasRoomToSpare) {
  network.settings.custody.orphan_bytes = 1'000'000;
  network.node(1).disk.set_capacity(16'000'000);
  start();
  const Payloads payloads{"first", std::string(700'000, 'a'), std::string(700'000, 'b')};
  orphan({payloads[1], payloads[2]});
  network.start(1);
  ASSERT_TRUE(run_until_handed_back(1));
  EXPECT_TRUE(run_until_committed(payloads));
}

// As at a second site: the member has gone on with another disk, so the floors did not wait for this one.
TEST_F(Orphans, OnADiskThatWasOutOfUseAreKeptWhenItSkipsToAFloor) {
  network.set_retention(2s);
  start();
  orphan({"a"});
  const auto old_disk = network.node(1).disk.snapshot();
  network.wipe(1);
  network.start(1);
  for (const std::uint64_t number : {3, 4, 5}) network.save(0, number, "younger");
  for (const std::size_t member : {0, 1, 2, 3, 4, 5}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 5));
  network.rewind(1, *old_disk);
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return files(1, ".set-aside").size() == 1; }));
  EXPECT_THAT(network.node(0).log, HasSubstr("older than the retention"));
}

// A voter's entry of the order shares a block with whatever batch comes next.
TEST_F(Orphans, AreFetchedThoughTheLargestBatchSharesTheirBlockWithTheLongestEntry) {
  const ledger::HashedBatch largest{
      network.batch(0, 1, std::string(custody::Settings{}.payload_bytes_max, 'x'))};
  EXPECT_LE(ledger::encoded_size(largest.batch) + (48 << 10) + 1024, custody::Settings{}.block_bytes_max());
}

TEST_F(Orphans, AreFollowedToTheirNewPlaceAndNeverCalledLost) {
  start();
  orphan({"a"});
  EXPECT_EQ(await(receipts[0]), absl::StatusCode::kFailedPrecondition);
  ledger::Receipt made_up = network.save(0, 9, "younger");
  EXPECT_EQ(await(receipts[0]), absl::StatusCode::kFailedPrecondition);
  made_up.digest = receipts[0].digest;
  EXPECT_EQ(await(made_up), absl::StatusCode::kNotFound);
  EXPECT_TRUE(absl::IsDeadlineExceeded(outcome_of(follow(receipts[0], 2, 20s)).status()));

  const Followed followed = follow(receipts[0], 2);
  network.start(1);
  const ledger::Receipt moved = outcome_of(followed).value();
  EXPECT_EQ(moved, (ledger::Receipt{member_at(0), made_up.incarnation, 3, receipts[0].digest}));
  EXPECT_EQ(await(moved), absl::StatusCode::kOk);
}

TEST_F(Orphans, AreNotToldToTakeANewNumberUntilTheirRivalCommits) {
  start();
  orphan({"a"});
  network.isolate({0});
  network.save(0, 2, "rival");
  const Followed followed = follow(receipts[0], 2, 2s);
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "a")), Reason::kUnchecked);
  EXPECT_TRUE(absl::IsDeadlineExceeded(outcome_of(followed).status()));
  lose_the_origins_disk();
  network.start(1);
  EXPECT_TRUE(run_until_committed({"first", "a"}));
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "rival")), Reason::kConflict);
}

TEST_F(Orphans, LeaveTheirOriginUnableToDenyTheAbsentHoldersOwnBatches) {
  start();
  network.save(1, 1, "delivered");
  ASSERT_TRUE(network.run_until([&] { return network[0].delivery().fetch_committed(member_at(1), 1).ok(); }));
  network.kill(1);
  network.wipe(0);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    for (Reader in{datagram}; to == 0 && in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      if (const auto* chunk = std::get_if<multicast::Chunk>(&frame); chunk && chunk->origin == member_at(1))
        return false;
    }
    return true;
  };
  lose_the_origins_disk();
  EXPECT_TRUE(absl::IsUnavailable(network[0].delivery().fetch_committed(member_at(1), 1).status()));
}

TEST_F(Orphans, AreNeverGivenToAnArchiveEvenIfTheyHaveNoBatches) {
  start();
  const auto blocks = [&] {
    return network[1]
        .delivery()
        .fetch_blocks(member_at(0), 0, custody::Start::kBeginning, 1 << 20)
        ->blocks.size();
  };
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams.at(0).tip.height == 2; }));
  network.isolate({0, 1});
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams.at(0).tip.height == 2; }));
  EXPECT_EQ(blocks(), 1);
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return blocks() == 2; }));
}

TEST_F(Orphans, HaveNoneOfTheFreshNumbers) {
  start();
  const auto restart = [&] {
    network.stop(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
  };
  restart();
  EXPECT_EQ(network[0].fresh_number({}), 2);
  lose_the_origins_disk();
  const std::uint64_t fresh = network[0].fresh_number({});
  EXPECT_GT(fresh, 1'000'000'000);
  EXPECT_EQ(network[0].high_water({}).value(), 1);
  restart();
  EXPECT_EQ(network[0].fresh_number({}), fresh);

  network.isolate({0});
  network.save(0, fresh, "lost again");
  EXPECT_EQ(network[0].fresh_number({}), fresh + 1);
  lose_the_origins_disk();
  EXPECT_GT(network[0].fresh_number({}), fresh + 1'000'000'000);
}

// Many batches in few blocks, so that their sequences reach further than their heights.
TEST_F(Orphans, ReleaseNoneOfTheBatchesThatHaveTakenTheirPlaces) {
  network.set_retention(2s);
  start();
  network.isolate({0, 1});
  for (std::uint64_t number = 2; number < 40; ++number) network.offer(0, network.batch(0, number, "orphan"));
  ASSERT_TRUE(network.run_until_held(1, 0, 40));
  network.run(200ms);
  network.kill(1);
  lose_the_origins_disk();
  for (std::uint64_t number = 100; number < 110; ++number) network.save(0, number, "younger");
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || !(carries<custody::BranchReply>(datagram) || carries_chunk(datagram));
  };
  network.run(20s);
  network.start(1);
  network.run(30s);
  EXPECT_LE(network.status(0).streams[0].first_sequence, 2);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({1}, 0, Payloads(10, "younger"), {2}));
}

class OrphansAndALeaver : public Orphans {
 protected:
  void let_leave(std::size_t member) {
    ledger::Roster next = *network.roster;
    next.members[member].leaving = true;
    network.roster = network.enact(next);
    ASSERT_TRUE(network[2].set_roster(network.roster, network.now).ok());
  }
  [[nodiscard]] bool run_until_handed_over(std::size_t member) {
    return network.run_until([&] { return network.status(2).streams.at(member).handed_over; });
  }
};

TEST_F(OrphansAndALeaver, ThatHoldsThemKeepItUntilTheirOriginIsBack) {
  start();
  orphan({"a"});
  let_the_holder_leave_them();
  let_leave(1);
  ASSERT_FALSE(run_until_handed_over(1));
  EXPECT_THAT(network.status(1).detail, HasSubstr("m0"));
  network.start(0);
  ASSERT_TRUE(run_until_handed_over(1));
  network.wipe(1);
  EXPECT_TRUE(run_until_committed({"first", "a"}));
}

TEST_F(OrphansAndALeaver, ThatHasNotYetDroppedThemAreNotCoveredByALongerHistory) {
  start();
  orphan({"a"});
  const std::string longer(5000, 'y');
  network.save(0, 9, longer);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || !carries<custody::BranchReply>(datagram);
  };
  let_leave(1);
  network.start(1);
  ASSERT_FALSE(run_until_handed_over(1));
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(run_until_handed_over(1));
  network.wipe(1);
  EXPECT_TRUE(run_until_committed({"first", longer, "a"}));
}

TEST_F(OrphansAndALeaver, ThatHasSetThemAsideDoNotHoldItUp) {
  start();
  orphan({std::string(50'000, 'a')});
  network.save(0, 2, "other");
  let_leave(1);
  network.start(1);
  EXPECT_TRUE(run_until_handed_over(1));
  EXPECT_EQ(files(0, ".set-aside").size(), 1);
}

TEST_F(OrphansAndALeaver, WhoseOwnAreSetAsideHoldItUpUntilTheirFileIsDeleted) {
  network.set_retention(20s);
  start();
  orphan({"a"});
  network.run(21s);
  let_the_holder_leave_them();
  let_leave(0);
  network.start(0);
  ASSERT_FALSE(run_until_handed_over(0));
  EXPECT_THAT(network.status(0).detail, HasSubstr("roster leave --cancel"));
  ASSERT_TRUE(network.node(0).disk.remove(files(0, ".set-aside").at(0)).ok());
  EXPECT_TRUE(run_until_handed_over(0));
}

TEST_F(OrphansAndALeaver, WhoseHolderIsAwayThroughoutHoldItUpUntilThatReturns) {
  start();
  orphan({"a"});
  network.stop(0);
  network.start(0);
  let_leave(0);
  ASSERT_FALSE(run_until_handed_over(0));
  EXPECT_THAT(network.status(0).detail, HasSubstr("have them suspended: m1"));
  network.start(1);
  ASSERT_TRUE(run_until_handed_over(0));
  EXPECT_EQ(network.read_committed(2, 0), (Payloads{"first", "a"}));
}

TEST_F(OrphansAndALeaver, WhoseHolderIsAwayHoldItUpThoughItsCopyOfADiskLackedNothingElse) {
  start();
  network.run(3s);
  const auto copy = network.node(0).disk.snapshot();
  network.isolate({0, 1});
  network.save(0, 2, "a");
  ASSERT_TRUE(network.run_until_held(1, 0, 3));
  network.run(200ms);
  network.kill(1);
  network.lose_power(0);
  network.rewind(0, *copy);
  network.run(50ms);
  network.heal();
  network.start(0);
  network.run(500ms);  // it still waits for the holder, but has a mark again
  ASSERT_NE(network.state(0), custody::State::kServing);
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_THAT(network.node(0).log, testing::Not(HasSubstr("empty, old or damaged")));
  network.stop(0);
  network.start(0);
  let_leave(0);
  ASSERT_FALSE(run_until_handed_over(0));
  network.start(1);
  ASSERT_TRUE(run_until_handed_over(0));
  EXPECT_EQ(network.read_committed(2, 0), (Payloads{"first", "a"}));
}

TEST_F(OrphansAndALeaver, ThatHasOnlyRestartedWaitForNoAbsentMember) {
  start();
  network.kill(1);
  network.stop(0);
  network.start(0);
  let_leave(0);
  EXPECT_TRUE(run_until_handed_over(0));
}

TEST_F(OrphansAndALeaver, WhoseHolderIsSuspendedDoNotHoldItUp) {
  start();
  orphan({"a"});
  ledger::Roster next = *network.roster;
  next.members[1].suspended = true;
  network.roster = network.enact(next);
  let_leave(0);
  EXPECT_TRUE(run_until_handed_over(0));
}

TEST_F(OrphansAndALeaver, WhoseOwnTheyAreAreSavedBeforeItGoes) {
  start();
  orphan({std::string(700'000, 'a'), std::string(700'000, 'b')});
  let_the_holder_leave_them();
  let_leave(0);
  network.start(0);
  ASSERT_TRUE(run_until_handed_over(0));
  EXPECT_EQ(network.read_committed(2, 0).size(), 3);
  EXPECT_EQ(network.refusal(0, network.batch(0, 9, "new")), Reason::kLeft);
}

}  // namespace
}  // namespace tallyrun::engine
