// A named consumer resumes at its confirmed commit, or gets an error. Nothing that it holds is trimmed.
#include <gmock/gmock.h>

#include "custody/trimming/consumers.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using absl::IsFailedPrecondition;

ledger::Cursor at(std::initializer_list<std::pair<std::size_t, ledger::Sequence>> places) {
  ledger::Cursor cursor;
  for (const auto& [origin, next] : places) cursor.positions[member_at(origin)] = {next};
  return cursor;
}

class Consumer : public testing::Test {
 protected:
  void begin(std::size_t members) {
    network = std::make_unique<TestNetwork>(members);
    network->set_retention(10s);
    network->start_all();
  }
  void commit(std::size_t node, const ledger::Cursor& cursor) {
    for (const auto& [origin, position] : cursor.positions)
      ASSERT_TRUE(network->run_until_held(node, index_of(origin), position.next));
    ASSERT_EQ(network->commit(node, "ledger", cursor), absl::OkStatus());
  }
  // Three batches each, which all then have.
  void fill(const Members& origins) {
    for (const std::size_t origin : origins) {
      for (const std::uint64_t number : {1, 2, 3}) network->save(origin, number, "a");
      ASSERT_TRUE(network->run_until_read({0, 1, 2}, origin, {"a", "a", "a"}));
    }
  }
  absl::Status resume(std::size_t node) { return network->resume(node, "ledger").status(); }
  void restart(std::size_t node) {
    network->kill(node);
    network->start(node);
    ASSERT_TRUE(network->run_until_serving(node));
  }
  void wipe(std::size_t node) {
    network->wipe(node);
    restart(node);
  }
  void enact(const std::function<void(ledger::Roster&)>& change) {
    ledger::Roster next = *network->roster;
    change(next);
    network->roster = network->enact(next);
    ASSERT_TRUE((*network)[0].set_roster(network->roster, network->now).ok());
    network->run(2s);
  }
  void retire_key(std::size_t node) {
    network->node(node).keys = {test_key(node, kNextKey)};
    enact([&](ledger::Roster& roster) {
      roster.members[node].retired_keys = {{roster.members[node].keys.back(), {}}};
      roster.members[node].keys = {test_key(node, kNextKey).public_key()};
    });
  }
  void remove_consumer(std::size_t node, std::string_view name) {
    (*network)[node].remove_consumer(
        std::string{name}, [](const absl::Status&) {}, network->now);
  }
  ledger::Sequence oldest_after_a_while(std::size_t node, std::size_t origin) {
    network->run(40s);
    return network->status(node).streams[origin].first_sequence;
  }

  std::unique_ptr<TestNetwork> network;
};

TEST_F(Consumer, IsNotDoubtedForAnUnsyncedCommitThatAWipedPeerAskedAbout) {
  begin(4);
  fill({1});
  commit(0, at({{1, 2}}));
  network->passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries<quorum::AttestationQuery>(datagram);
  };
  network->wipe(3);
  network->start(3);
  network->run(1s);
  network->node(0).busy_executor = custody::Executor::kSync;
  (*network)[0].commit(
      "ledger", at({{1, 3}}), [](const absl::Status&) {}, network->now);
  network->run(2s);
  network->passes = [](auto...) { return true; };
  network->run(2s);
  network->node(0).waiting.clear();
  network->node(0).busy_executor.reset();
  network->lose_power(0);
  restart(0);
  network->run(2s);
  EXPECT_EQ(resume(0), absl::OkStatus());
}

TEST_F(Consumer, ThatNamesAnUnknownMemberIsNotRefusedByANodeThatMayLackARoster) {
  begin(4);
  network->kill(2);
  network->start(2);
  EXPECT_TRUE(absl::IsUnavailable(network->commit(2, "ledger", at({{4, 1}}))));
  ASSERT_TRUE(network->run_until_serving(2));
  EXPECT_TRUE(absl::IsInvalidArgument(network->commit(2, "ledger", at({{4, 1}}))));
}

TEST_F(Consumer, HoldsAStreamThatItsRewindLeftOutUntilACommitNamesIt) {
  begin(3);
  fill({1, 2});
  commit(0, at({{1, 4}, {2, 4}}));
  ASSERT_EQ(network->commit(0, "ledger", at({{1, 2}}), custody::Rewind::kAllowed), absl::OkStatus());
  restart(0);
  EXPECT_EQ(network->resume(0, "ledger").value().of(member_at(2)).next, 4);
  for (const std::size_t node : {0, 1, 2}) EXPECT_EQ(oldest_after_a_while(node, 2), 1);
  commit(0, at({{2, 3}}));
  EXPECT_EQ(oldest_after_a_while(1, 2), 3);
}

TEST_F(Consumer, HoldsALaterMembersStreamThoughItsRewindMovesNothing) {
  begin(3);
  fill({1, 2});
  commit(0, at({{1, 4}, {2, 4}}));
  ASSERT_EQ(network->commit(0, "ledger", at({{1, 4}}), custody::Rewind::kAllowed), absl::OkStatus());
  EXPECT_EQ(oldest_after_a_while(1, 2), 1);
}

