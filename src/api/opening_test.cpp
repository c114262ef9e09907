#include "api/opening.h"

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::api {
namespace {

TEST(Opening, OfNewBatchesMissesNoneWhileItWaitsForADeadMembersStream) {
  engine::TestNetwork network{4};
  network.start_all();
  network.save(1, 1, "old");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"old"}));
  network.run(2s);  // until its commit is on the disk, a batch counts as new
  for (const std::size_t index : {0, 3}) network.kill(index);
  // With a quorum's answers it would have nothing to wait for.
  network.passes = [](std::size_t from, std::size_t, ByteView datagram) {
    return from != 2 || engine::messages_in(datagram).empty();
  };
  network.start(0);
  network.run(100ms);

  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  Opening opening = Opening::of(request, {}).value();
  absl::StatusOr<custody::Interest> opened;
  const auto opens = [&] {
    return opened.ok() || opening.open(
                              network[0], [&](auto it) { opened = std::move(it); }, network.now);
  };
  ASSERT_FALSE(opens());
  network.save(1, 2, "new");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"old", "new"}));
  ASSERT_TRUE(network.run_until(opens));
  EXPECT_EQ(opened.value().cursor.positions.at(member_at(1)).next, 2);
}

void expect_all_that_replace_a_starting_nodes_tail(bool after_a_reboot) {
  engine::TestNetwork network{4};
  network.start_all();
  network.isolate({0, 1});
  network.save(1, 1, "orphan");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"orphan"}));
  network.stop(0);
  if (after_a_reboot) network.node(0).slate.clear();
  network.wipe(1);
  network.heal();
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  network.isolate({0});
  network.start(0);

  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  Opening opening = Opening::of(request, {}).value();
  absl::StatusOr<custody::Interest> opened;
  const auto opens = [&] {
    return opened.ok() || opening.open(
                              network[0], [&](auto it) { opened = std::move(it); }, network.now);
  };
  opens();
  network.save(1, 2, "new");
  network.heal();
  ASSERT_TRUE(network.run_until_read({2}, 1, {"new", "orphan"}));
  network.run(2s);
  ASSERT_TRUE(network.run_until(opens));
  const auto reading = network[0].delivery().subscribe(opened.value(), [] {})->read(SIZE_MAX);
  EXPECT_TRUE(reading.value().faults.empty());
  EXPECT_EQ(opened->cursor.of(member_at(1)).next, 1);
  EXPECT_EQ(reading->runs.size(), 2U);
}

TEST(Opening, OfNewBatchesAtAStartingNodeSkipsNoneThatReplaceItsTail) {
  expect_all_that_replace_a_starting_nodes_tail(/*after_a_reboot=*/false);
}

TEST(Opening, OfNewBatchesAtARebootedNodeSkipsNoneThatReplaceItsTail) {
  expect_all_that_replace_a_starting_nodes_tail(/*after_a_reboot=*/true);
}

TEST(Opening, OfNewBatchesGivesNoOldOnesAtANodeThatHasLostItsReplicas) {
  engine::TestNetwork network{4};
  network.start_all();
  network.save(1, 1, "old");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"old"}));
  network.run(2s);
  network.wipe_replicas(0);
  network.start(0);

  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  Opening opening = Opening::of(request, {}).value();
  absl::StatusOr<custody::Interest> opened;
  const auto on_open = [&](auto it) { opened = std::move(it); };
  ASSERT_TRUE(network.run_until([&] {
    if (!opened.ok() && opening.open(network[0], on_open, network.now))
      opening = Opening::of(request, {}).value();
    return opened.ok();
  }));
  EXPECT_EQ(opened.value().cursor.positions.at(member_at(1)).next, 2);
}

// Node 0 has lost its replicas, and hears nobody for a minute. Where does its reader begin the stream of node
// 1?
ledger::Sequence place_after_a_silence(engine::TestNetwork& network, v1::SubscribeRequest::Start start) {
  network.wipe_replicas(0);
  network.isolate({0});
  network.start(0);
  v1::SubscribeRequest request;
  request.set_start(start);
  Opening opening = Opening::of(request, {}).value();
  absl::StatusOr<custody::Interest> opened;
  const auto on_open = [&](auto it) { opened = std::move(it); };
  const auto opens = [&] { return opened.ok() || opening.open(network[0], on_open, network.now); };
  network.run(60s);
  opens();
  network.heal();
  return network.run_until(opens) && opened.ok() ? opened->cursor.of(member_at(1)).next : 0;
}

