// Floors among honest members whose roster changes, or whose disks are lost.
#include <gmock/gmock.h>

#include "engine/test_lists.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

class Floor : public testing::Test {
 protected:
  void begin(std::size_t members) {
    network = std::make_unique<TestNetwork>(members);
    network->set_retention(1s);
    network->start_all();
    network->save(0, 1, "a");
    for (std::size_t node = 0; node < members; ++node) ASSERT_TRUE(network->run_until_trimmed(node, 0, 2));
  }
  void enact(std::size_t at, const std::function<void(ledger::Roster&)>& change) {
    ledger::Roster next = *network->roster;
    change(next);
    network->roster = network->enact(next);
    ASSERT_TRUE((*network)[at].set_roster(network->roster, network->now).ok());
  }
  void remove(std::size_t member, std::size_t at) {
    enact(at, [&](ledger::Roster& roster) {
      roster.former_members.push_back(*roster.find(member_at(member)));
      roster.members.erase(std::ranges::find(roster.members, roster.former_members.back()));
    });
    network->kill(member);
  }
  void wipe_and_start(const Members& members) {
    for (const std::size_t member : members) network->wipe(member);
    for (const std::size_t member : members) network->start(member);
  }

  std::unique_ptr<TestNetwork> network;
};

TEST_F(Floor, OneCopyIsEnoughForAllOthersAlsoItsOrigin) {
  begin(4);
  wipe_and_start({0, 1, 2});
  ASSERT_TRUE(network->run_until_serving(0));
  EXPECT_EQ(network->refusal(0, network->batch(0, 1, "a")), custody::Reason::kAlreadySaved);
  network->save(0, 2, "b");
  EXPECT_TRUE(network->run_until_read({0, 1, 2, 3}, 0, {"b"}, {2}));
}

// Else the newcomer would begin at that floor, and its origin would say that all had synced the batch.
TEST_F(Floor, WaitsForANewcomerOfWhichOnlyItsOriginHasHeard) {
  begin(3);
  network->passes = [](std::size_t, std::size_t, ByteView datagram) {
    return std::ranges::none_of(messages_in(datagram), [](const custody::Message& message) {
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      return request != nullptr && request->subject.kind == custody::Subject::Kind::kRoster;
    });
  };
  enact(0, [](ledger::Roster& roster) { roster.members.push_back(test_member(3)); });
  network->save(0, 2, "b");
  network->run(20s);
  ASSERT_LT(network->status(1).roster_version, network->roster->version);
  EXPECT_EQ(network->status(0).streams[0].floor.next_sequence, 2);

  network->passes = [](auto...) { return true; };
  network->add_node();
  network->start(3);
  EXPECT_TRUE(network->run_until_trimmed(0, 0, 3));
}

TEST_F(Floor, IsRenewedAlsoByAnOriginThatHasRestartedSince) {
  for (const bool restarts : {false, true}) {
    for (const std::size_t removed : {1, 2}) {
      begin(3);
      network->run(5s);
      if (restarts) {
        network->kill(0);
        network->start(0);
        ASSERT_TRUE(network->run_until_serving(0));
      }
      remove(removed, 0);
      network->run(30s);
      const auto signed_before = network->status(3 - removed).counters.checkpoints_signed;
      network->run(30s);
      EXPECT_EQ(network->status(3 - removed).counters.checkpoints_signed, signed_before)
          << restarts << removed;
    }
  }
}

TEST_F(Floor, ReachesAMemberThatLacksItWhenItsOtherSignerIsRemoved) {
  for (const std::size_t removed : {1, 2}) {
    begin(3);
    lose_fragments(*network, custody::Subject::Kind::kFloors,
                   [](std::size_t, std::size_t to) { return to != 0; });
    network->save(0, 2, "b");
    ASSERT_TRUE(network->run_until_trimmed(0, 0, 3));
    remove(removed, 0);
    network->run(2s);
    network->passes = [](auto...) { return true; };
    EXPECT_TRUE(network->run_until_trimmed(3 - removed, 0, 3)) << removed;
  }
}

TEST_F(Floor, OutlivesItsOriginsRemovalAndThenEitherHoldersDisk) {
  for (const std::size_t wiped : {1, 2}) {
    begin(3);
    remove(0, 1);
    network->run(20s);
    wipe_and_start({wiped});
    EXPECT_TRUE(network->run_until_trimmed(wiped, 0, 2)) << wiped;
  }
}