TEST_F(Consumer, HoldsNothingMoreIfEachRewindGoesForwardInOneStream) {
  begin(3);
  fill({1, 2});
  for (const std::size_t origin : {2, 1})
    ASSERT_EQ(network->commit(0, "ledger", at({{origin, 4}}), custody::Rewind::kAllowed), absl::OkStatus());
  for (const std::size_t origin : {1, 2}) EXPECT_EQ(oldest_after_a_while(1, origin), 4);
}

TEST_F(Consumer, IsRewoundInOneStreamThoughAnotherIsTrimmed) {
  begin(3);
  fill({1, 2});
  commit(0, at({{1, 1}, {2, 3}}));
  ASSERT_EQ(oldest_after_a_while(0, 2), 3);
  EXPECT_EQ(network->commit(0, "ledger", at({{1, 1}}), custody::Rewind::kAllowed), absl::OkStatus());
}

TEST_F(Consumer, CannotPassTheEndOfItsNodesOwnStream) {
  begin(3);
  network->save(0, 1, "read");
  commit(0, at({{0, 2}}));
  EXPECT_TRUE(IsFailedPrecondition(network->commit(0, "ledger", at({{0, 3}}))));
  network->save(0, 2, "unread");
  EXPECT_EQ(oldest_after_a_while(0, 0), 2);
  EXPECT_EQ(network->resume(0, "ledger", {{member_at(0)}}).value(), at({{0, 2}}));
}

TEST_F(Consumer, CannotPassItsNodesCopyOfOneStreamButMovesInTheOthers) {
  begin(3);
  fill({0, 1});
  ASSERT_TRUE(network->run_until_committed({2}, 1, {"a", "a", "a"}));
  const ledger::Cursor ahead = at({{0, 5}, {1, 4}, {2, 1}});
  EXPECT_TRUE(absl::IsUnavailable(network->commit(2, "ledger", ahead)));
  EXPECT_EQ(network->resume(2, "ledger").value(), at({{0, 1}, {1, 4}, {2, 1}}));
  network->save(0, 4, "a");
  commit(2, ahead);
  EXPECT_EQ(network->resume(2, "ledger").value(), ahead);
}

TEST_F(Consumer, ThatBeganAheadOfItsNodeIsNotResumedByNameBeforeItHasCommitted) {
  begin(3);
  ASSERT_TRUE((*network)[2].enrol("ledger", at({{0, 3}}), custody::Scope::kAllStreams, network->now).ok());
  fill({0});
  EXPECT_TRUE(IsFailedPrecondition(resume(2)));
  EXPECT_EQ(oldest_after_a_while(0, 0), 1);
  commit(2, at({{0, 4}}));
  EXPECT_EQ(resume(2), absl::OkStatus());
}

TEST_F(Consumer, GoesBackOnlyIfItsCommitAsksForThat) {
  begin(3);
  fill({0});
  commit(2, at({{0, 4}}));
  EXPECT_TRUE(IsFailedPrecondition(network->commit(2, "ledger", at({{0, 2}}))));
  EXPECT_EQ(network->resume(2, "ledger", {{member_at(0)}}).value(), at({{0, 4}}));
  EXPECT_EQ(network->commit(2, "ledger", at({{0, 2}}), custody::Rewind::kAllowed), absl::OkStatus());
  EXPECT_EQ(network->resume(2, "ledger", {{member_at(0)}}).value(), at({{0, 2}}));
}

TEST_F(Consumer, IsNeitherRemovedNorDeniedByANodeThatMayYetRecoverIt) {
  begin(4);
  commit(2, at({{0, 1}}));
  const auto copy = network->node(2).disk.snapshot();
  network->run(5s);
  for (const bool is_empty : {false, true}) {
    is_empty ? network->wipe(2) : network->rewind(2, *copy);
    network->start(2);
    std::optional<absl::Status> removed;
    (*network)[2].remove_consumer(
        "ledger", [&](absl::Status status) { removed = std::move(status); }, network->now);
    ASSERT_TRUE(network->run_until([&] { return removed.has_value(); }));
    EXPECT_TRUE(absl::IsUnavailable(*removed)) << *removed;
    ASSERT_TRUE(network->run_until_serving(2));
  }
}

TEST_F(Consumer, ACommitOfOneStreamDoesNotHideTheLossOfTheOthers) {
  begin(3);
  fill({0, 1});
  commit(2, at({{0, 3}, {1, 3}}));
  wipe(2);
  commit(2, at({{0, 4}}));
  restart(2);
  EXPECT_THAT(resume(2).ToString(), testing::HasSubstr("has read the streams of m1, m2;"));
  EXPECT_TRUE((*network)[2].consumers().at(0).rewound);
  EXPECT_EQ(network->resume(2, "ledger", {{member_at(0)}}).value(), at({{0, 4}}));

  commit(2, at({{1, 3}, {2, 1}}));
  EXPECT_EQ(network->resume(2, "ledger").value(), at({{0, 4}, {1, 3}, {2, 1}}));
  EXPECT_FALSE((*network)[2].consumers().at(0).rewound);
}