TEST(Opening, OfNewBatchesWaitsForPeersHoweverLongAfterLostReplicas) {
  engine::TestNetwork network{4};
  network.start_all();
  network.save(1, 1, "old");
  network.run(2s);
  network.stop(1);
  network.start(1);  // so that its stream ends in an epoch block
  network.run(5s);
  EXPECT_EQ(place_after_a_silence(network, v1::SubscribeRequest::START_NEW), 2);
}

TEST(Opening, OfTheOldestBatchesWaitsForPeersHoweverLongAfterLostReplicas) {
  engine::TestNetwork network{4};
  network.set_retention(1s);
  network.start_all();
  network.save(1, 1, "old");
  for (const std::size_t index : {0, 1, 2, 3}) ASSERT_TRUE(network.run_until_trimmed(index, 1, 2));
  EXPECT_EQ(place_after_a_silence(network, v1::SubscribeRequest::START_OLDEST), 2);
}

TEST(KnownIssueOfAnOpening, AtAWipedNodeNamesNoBeginningOfAStreamThatIsTrimmed) {
  engine::TestNetwork network{4};
  network.set_retention(1s);
  network.start_all();
  network.save(1, 1, "old");
  for (const std::size_t index : {0, 1, 2, 3}) ASSERT_TRUE(network.run_until_trimmed(index, 1, 2));
  network.wipe(0);
  network.start(0);
  std::optional<ledger::Cursor> begins;
  const auto on_open = [&](auto it) { begins = it.value().cursor; };
  ASSERT_TRUE(Opening::of({}, {}).value().open(network[0], on_open, network.now));
  EXPECTED_TO_FAIL(EXPECT_FALSE(begins.value().positions.contains(member_at(1))));
}

TEST(Opening, OfNewBatchesSkipsNoneThatAwaitVotesOnceAWipedNodeHasCaughtUp) {
  engine::TestNetwork network{4};
  network.start_all();
  network.save(1, 1, "old");
  network.run(2s);
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0) && network.run_until_committed({0}, 1, {"old"}));
  network.kill(2);
  network.kill(3);
  network.save(1, 2, "new");
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams.at(1).tip.next_sequence == 3; }));

  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  ledger::Cursor begins;
  const auto on_open = [&](auto it) { begins = it.value().cursor; };
  ASSERT_TRUE(Opening::of(request, {}).value().open(network[0], on_open, network.now));
  EXPECT_EQ(begins.of(member_at(1)).next, 2);
}

TEST(Opening, OfANewConsumerAheadOfItsNodeWaitsAndLeavesNoOtherPositionToResumeFrom) {
  engine::TestNetwork network{3};
  network.start_all();
  for (const std::uint32_t origin : {0, 1}) {
    v1::SubscribeRequest request;
    request.set_consumer("books" + std::to_string(origin));
    request.set_start(v1::SubscribeRequest::START_OLDEST);
    request.add_origins(origin);
    v1::Position& position = *request.mutable_cursor()->add_positions();
    position.set_origin(origin);
    position.set_next_sequence(9);
    Opening opening = Opening::of(request, {}).value();
    std::optional<absl::Status> opened;
    const Opening::OnOpen on_open = [&](const auto& it) { opened = it.status(); };
    ASSERT_TRUE(network.run_until([&, has_begun = false]() mutable {
      has_begun = has_begun || opening.open(network[0], on_open, network.now);
      return opened.has_value();
    }));
    EXPECT_EQ(*opened, absl::OkStatus());
    EXPECT_TRUE(
        absl::IsFailedPrecondition(network.resume(0, request.consumer(), {{member_at(origin)}}).status()));
  }
}