// m1 and m2 come back with the first floor and new keys, so the second has only its origin's signature.
TEST_F(Floor, ThatDoesNotCountIsLoggedThoughAPeerHasALowerOneThatDoes) {
  begin(3);
  network->run(2s);
  const std::array images{network->node(1).disk.snapshot(), network->node(2).disk.snapshot()};
  network->save(0, 2, "b");
  ASSERT_TRUE(network->run_until_trimmed(0, 0, 3));
  for (const std::size_t node : {1, 2}) network->rewind(node, *images[node - 1]);
  enact(0, [&](ledger::Roster& roster) {
    for (const std::size_t node : {1, 2}) {
      network->node(node).keys = {test_key(node, kNextKey)};
      roster.members[node].retired_keys = {{roster.members[node].key()}};
      roster.members[node].keys = {test_key(node, kNextKey).public_key()};
    }
  });
  for (const std::size_t node : {1, 2}) network->start(node);
  network->run(120s);
  for (const std::size_t node : {1, 2})
    EXPECT_THAT(network->node(node).log, HasSubstr("tallyrun roster floor"));
}

TEST_F(Floor, OfAFounderThatWasAloneServesItsFirstPeer) {
  begin(1);
  enact(0, [](ledger::Roster& roster) { roster.members.push_back(test_member(1)); });
  network->add_node();
  network->start(1);
  ASSERT_TRUE(network->run_until_serving(1));
  ASSERT_TRUE(network->commit(0, "ledger", {{{member_at(0), {2}}}}).ok());
  network->save(0, 2, "b");
  EXPECT_TRUE(network->run_until_read({0, 1}, 0, {"b"}, {2}));
}

TEST_F(Floor, WithTooFewSignaturesForAGrownNetworkServesTheNewcomersWhileAMemberIsSilent) {
  begin(2);
  enact(0, [](ledger::Roster& roster) {
    while (roster.members.size() < 8) roster.members.push_back(test_member(roster.members.size()));
  });
  for (std::size_t joiner = 2; joiner < 7; ++joiner) {
    network->add_node();
    network->start(joiner);
  }
  network->run(30s);
  network->save(0, 2, "b");
  EXPECT_TRUE(network->run_until_read({4, 5, 6}, 0, {"b"}, {2}));
  EXPECT_TRUE(network->run_until_read({2, 3}, 0, {"b"}, {2}));
  network->add_node();
  network->start(7);
  EXPECT_TRUE(network->run_until_read({2, 3, 7}, 0, {"b"}, {2}));
}

TEST_F(Floor, IsNotTrimmedBeforeANodesOwnNewConsumerHasPassedIt) {
  begin(3);
  network->save(0, 2, "b");
  ASSERT_TRUE(network->run_until([&] { return network->status(0).streams[0].floor.height == 2; }));
  ASSERT_TRUE(
      (*network)[2].enrol("late", {{{member_at(0), {2}}}}, custody::Scope::kAllStreams, network->now).ok());
  network->run(30s);
  EXPECT_EQ(network->status(2).streams[0].floor.height, 2);
  EXPECT_EQ(network->read(2, 0, {2}).value(), Payloads{"b"});
  EXPECT_EQ(network->status(1).streams[0].first_sequence, 3);
}

TEST_F(Floor, IsNotTrimmedPastAConsumerThatComesWhileTheTrimWaitsForTheDisk) {
  begin(3);
  const auto enrol = [&](const std::string& name, ledger::Sequence next) {
    return (*network)[2].enrol(name, {{{member_at(0), {next}}}}, custody::Scope::kAllStreams, network->now);
  };
  network->save(0, 2, "b");
  ASSERT_TRUE(network->run_until([&] { return network->status(0).streams[0].floor.height == 2; }));
  ASSERT_TRUE(enrol("first", 2).ok());
  ASSERT_TRUE(network->run_until([&] { return network->status(2).streams[0].floor.height == 2; }));
  TestNetwork::Node& node = network->node(2);
  node.busy_executor = custody::Executor::kReplicaUpkeep;
  ASSERT_TRUE(enrol("first", 3).ok());
  network->run(3s);
  ASSERT_EQ(network->status(2).streams[0].first_sequence, 2);

  ASSERT_TRUE(enrol("second", 2).ok());
  node.busy_executor.reset();
  for (custody::Job& job : std::exchange(node.waiting, {})) node.post(job());
  network->run(3s);
  EXPECT_EQ(network->read(2, 0, {2}).value_or(Payloads{}), Payloads{"b"});
  ASSERT_TRUE(enrol("second", 3).ok());
  EXPECT_TRUE(network->run_until_trimmed(2, 0, 3));
}