TEST_F(Consumer, OfOneStreamIsNotWidenedByItsFirstCommitAfterAWipe) {
  begin(3);
  ASSERT_TRUE((*network)[2].enrol("ledger", at({{0, 1}}), custody::Scope::kNamedStreams, network->now).ok());
  commit(2, at({{0, 1}}));
  wipe(2);
  commit(2, at({{0, 1}}));
  ASSERT_TRUE(network->resume(2, "ledger", {{member_at(0)}}).ok());
  network->save(1, 1, "a");
  EXPECT_EQ(oldest_after_a_while(1, 1), 2);
}

// After a wipe, a consumer of all streams comes back one stream at a time. Then a member joins.
class ReturningConsumer : public Consumer {
 protected:
  void SetUp() override {
    begin(3);
    commit(2, {});
    wipe(2);
  }
  void read_one_stream(std::size_t origin) {
    ASSERT_TRUE(network->resume(2, "ledger", {{member_at(origin)}, at({{origin, 1}})}).ok());
  }
  bool holds_a_newcomers_stream() {
    enact([](ledger::Roster& roster) { roster.members.push_back(test_member(3)); });
    network->add_node();
    network->start(3);
    EXPECT_TRUE(network->run_until_serving(3));
    network->save(3, 1, "unread");
    return oldest_after_a_while(2, 3) == 1;
  }
};

TEST_F(ReturningConsumer, ThatHasCommittedEveryStreamIsNotNarrowedByAReaderOfOne) {
  commit(2, at({{0, 1}, {1, 1}, {2, 1}}));
  read_one_stream(0);
  EXPECT_TRUE(holds_a_newcomers_stream());
}

TEST_F(ReturningConsumer, ThatHasAReaderForEachStreamIsOneOfAllAgain) {
  for (const std::size_t origin : {0, 1, 2}) read_one_stream(origin);
  EXPECT_TRUE(holds_a_newcomers_stream());
}

TEST_F(ReturningConsumer, IsOneOfAllThoughItIsBackForOnlyOne) {
  read_one_stream(0);
  EXPECT_TRUE(holds_a_newcomers_stream());
}

TEST_F(ReturningConsumer, ThatNamesEveryStreamWhileTheNodeRecoversIsOneOfAllAgain) {
  commit(2, at({{0, 1}, {1, 1}, {2, 1}}));
  network->run(10s);
  network->wipe(2);
  network->start(2);
  ASSERT_TRUE((*network)[2]
                  .enrol("ledger", at({{0, 1}, {1, 1}, {2, 1}}), custody::Scope::kNamedStreams, network->now)
                  .ok());
  ASSERT_TRUE(network->run_until_serving(2));
  EXPECT_TRUE(holds_a_newcomers_stream());
}

TEST_F(Consumer, NorDoesOneThatComesWhileTheNodeRecoversFromAnOldDisk) {
  begin(3);
  fill({0, 1});
  commit(2, {});
  const auto backup = network->node(2).disk.snapshot();
  commit(2, at({{0, 3}, {1, 3}}));
  network->rewind(2, *backup);
  network->start(2);
  commit(2, at({{0, 4}}));
  EXPECT_TRUE(IsFailedPrecondition(resume(2)));
}

TEST_F(Consumer, ThatWasLostMustBringEveryPosition) {
  begin(3);
  fill({0, 1});
  commit(2, at({{0, 3}, {1, 3}}));
  wipe(2);
  for (const std::size_t origin : {0, 1})
    ASSERT_TRUE(network->run_until([&] { return network->status(2).streams[origin].next_committed >= 3; }));
  EXPECT_TRUE(IsFailedPrecondition(network->resume(2, "ledger", {.cursor = at({{0, 3}})}).status()));
  const ledger::Cursor whole = at({{0, 3}, {1, 3}, {2, 1}});
  EXPECT_EQ(network->resume(2, "ledger", {.cursor = whole}).value(), whole);
  EXPECT_EQ(network->resume(2, "ledger").value(), whole);
}

TEST_F(Consumer, OfSomeStreamsHoldsThoseThatAnOldDiskDoesNotShow) {
  begin(3);
  ASSERT_TRUE((*network)[2].enrol("ledger", at({{0, 1}}), custody::Scope::kNamedStreams, network->now).ok());
  network->run(2s);
  const auto backup = network->node(2).disk.snapshot();
  commit(2, at({{1, 1}}));
  network->save(1, 1, "a");
  network->rewind(2, *backup);
  restart(2);
  EXPECT_EQ(oldest_after_a_while(1, 1), 1);
}

// As two readers that share a name, of which one is back sooner.
TEST_F(Consumer, ThatIsBackForOneStreamStillHoldsTheOthersUntilAnOperatorSaysSo) {
  begin(3);
  commit(2, {});
  network->save(1, 1, "a");
  wipe(2);
  ASSERT_TRUE(network->resume(2, "ledger", {{member_at(0)}, at({{0, 1}})}).ok());
  EXPECT_EQ(oldest_after_a_while(1, 1), 1);
  EXPECT_EQ((*network)[2].consumers().at(0).name, "ledger");

  remove_consumer(2, "ledger");
  EXPECT_EQ(oldest_after_a_while(1, 1), 2);
  EXPECT_THAT((*network)[2].consumers(), testing::IsEmpty());
}

