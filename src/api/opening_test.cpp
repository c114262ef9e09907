#include "api/opening.h"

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

TEST(Opening, OfNewBatchesAtAStartingNodeSkipsNoneThatReplaceItsTail) {
  engine::TestNetwork network{4};
  network.start_all();
  network.isolate({0, 1});
  network.save(1, 1, "orphan");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"orphan"}));
  network.stop(0);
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
  ASSERT_EQ(reading.value().faults.size(), 1U);
  EXPECT_EQ(reading->faults[0].kind, custody::StreamFault::Kind::kOtherHistory);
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

}  // namespace
}  // namespace tallyrun::api