// The governors asked a member that was far behind.
TEST(Opening, PlacesNoReaderBeyondTheEndOfAStream) {
  engine::TestNetwork network{4};
  network.set_retention(1s);
  network.start_all();
  network.save(3, 1, "a");
  const ledger::Tip early = network.status(3).streams.at(3).tip;
  network.save(3, 2, "b");
  ASSERT_TRUE(network.run_until_trimmed(0, 3, 3));
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  next.former_members[0].end = {early};
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  network.run(1s);

  for (const auto start : {v1::SubscribeRequest::START_OLDEST, v1::SubscribeRequest::START_NEW}) {
    v1::SubscribeRequest request;
    request.add_origins(3);
    request.set_start(start);
    absl::StatusOr<custody::Interest> opened;
    ASSERT_TRUE(Opening::of(request, {})
                    ->open(
                        network[0], [&](auto it) { opened = std::move(it); }, network.now));
    // That end leaves out a committed batch, so it is an end only to a tentative reader.
    const auto ledger = network[0].delivery().subscribe(opened.value(), [] {});
    EXPECT_EQ(ledger->read(SIZE_MAX)->faults.at(0).kind, custody::StreamFault::Kind::kForked) << start;
    opened->committed = false;
    const auto reader = network[0].delivery().subscribe(opened.value(), [] {});
    EXPECT_TRUE(absl::IsNotFound(reader->read(SIZE_MAX).status())) << start;
  }
}

// Node 1 has saved batches that node 0 lacks, or will lose.
class ANewReader : public testing::Test {
 protected:
  static constexpr std::uint64_t kOld = 5;

  void save_the_old() {
    for (std::uint64_t number = 1; number <= kOld; ++number) network.save(1, number, std::string(5000, 'x'));
    network.run(3s);
  }
  void withhold_blocks() {
    network.passes = [this](std::size_t, std::size_t to, ByteView datagram) {
      return to != home || !engine::carries_chunk(datagram);
    };
  }
  bool opens() {
    return opened.ok() || opening.open(
                              network[home], [&](auto it) { opened = std::move(it); }, network.now);
  }
  void wait(Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run(250ms)) opens();
  }
  ledger::Sequence place_once_all_is_well() {
    network.heal();
    network.passes = [](auto...) { return true; };
    return network.run_until([&] { return opens() && opened.ok(); }) ? opened->cursor.of(member_at(1)).next
                                                                     : 0;
  }

  engine::TestNetwork network{4};
  std::size_t home = 0;  // the reader's node
  Opening opening = [] {
    v1::SubscribeRequest request;
    request.set_start(v1::SubscribeRequest::START_NEW);
    return Opening::of(request, {}).value();
  }();
  absl::StatusOr<custody::Interest> opened;
};