TEST_F(Consumer, IsNotForgottenBecauseItsNodesKeyWasRetired) {
  begin(3);
  commit(2, {});
  network->save(0, 1, "a");
  network->wipe(2);
  retire_key(2);
  restart(2);
  EXPECT_TRUE(IsFailedPrecondition(resume(2)));
  wipe(2);
  EXPECT_TRUE(IsFailedPrecondition(resume(2))) << "the doubt itself must outlive a disk";

  EXPECT_EQ(oldest_after_a_while(0, 0), 1);
  commit(2, at({{0, 2}, {1, 1}, {2, 1}}));
  EXPECT_EQ(oldest_after_a_while(0, 0), 2);
  EXPECT_TRUE(absl::IsNotFound(network->resume(2, "other").status()));
}

TEST_F(Consumer, DoesNotGoBackWithAnOldDiskBecauseItsNodesKeyWasRetired) {
  begin(3);
  fill({0});
  commit(2, at({{0, 2}}));
  const auto backup = network->node(2).disk.snapshot();
  commit(2, at({{0, 3}}));
  network->rewind(2, *backup);
  retire_key(2);
  restart(2);
  EXPECT_TRUE(IsFailedPrecondition(resume(2)));
}

TEST_F(Consumer, IsNotForgottenBecauseItsKeeperWasWipedToo) {
  begin(4);
  network->isolate({0});
  commit(2, {});
  for (const std::size_t node : {1, 2}) network->wipe(node);
  network->heal();
  network->start(1);
  restart(2);
  EXPECT_TRUE(IsFailedPrecondition(resume(2)));
}

TEST_F(Consumer, IsNotForgottenBecauseItsKeeperWasRemoved) {
  begin(4);
  network->isolate({0});
  commit(2, {});
  network->kill(1);
  network->wipe(2);
  network->heal();
  enact([](ledger::Roster& roster) {
    roster.former_members.push_back(roster.members[1]);
    roster.members.erase(roster.members.begin() + 1);
  });
  restart(2);
  EXPECT_TRUE(IsFailedPrecondition(resume(2)));
}

// Only m3 is left to show that the disk is old.
TEST_F(Consumer, DoesNotGoBackWithAnOldDiskBecauseItsKeeperWasWiped) {
  begin(4);
  fill({1});
  commit(0, at({{1, 1}}));
  network->kill(2);
  const auto copy = network->node(0).disk.snapshot();
  commit(0, at({{1, 2}}));
  network->rewind(0, *copy);
  network->node(0).slate.clear();
  network->wipe(1);
  network->kill(3);
  network->start_all();
  EXPECT_TRUE(IsFailedPrecondition(resume(0))) << resume(0);
}

TEST_F(Consumer, NoneIsSuspectedAfterTwoNodesWereWiped) {
  begin(6);
  network->run(2s);
  for (const std::size_t node : {3, 4}) network->wipe(node);
  network->start(3);
  restart(4);
  EXPECT_TRUE(absl::IsNotFound(resume(4)));
  EXPECT_THAT((*network)[4].consumers(), testing::IsEmpty());
}

TEST_F(Consumer, ThatWasLostCanBeRemovedByItsName) {
  begin(3);
  commit(2, {});
  wipe(2);
  remove_consumer(2, "ledger");
  EXPECT_TRUE(absl::IsNotFound(resume(2)));
}

TEST_F(Consumer, IsNotSaidToBeGoneBeforeItsRemovalIsConfirmed) {
  begin(3);
  commit(2, {});
  const auto remove = [&] {
    std::optional<absl::Status> answer;
    (*network)[2].remove_consumer(
        "ledger", [&](absl::Status status) { answer = std::move(status); }, network->now);
    EXPECT_TRUE(network->run_until([&] { return answer.has_value(); }));
    return answer.value().code();
  };
  network->isolate({2});
  EXPECT_EQ(remove(), absl::StatusCode::kUnavailable);
  EXPECT_EQ(remove(), absl::StatusCode::kUnavailable);
  network->heal();
  ASSERT_TRUE(network->run_until_serving(2));
  EXPECT_EQ(remove(), absl::StatusCode::kNotFound);
}

// m1 holds the batch back, so there is no floor. But m2 has agreed to one.
TEST_F(Consumer, IsToldIfItsNodeHasAgreedToTrimWhatItWouldHold) {
  begin(3);
  commit(1, {});
  network->save(0, 1, "a");
  ASSERT_EQ(oldest_after_a_while(0, 0), 1);
  restart(2);
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_TRUE(absl::IsOutOfRange(network->commit(2, "ledger", {})));
  commit(2, at({{0, 2}}));
  EXPECT_TRUE(absl::IsOutOfRange(network->commit(2, "ledger", at({{0, 1}}), custody::Rewind::kAllowed)));
}