// The newcomer hears of the fork, but gets no checkpoint, so its empty copy never gets to the floor.
TEST_F(Floor, OfAForkedStreamFailsNoCommitOfAnother) {
  begin(4);
  const auto seal_of = [&](std::uint8_t content) {
    ledger::Seal seal{member_at(0), network->status(0).incarnation, 2, {content}};
    seal.signature = test_key(0).sign(seal.digest(network->roster->network));
    return seal;
  };
  const custody::Fork fork{seal_of(1), seal_of(2)};
  network->turn_liar(0).send_message(member_at(1), encode(custody::Message{fork}));
  ASSERT_TRUE(network->run_until([&] { return network->status(2).streams[0].forked; }));
  network->passes = [&](std::size_t from, std::size_t, ByteView datagram) {
    const auto asks_for_floor = [](const custody::Message& message) {
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      return request != nullptr && request->subject.kind == custody::Subject::Kind::kCheckpoint &&
             request->subject.origin == member_at(0);
    };
    return from != 4 || std::ranges::none_of(messages_in(datagram), asks_for_floor);
  };
  enact(1, [](ledger::Roster& roster) { roster.members.push_back(test_member(4)); });
  network->add_node();
  network->start(4);
  ASSERT_TRUE(network->run_until_serving(4));
  network->run(30s);
  ASSERT_EQ(network->status(4).streams[0].first_sequence, 1);
  EXPECT_EQ(network->commit(4, "ledger", {{{member_at(1), {}}}}), absl::OkStatus());
}

TEST(TheRecordOfFloors, IsWrittenAgainIfBothCopiesAreSpoiled) {
  TestNetwork network{2};
  network.start_all();
  network.run(3s);
  network.kill(0);
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (path.find("record-floors") != std::string::npos) network.node(0).disk.flip_bit(path, 80);
  }
  for (const bool is_spoiled : {true, false}) {
    network.node(0).log.clear();
    network.start(0);
    network.run(5s);
    network.kill(0);
    EXPECT_EQ(network.node(0).log.find("record-floors") != std::string::npos, is_spoiled);
  }
}

// No snapshot gets to the disk meanwhile.
TEST(ASpoiledRecord, OfStatesIsMadeBlankAtOnceAndTheStreamGoesOn) {
  TestNetwork network{2};
  network.start_all();
  network.save(1, 1, "a");
  network.run(3s);
  network.node(0).spoil_record("states");
  for (const bool is_spoiled : {true, false}) {
    network.kill(0);
    network.node(0).log.clear();
    network.node(0).busy_executor = custody::Executor::kReplicaUpkeep;
    network.start(0);
    network.run(100ms);
    network.node(0).waiting.clear();
    EXPECT_EQ(network.node(0).log.find("record-states") != std::string::npos, is_spoiled);
  }
  network.kill(0);
  network.node(0).busy_executor.reset();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(1));
  network.save(1, 2, "b");
  EXPECT_TRUE(network.run_until_read({0}, 1, {"a", "b"}));
}

TEST(DamageBelowTheFloor, CostsALateConsumerNoBatchAfterIt) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  for (std::uint64_t number = 1; number <= 4; ++number) network.save(0, number, std::string(5000, 'a'));
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].floor.height == 4; }));
  ASSERT_TRUE(
      network[2].enrol("late", {{{member_at(0), {4}}}}, custody::Scope::kAllStreams, network.now).ok());
  network.run(5s);
  const ledger::Sequence first = network.status(2).streams[0].first_sequence;
  ASSERT_LT(first, 4);
  network.kill(2);
  for (const auto& [path, size] : network.node(2).disk.files()) {
    if (!path.starts_with("replicas") || !path.ends_with(".segment") || size < 5000) continue;
    network.node(2).disk.flip_bit(path, size / 2 * 8);
    break;
  }
  network.start(2);
  network.run(1s);
  network.read(2, 0, {first}).IgnoreError();
  network.run(1s);
  ASSERT_EQ(network.read(2, 0, {4}).value().size(), 1);
  network.run(30s);
  EXPECT_TRUE(network.read(2, 0, {4}).ok()) << network.read(2, 0, {4}).status() << network.node(2).log;
  EXPECT_EQ(network.status(2).streams[0].damaged_bytes, 0);
}

// Its counter is on the other disk, so the node never doubts.
TEST_F(Floor, TakesANodePastReplicasThatItHasLostUnnoticed) {
  begin(2);
  network->save(0, 2, "b");
  for (const std::size_t node : {0, 1}) ASSERT_TRUE(network->run_until_trimmed(node, 0, 3));
  network->wipe_replicas(1);
  network->start(1);
  network->save(0, 3, "c");
  EXPECT_TRUE(network->run_until_read({1}, 0, {"c"}, {3}));
  EXPECT_THAT(network->node(1).log, testing::Not(HasSubstr("every member must answer")));
}

}  // namespace
}  // namespace tallyrun::engine