TEST_F(ANewReader, GetsNothingOldThoughItsNodeLosesTheOthersWhileItRefills) {
  network.start_all();
  save_the_old();
  network.wipe_replicas(0);
  withhold_blocks();
  network.start(0);
  wait(3s);
  network.isolate({0});
  wait(60s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldAndMissesNothingHoweverLongTheRefillTakes) {
  network.start_all();
  save_the_old();
  network.wipe_replicas(0);
  withhold_blocks();
  network.start(0);
  wait(3s);
  network.save(1, kOld + 1, "new");
  wait(60s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldAfterARestartDuringTheRefill) {
  network.start_all();
  save_the_old();
  network.wipe_replicas(0);
  withhold_blocks();
  network.start(0);
  network.run(5s);
  network.stop(0);
  network.start(0);
  wait(1s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldAtANodesFirstStart) {
  for (const std::size_t index : {1, 2, 3}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(1));
  save_the_old();
  network.start(0);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldOnARestoredBackup) {
  network.start_all();
  network.stop(0);
  const auto backup = network.node(0).disk.snapshot();
  network.start(0);
  save_the_old();
  network.rewind(0, *backup);
  network.node(0).slate.clear();
  network.isolate({0});
  network.start(0);
  wait(30s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldAtANewcomerThatRestartsBeforeItHasCaughtUp) {
  network.start_all();
  save_the_old();
  ledger::Roster next = *network.roster;
  home = next.members.size();
  next.members.push_back(engine::test_member(home));
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.add_node();
  withhold_blocks();
  network.start(home);
  network.run(5s);
  network.stop(home);
  network.start(home);
  wait(1s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldAtANodeThatHasFallenBehind) {
  network.start_all();
  network.run(3s);
  withhold_blocks();
  save_the_old();
  network.run(30s);
  wait(10s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(ANewReader, GetsNothingOldAndMissesNothingAtARestartedNodeThatHasHeardNobody) {
  network.settings.custody.wall_clock = [this] {
    return std::chrono::system_clock::time_point{network.now.time_since_epoch()};
  };
  network.start_all();
  network.run(3s);
  network.stop(0);
  save_the_old();
  network.isolate({0});
  network.start(0);
  wait(1s);
  network.save(1, kOld + 1, "new");
  wait(10s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

// It calls as the libraries do: again after UNAVAILABLE or a break, and then says when it was made.
class AReaderThatKeepsTime : public ANewReader {
 protected:
  void SetUp() override {
    for (const std::size_t index : {1, 2, 3, 0}) {
      network.settings.custody.wall_clock = [this, index] {
        return time() - (index == home ? lost : index == 1 ? origin_behind : 0s);
      };
      network.start(index);
    }
    for (const std::size_t index : {0, 1, 2, 3}) ASSERT_TRUE(network.run_until_serving(index));
    network.run(3s);
  }
  std::chrono::system_clock::time_point time() const {
    return std::chrono::system_clock::time_point{24h + network.now.time_since_epoch()};
  }
  void make() {
    made = network.now;
    request.set_start(v1::SubscribeRequest::START_NEW);
    request.set_waited_ms(0);
    request.set_made_at_ms((time() + ahead).time_since_epoch() / 1ms);
    opening = Opening::of(request, {}).value();
  }
  void call_again() {
    request.set_waited_ms(static_cast<std::uint32_t>((network.now - made - lost) / 1ms + 1));
    opening = Opening::of(request, {}).value();
  }
  void save_the_new() {
    network.save(1, kOld + 1, "new");
    network.run(20s);
  }
  void restart(std::size_t index) {
    if (network.node(index).engine) network.kill(index);
    network.start(index);
    ASSERT_TRUE(network.run_until_serving(index));
  }
  absl::Status answer() {
    network.heal();
    return network.run_until([&] { return opens(); }) ? opened.status() : absl::DeadlineExceededError("");
  }
  void be_cut_off() {
    network.isolate({0});
    save_the_old();
    network.run(30s);
  }
  void be_made_while_the_node_is_down() {
    network.kill(0);
    save_the_old();
    make();
    save_the_new();
  }

  v1::SubscribeRequest request;
  Instant made;
  Duration ahead{};  // the reader's wall clock
  Duration origin_behind{};
  Duration lost{};  // by all clocks of the machine that the reader shares with its node
};

TEST_F(AReaderThatKeepsTime, GetsNothingOldAtANodeThatIsCutOff) {
  be_cut_off();
  make();
  wait(1s);
  save_the_new();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, GetsNothingOldAtANodeThatWasJustPaused) {
  std::unique_ptr<engine::Engine> paused = std::move(network.node(0).engine);
  save_the_old();
  network.run(30s);
  network.node(0).engine = std::move(paused);
  make();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThoughItsNodeRestartsBeforeItAnswers) {
  be_cut_off();
  make();
  wait(1s);
  save_the_new();
  network.heal();
  restart(0);
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThatCameWhileItsNodeWasDown) {
  be_made_while_the_node_is_down();
  restart(0);
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThoughItsNodeReturnsWithAnEmptyDisk) {
  be_made_while_the_node_is_down();
  network.wipe(0);
  restart(0);
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThatCameWhileItCouldNotReachItsNode) {
  save_the_old();
  make();
  save_the_new();
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThoughItsMachineWasPausedWithAllItsClocks) {
  be_made_while_the_node_is_down();
  lost = 15s;
  restart(0);
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThoughItsWallClockIsAhead) {
  ahead = 1h;
  be_made_while_the_node_is_down();
  restart(0);
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, GetsNothingOldThoughItsNodesWallClockIsAhead) {
  save_the_old();
  make();
  save_the_new();
  call_again();
  lost = -1h;
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, GetsNothingOldByItsWallClockIfItsFirstCallIsAnswered) {
  ahead = -1h;
  save_the_old();
  make();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, GetsAllOfAMemberThatHasJoinedSince) {
  be_made_while_the_node_is_down();
  restart(0);
  ledger::Roster next = *network.roster;
  next.members.emplace_back(engine::test_member(4)).voter = false;
  ASSERT_TRUE(network[1].set_roster(network.roster = network.enact(next), network.now).ok());
  network.add_node();
  restart(4);
  network.save(4, 1, "new");
  network.run(3s);
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
  EXPECT_EQ(opened.value().cursor.of(member_at(4)).next, 1);
}

TEST_F(AReaderThatKeepsTime, MissesNothingThoughItsFirstCallHasWaitedAtAPausedNode) {
  std::unique_ptr<engine::Engine> paused = std::move(network.node(0).engine);
  save_the_old();
  make();
  save_the_new();
  network.node(0).engine = std::move(paused);
  request.clear_made_at_ms();
  Opening without_a_time = Opening::of(request, {}).value();
  ledger::Cursor begins;
  const auto on_open = [&](auto it) { begins = it.value().cursor; };
  ASSERT_FALSE(without_a_time.open(network[0], on_open, network.now));
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
  ASSERT_TRUE(network.run_until([&] { return without_a_time.open(network[0], on_open, network.now); }));
  EXPECT_EQ(begins.of(member_at(1)).next, 1);
}

TEST_F(AReaderThatKeepsTime, GetsJustTheNewIfItIsMadeWhileAllAreDown) {
  save_the_old();
  for (const std::size_t index : {0, 1, 2, 3}) network.stop(index);
  make();
  network.run(5s);
  network.start_all();
  save_the_new();
  call_again();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AReaderThatKeepsTime, IsRefusedIfAllHaveRestartedSinceANewBatch) {
  save_the_old();
  make();
  save_the_new();
  for (const std::size_t index : {0, 1, 2, 3}) restart(index);
  call_again();
  EXPECT_TRUE(absl::IsFailedPrecondition(answer())) << opened.status();
}

TEST_F(AReaderThatKeepsTime, IsRefusedIfNobodyRemembersItsMakingAndItsNodeHasLostItsCopy) {
  be_made_while_the_node_is_down();
  network.wipe(0);
  for (const std::size_t index : {0, 1, 2, 3}) restart(index);
  call_again();
  EXPECT_TRUE(absl::IsFailedPrecondition(answer())) << opened.status();
}

TEST_F(AReaderThatKeepsTime, IsToldOfNewBatchesThatWereTrimmedWhileItWaited) {
  ledger::Roster next = *network.roster;
  next.retention = 1s;
  ASSERT_TRUE(network[1].set_roster(network.roster = network.enact(next), network.now).ok());
  save_the_old();
  make();
  save_the_new();
  ASSERT_TRUE(network.run_until_trimmed(0, 1, kOld + 2));
  call_again();
  ASSERT_EQ(place_once_all_is_well(), kOld + 1);
  const auto reading = network[0].delivery().subscribe(opened.value(), [] {})->read(SIZE_MAX);
  EXPECT_EQ(reading.value().faults.at(0).kind, custody::StreamFault::Kind::kTrimmed);
}

TEST_F(AReaderThatKeepsTime, NeedNotIfItsConsumerExists) {
  ASSERT_EQ(network.commit(0, "books", {}), absl::OkStatus());
  be_made_while_the_node_is_down();
  for (const std::size_t index : {0, 1, 2, 3}) restart(index);
  request.set_consumer("books");
  call_again();
  EXPECT_EQ(place_once_all_is_well(), 1);
}

using KnownIssueOfANewReader = AReaderThatKeepsTime;

TEST_F(KnownIssueOfANewReader, MissesNothingOfAnOriginWhoseClockIsBehindThoughAllRestart) {
  origin_behind = 1min;
  save_the_old();
  make();
  save_the_new();
  for (const std::size_t index : {0, 1, 2, 3}) restart(index);
  call_again();
  const bool is_refused = absl::IsFailedPrecondition(answer());
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_refused || opened.value().cursor.of(member_at(1)).next <= kOld + 1));
}

TEST_F(ANewReader, ThatIsOlderThanItsNetworkGetsAll) {
  for (const std::size_t index : {0, 1, 2, 3}) network.start(index);
  network.save(1, 1, "new");
  network.run(3s);
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  request.set_waited_ms(60'000);
  opening = Opening::of(request, {}).value();
  EXPECT_EQ(place_once_all_is_well(), 1);
}

TEST_F(ANewReader, ThatKeepsNoTimeIsRefusedAtANodeThatIsCutOff) {
  network.start_all();
  network.run(3s);
  network.isolate({0});
  save_the_old();
  network.run(30s);
  ASSERT_TRUE(opens());
  EXPECT_TRUE(absl::IsFailedPrecondition(opened.status())) << opened.status();
}

TEST(Opening, OfNewBatchesNeedsNoPeerIfNothingCommitsWithoutItsNode) {
  engine::TestNetwork network{2};
  network.start_all();
  network.save(1, 1, "old");
  network.run(3s);
  network.kill(1);
  network.run(30s);
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  ledger::Cursor begins;
  const auto on_open = [&](auto it) { begins = it.value().cursor; };
  ASSERT_TRUE(Opening::of(request, {}).value().open(network[0], on_open, network.now));
  EXPECT_EQ(begins.of(member_at(1)).next, 2);
}

// It calls at a node that has just started, and hears the others only after they have committed more.
class AnEarlyReader : public ANewReader {
 protected:
  void miss_the_old(void (engine::TestNetwork::*take_down)(std::size_t)) {
    network.settings.custody.wall_clock = [this] { return clock; };
    network.start_all();
    network.run(3s);
    (network.*take_down)(0);
    save_the_old();
  }
  void call() {
    network.isolate({0});
    network.start(0);
    wait(1s);
  }
  void save_the_new() {
    network.save(1, kOld + 1, "new");
    wait(10s);
  }
  void restart_the_others() {
    for (const std::size_t index : {1, 2, 3}) network.stop(index), network.start(index);
    wait(10s);
  }

  ledger::WallTime clock = ledger::wall_time(100'000);
};

TEST_F(AnEarlyReader, MissesNothingOfAnOriginWhoseClockIsBehind) {
  miss_the_old(&engine::TestNetwork::stop);
  clock += 5s;
  call();
  clock -= 30s;
  save_the_new();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AnEarlyReader, GetsNothingOldOfAnOriginWhoseClockIsAhead) {
  miss_the_old(&engine::TestNetwork::stop);
  clock -= 30s;
  call();
  save_the_new();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AnEarlyReader, MissesNothingAfterAReboot) {
  miss_the_old(&engine::TestNetwork::stop);
  network.node(0).slate.clear();
  call();
  save_the_new();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AnEarlyReader, MissesNothingAfterLostReplicas) {
  miss_the_old(&engine::TestNetwork::wipe_replicas);
  call();
  save_the_new();
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
}

TEST_F(AnEarlyReader, MissesNothingOfAMemberThatItsNodeDidNotKnow) {
  miss_the_old(&engine::TestNetwork::stop);
  ledger::Roster next = *network.roster;
  next.members.emplace_back(engine::test_member(4)).voter = false;
  ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
  call();
  network.roster = network[1].roster();
  network.add_node();
  network.start(4);
  network.isolate({0});
  ASSERT_TRUE(network.run_until_serving(4));
  network.save(4, 1, "new");
  wait(10s);
  EXPECT_EQ(place_once_all_is_well(), kOld + 1);
  EXPECT_EQ(opened.value().cursor.of(member_at(4)).next, 1);
}

TEST_F(AnEarlyReader, BeginsAtItsNodesOwnEndIfNoVoterRemembersItsCall) {
  miss_the_old(&engine::TestNetwork::stop);
  network.node(0).slate.clear();
  call();
  save_the_new();
  restart_the_others();
  EXPECT_EQ(place_once_all_is_well(), 1);
}

TEST_F(AnEarlyReader, MustCallAgainIfNoVoterRemembersItsCallAndTheReplicasWereLost) {
  miss_the_old(&engine::TestNetwork::wipe_replicas);
  call();
  save_the_new();
  restart_the_others();
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return opens(); }));
  EXPECT_TRUE(absl::IsUnavailable(opened.status())) << opened.status();
}

TEST_F(ANewReader, GetsNothingOldWheneverItComesToARestartedNode) {
  network.start_all();
  network.run(3s);
  network.stop(0);
  save_the_old();
  withhold_blocks();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until([&] {
    engine::NewSearch search;
    const auto place = network[0].find_new(member_at(1), search, network.now);
    EXPECT_EQ(place.value_or(ledger::Position{kOld + 1}).next, kOld + 1);
    return HasFailure() || network.status(0).streams.at(1).next_committed > kOld;
  }));
}

}  // namespace
}  // namespace tallyrun::api