TEST_F(Consumer, IsRefusedWhatItsNodeHadAgreedToTrimOnADiskThatIsLost) {
  begin(3);
  commit(1, {});
  network->save(0, 1, "a");
  ASSERT_EQ(oldest_after_a_while(0, 0), 1);
  network->wipe(2);
  network->start(2);
  EXPECT_TRUE(absl::IsOutOfRange(network->commit(2, "ledger", {})));
  commit(2, at({{0, 2}}));
  commit(1, at({{0, 2}}));
  EXPECT_EQ(oldest_after_a_while(0, 0), 2);
}

// While it is down, the others release what it holds. It must not take that for older than its commit.
TEST_F(Consumer, ThatWasInTimeAfterAWipeIsStillInTimeAfterACrash) {
  begin(3);
  network->save(1, 1, "a");
  network->wipe(0);
  network->start(0);
  ASSERT_TRUE(network->run_until([&] { return network->state(0) == custody::State::kStarting; }));
  ASSERT_TRUE(network->run_until([&] { return network->status(0).streams[0].current; }));
  network->kill(2);
  absl::Status status;
  do status = network->commit(0, "ledger", at({{1, 1}}));
  while (absl::IsUnavailable(status));
  ASSERT_EQ(status, absl::OkStatus());
  network->kill(0);
  network->start(2);
  network->run(30s);
  restart(0);
  network->run(5s);
  commit(0, at({{1, 1}}));
}

TEST_F(Consumer, IsConfirmedAfterAWipeOnlyOnceItsNodeHasTheFloors) {
  begin(3);
  network->save(1, 1, "a");
  for (const std::size_t node : {0, 1, 2}) ASSERT_TRUE(network->run_until_trimmed(node, 1, 2));
  network->passes = [](std::size_t, std::size_t, ByteView datagram) {
    return !carries<custody::Fragment>(datagram);
  };
  wipe(0);
  std::optional<absl::Status> answer;
  (*network)[0].commit(
      "ledger", at({{1, 1}}), [&](absl::Status status) { answer = std::move(status); }, network->now);
  network->run(1s);
  EXPECT_EQ(answer, std::nullopt);
  network->passes = [](auto...) { return true; };
  ASSERT_TRUE(network->run_until([&] { return answer.has_value(); }));
  EXPECT_TRUE(absl::IsOutOfRange(*answer));
}

// The batch is saved after the wipe, so the lost disk cannot have released it.
TEST_F(Consumer, ThatWasCurrentIsNotLateBecauseItsNodeWasAwayForLong) {
  begin(3);
  commit(2, {});
  network->wipe(2);
  network->save(0, 1, "a");
  network->run(40s);
  restart(2);
  commit(2, at({{0, 1}, {1, 1}, {2, 1}}));
  EXPECT_EQ(oldest_after_a_while(0, 0), 1);
}

TEST_F(Consumer, IsNotHandedACursorThatAKillTakesBack) {
  begin(3);
  fill({0});
  commit(1, at({{0, 2}}));
  (*network)[1].commit(
      "ledger", at({{0, 3}}), [](const absl::Status&) {}, network->now);
  EXPECT_EQ((*network)[1].consumers().at(0).cursor, at({{0, 2}})) << "the list shows what is stored";
  const ledger::Cursor before = network->resume(1, "ledger").value();
  restart(1);
  EXPECT_EQ(network->resume(1, "ledger").value(), before);
  EXPECT_EQ(before.of(member_at(0)).next, 3);
}

TEST_F(Consumer, IsNotDoubtedAfterALossOfPowerBecauseAPeerWasWipedBefore) {
  for (const bool is_peer_back_in_between : {true, false}) {
    begin(3);
    commit(1, at({{0, 1}}));
    network->wipe(2);
    if (is_peer_back_in_between) network->start(2);
    network->run(10s);
    network->kill(1);
    network->node(1).slate.clear();
    network->node(1).disk.lose_power();
    if (!is_peer_back_in_between) network->start(2);
    restart(1);
    EXPECT_EQ(resume(1), absl::OkStatus());
    EXPECT_EQ((*network)[1].consumers().size(), 1);
  }
}

TEST_F(Consumer, IsConfirmedByAQuorumAndNotByAMajority) {
  begin(5);
  network->run(2s);
  network->isolate({3, 4});
  EXPECT_TRUE(absl::IsUnavailable(network->commit(0, "ledger", {})));
  network->isolate({4});
  network->run(5s);
  EXPECT_EQ(network->commit(0, "ledger", {}), absl::OkStatus());
}

TEST_F(Consumer, OutlastsEveryDiskWhileItsNodeIsAway) {
  begin(4);
  commit(2, {});
  network->save(2, 1, "own");
  network->save(0, 1, "unread");
  ASSERT_TRUE(network->run_until_read({0, 1, 3}, 0, {"unread"}));
  network->wipe(2);
  for (const std::size_t voter : {0, 1, 3}) {
    network->wipe(voter);
    network->start(voter);
    network->run(20s);
  }
  restart(2);
  EXPECT_TRUE(IsFailedPrecondition(resume(2))) << resume(2);
  EXPECT_EQ(oldest_after_a_while(0, 0), 1);
}

TEST_F(Consumer, IsHandedOverToNewVoters) {
  begin(8);
  const auto let_vote = [&](std::size_t first) {
    enact([&](ledger::Roster& roster) {
      for (std::size_t index = 0; index < 8; ++index)
        roster.members[index].voter = index >= first && index < first + 4;
    });
    network->run(20s);
  };
  let_vote(0);
  commit(3, {});
  network->wipe(3);
  let_vote(4);
  restart(3);
  EXPECT_TRUE(IsFailedPrecondition(resume(3))) << resume(3);
}

TEST_F(Consumer, WithALongNameAmongManyComesBackUnderAShortOne) {
  begin(3);
  const auto name_of = [](std::size_t index) { return fmt::format("{:x>64}", index); };
  for (std::size_t index = 0; index < custody::Consumers::kCountMax; ++index)
    ASSERT_EQ(network->commit(2, name_of(index), {}), absl::OkStatus());
  wipe(2);
  EXPECT_TRUE(IsFailedPrecondition(network->resume(2, name_of(0)).status()));
  EXPECT_EQ(network->commit(2, name_of(0), at({{0, 1}, {1, 1}, {2, 1}})), absl::OkStatus());
  EXPECT_EQ(network->resume(2, name_of(0)).status(), absl::OkStatus());
  remove_consumer(2, name_of(1));
  network->run(2s);
  remove_consumer(2, (*network)[2].consumers().back().name);
  network->run(2s);
  EXPECT_EQ((*network)[2].consumers().size(), custody::Consumers::kCountMax - 2);
  EXPECT_THAT((*network)[2].consumers().back().name, testing::StartsWith("~"));
}

TEST_F(Consumer, ThatBeganAheadOfItsNodeIsNotToldOfALostDisk) {
  begin(3);
  ASSERT_TRUE((*network)[2].enrol("ledger", at({{0, 3}}), custody::Scope::kAllStreams, network->now).ok());
  network->run(2s);
  restart(2);
  EXPECT_FALSE((*network)[2].consumers().at(0).rewound);
  EXPECT_THAT(resume(2).ToString(), testing::HasSubstr("began ahead"));
}

TEST_F(Consumer, ThatBeganAfterABatchWhichAwaitedVotesResumesThere) {
  begin(4);
  network->isolate({0, 1});
  network->save(0, 1, "a");
  ASSERT_TRUE(network->run_until_held(1, 0, 2));
  ASSERT_TRUE((*network)[1].enrol("ledger", at({{0, 2}}), custody::Scope::kAllStreams, network->now).ok());
  network->heal();
  network->run(5s);
  EXPECT_FALSE((*network)[1].consumers().at(0).rewound);
  EXPECT_EQ(network->resume(1, "ledger", {{member_at(0)}}), absl::StatusOr<ledger::Cursor>{at({{0, 2}})});
}

// Only m3 knows of the second commit.
TEST_F(Consumer, DoesNotGoBackWithTwoBackupsBesideAVoterThatWasAway) {
  begin(4);
  fill({3});
  commit(0, at({{3, 2}}));
  network->stop(2);
  const std::array backups{network->node(0).disk.snapshot(), network->node(1).disk.snapshot()};
  commit(0, at({{3, 4}}));
  network->stop(3);
  for (const std::size_t node : {0, 1}) {
    network->rewind(node, *backups[node]);
    network->node(node).slate.clear();
  }
  for (const std::size_t node : {0, 1, 2}) network->start(node);
  network->run(30s);
  EXPECT_TRUE(absl::IsUnavailable(resume(0))) << resume(0);
  network->start(3);
  ASSERT_TRUE(network->run_until_serving(0));
  EXPECT_TRUE(IsFailedPrecondition(resume(0))) << resume(0);
}

TEST_F(Consumer, OutlastsACrashOfTheLastMember) {
  begin(2);
  enact([](ledger::Roster& roster) { roster.members[1].leaving = true; });
  network->run(10s);
  enact([](ledger::Roster& roster) {
    roster.former_members.push_back(roster.members[1]);
    roster.members.pop_back();
  });
  network->kill(1);
  network->save(0, 1, "a");
  commit(0, at({{0, 2}}));
  restart(0);
  EXPECT_EQ(resume(0), absl::OkStatus());
}

TEST_F(Consumer, IsNotMovedAfterARewindOrRemovalByACommitThatAwaitedVotes) {
  for (const custody::Rewind rewind : {custody::Rewind::kAllowed, custody::Rewind::kRefused}) {
    begin(4);
    fill({0});
    commit(1, at({{0, 3}}));
    network->isolate({0, 1});
    network->save(0, 4, "a");
    ASSERT_TRUE(network->run_until_held(1, 0, 5));
    const auto ignore = [](const absl::Status&) {};
    (*network)[1].commit("ledger", at({{0, 5}}), ignore, network->now);
    if (rewind == custody::Rewind::kRefused) remove_consumer(1, "ledger");
    (*network)[1].commit("ledger", at({{0, 2}}), ignore, network->now, custody::Scope::kAllStreams, rewind);
    network->heal();
    network->run(8s);
    EXPECT_EQ(network->resume(1, "ledger").value().of(member_at(0)).next, 2);
  }
}

class OwnedConsumer : public Consumer {
 protected:
  void SetUp() override { begin(3); }

  absl::StatusCode commit_as(const custody::Caller& caller, const std::string& name) {
    std::optional<absl::Status> status;
    const auto act = [&] {
      (*network)[2].commit(
          name, at({{0, 1}, {1, 1}, {2, 1}}), [&](const absl::Status& it) { status = it; }, network->now);
    };
    if (const absl::Status allowed = (*network)[2].act_as(caller, name, act, network->now); !allowed.ok())
      return allowed.code();
    EXPECT_TRUE(network->run_until([&] { return status.has_value(); }));
    return status.value().code();
  }
  static std::string long_name(std::size_t index) { return fmt::format("{:x>64}", index); }
};

TEST_F(OwnedConsumer, StaysItsOwnersThroughLostDisks) {
  ASSERT_EQ(commit_as({"ledger"}, "books"), absl::StatusCode::kOk);
  wipe(2);
  network->run(2s);
  network->wipe(2);
  network->start(2);
  EXPECT_EQ(commit_as({"audit"}, "books"), absl::StatusCode::kUnavailable);
  ASSERT_TRUE(network->run_until_serving(2));
  EXPECT_EQ(commit_as({"audit"}, "books"), absl::StatusCode::kPermissionDenied);
  EXPECT_EQ(commit_as({"ledger"}, "books"), absl::StatusCode::kOk);
}

TEST_F(OwnedConsumer, IsNotDeniedToItsOwnerOnTheWordOfAnOldDisk) {
  ASSERT_EQ(commit_as({"old"}, "books"), absl::StatusCode::kOk);
  const auto backup = network->node(2).disk.snapshot();
  remove_consumer(2, "books");
  ASSERT_EQ(commit_as({"ledger"}, "books"), absl::StatusCode::kOk);
  network->rewind(2, *backup);
  network->start(2);
  EXPECT_EQ(commit_as({"ledger"}, "books"), absl::StatusCode::kUnavailable);
  ASSERT_TRUE(network->run_until_serving(2));
  EXPECT_EQ(commit_as({"ledger"}, "books"), absl::StatusCode::kOk);
}

TEST_F(OwnedConsumer, HoldsBlocksWithoutBatchesIfItKeepsWholeBlocks) {
  const auto watermark_after_a_while = [&] {
    network->run(40s);
    return network->status(2).streams[0].watermark;
  };
  const auto archive_up_to = [&](std::uint64_t height) {
    return commit_as({.mark = 2026, .heights = {{member_at(0), height}}}, "archive");
  };
  enact([](ledger::Roster& roster) { roster.order_from.emplace(); });
  ASSERT_EQ(archive_up_to(0), absl::StatusCode::kOk);
  fill({1});  // so the first member writes the order's entries
  EXPECT_EQ(watermark_after_a_while(), 0);
  restart(2);
  EXPECT_EQ(watermark_after_a_while(), 0);
  ASSERT_EQ(archive_up_to(1), absl::StatusCode::kOk);
  EXPECT_EQ(watermark_after_a_while(), 1);
}

TEST_F(OwnedConsumer, KeepsItsMarkThroughAnOldDiskAndALostOne) {
  ASSERT_EQ(commit_as({.mark = 2026}, "archive"), absl::StatusCode::kOk);
  const auto backup = network->node(2).disk.snapshot();
  remove_consumer(2, "archive");
  ASSERT_EQ(commit_as({.mark = 2027}, "archive"), absl::StatusCode::kOk);
  for (const bool is_lost : {true, false}) {
    is_lost ? network->wipe(2) : network->rewind(2, *backup);
    network->start(2);
    EXPECT_EQ(commit_as({.mark = 2025}, "archive"), absl::StatusCode::kUnavailable);
    ASSERT_TRUE(network->run_until_serving(2));
    EXPECT_EQ(commit_as({.mark = 2026}, "archive"), absl::StatusCode::kAlreadyExists);
    EXPECT_EQ(commit_as({.mark = 2027}, "archive"), absl::StatusCode::kOk);
  }
}

TEST_F(OwnedConsumer, StaysItsOwnersAmongTheMostThatANodeKeeps) {
  for (std::size_t index = 0; index < custody::Consumers::kCountMax; ++index)
    ASSERT_EQ(commit_as({long_name(0)}, long_name(index)), absl::StatusCode::kOk);
  wipe(2);
  EXPECT_EQ(commit_as({long_name(1)}, long_name(9)), absl::StatusCode::kPermissionDenied);
  EXPECT_EQ(commit_as({long_name(0)}, long_name(9)), absl::StatusCode::kOk);
}

// Each pair has one tag.
const std::string kBooks = "books", kLikeBooks = "report-1192134206";
const std::string kLongName = "general-ledger-of-the-bank-10430",
                  kLikeLongName = "general-ledger-of-the-bank-48501";

class ConsumerBesideALookalike : public OwnedConsumer, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    OwnedConsumer::SetUp();
    ASSERT_EQ(custody::alias_of(kBooks), custody::alias_of(kLikeBooks));
    ASSERT_EQ(custody::alias_of(kLongName), custody::alias_of(kLikeLongName));
  }
  // They leave the attestation no room for long names.
  void add_others(const std::string& client) {
    for (std::size_t index = 0; index < GetParam(); ++index)
      ASSERT_EQ(commit_as({client}, long_name(index)), absl::StatusCode::kOk);
  }
  void expect_owner(const std::string& name, const std::string& owner, const std::string& other) {
    EXPECT_TRUE(IsFailedPrecondition(network->resume(2, name).status())) << name;
    EXPECT_EQ(commit_as({other}, name), absl::StatusCode::kPermissionDenied) << name;
    EXPECT_EQ(commit_as({owner}, name), absl::StatusCode::kOk) << name;
  }
};
INSTANTIATE_TEST_SUITE_P(Among, ConsumerBesideALookalike, testing::Values(0, 50));

TEST_P(ConsumerBesideALookalike, OfItsNameStaysItsOwners) {
  for (const std::string& name : {kBooks, kLongName})
    ASSERT_EQ(commit_as({"ledger"}, name), absl::StatusCode::kOk);
  for (const std::string& name : {kLikeBooks, kLikeLongName})
    ASSERT_EQ(commit_as({"reports"}, name), absl::StatusCode::kOk);
  add_others("reports");
  wipe(2);
  for (const std::string& name : {kBooks, kLongName}) expect_owner(name, "ledger", "reports");
  for (const std::string& name : {kLikeBooks, kLikeLongName}) expect_owner(name, "reports", "ledger");
}

TEST_P(ConsumerBesideALookalike, OnAnOldDiskStaysItsOwners) {
  ASSERT_EQ(commit_as({"reports"}, kLikeLongName), absl::StatusCode::kOk);
  const auto backup = network->node(2).disk.snapshot();
  remove_consumer(2, kLikeLongName);
  ASSERT_EQ(commit_as({"ledger"}, kLongName), absl::StatusCode::kOk);
  add_others("reports");
  network->rewind(2, *backup);
  restart(2);
  expect_owner(kLongName, "ledger", "reports");
}

TEST_P(ConsumerBesideALookalike, OfItsOwnerStaysItsOwners) {
  ASSERT_EQ(commit_as({kLongName}, "books"), absl::StatusCode::kOk);
  ASSERT_EQ(commit_as({kLikeLongName}, "audit"), absl::StatusCode::kOk);
  add_others(kLikeLongName);
  wipe(2);
  EXPECT_EQ(commit_as({custody::alias_of(kLongName)}, "books"), absl::StatusCode::kPermissionDenied);
  expect_owner("books", kLongName, kLikeLongName);
  expect_owner("audit", kLikeLongName, kLongName);
}

TEST_F(OwnedConsumer, StaysItsOwnersHoweverManyOfAnothersNamesLookAlike) {
  ASSERT_EQ(commit_as({"ledger"}, "general-ledger"), absl::StatusCode::kOk);
  std::map<std::string, std::string> by_tag;
  for (std::size_t index = 0, pairs = 0; pairs < 8; ++index) {
    const auto [first, is_new] = by_tag.emplace(custody::alias_of(long_name(index)), long_name(index));
    if (is_new) continue;
    for (const std::string& name : {first->second, long_name(index)})
      ASSERT_EQ(commit_as({"reports"}, name), absl::StatusCode::kOk);
    ++pairs;
  }
  wipe(2);
  EXPECT_EQ(commit_as({"reports"}, "general-ledger"), absl::StatusCode::kPermissionDenied);
  EXPECT_EQ(commit_as({"ledger"}, "general-ledger"), absl::StatusCode::kOk);
}

TEST(ConsumersThatAnEarlierReleaseAttestedByOneTag, AreLeftToAnOperator) {
  const std::string tag = custody::alias_of(kLongName);
  const auto consumers =
      custody::unpack({{.name = tag, .owner = "ledger"}, {.name = tag, .owner = "reports"}});
  ASSERT_EQ(consumers.size(), 1U);
  EXPECT_EQ(consumers.front().name, quorum::kUnknownConsumers);
  EXPECT_EQ(consumers.front().owner, custody::kUnknownOwner);
}

TEST_F(OwnedConsumer, WaitsForAnOperatorIfTheVotersHadNoRoomForItsOwner) {
  for (std::size_t index = 0; index < custody::Consumers::kCountMax; ++index)
    ASSERT_EQ(commit_as({long_name(index)}, long_name(index)), absl::StatusCode::kOk);
  wipe(2);
  EXPECT_EQ(commit_as({long_name(1)}, long_name(9)), absl::StatusCode::kPermissionDenied);
  EXPECT_EQ(commit_as({"admin", /*is_operator=*/true}, long_name(9)), absl::StatusCode::kOk);
  EXPECT_EQ(commit_as({long_name(9)}, long_name(9)), absl::StatusCode::kOk);
}

}  // namespace
}  // namespace tallyrun::engine
