// m0 has two nodes. The test stands in for the transport, which lets each peer talk with one of them.
#include <gmock/gmock.h>

#include "base/incumbent.h"
#include "base/known_issue.h"
#include "custody/delivering/inventory.h"
#include "custody/state/context.h"
#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using custody::State;
using testing::HasSubstr;

class SecondNode : public testing::Test {
 protected:
  static constexpr std::size_t kFirst = 0, kSecond = 4;

  void SetUp() override {
    network.settings.custody.wall_clock = [this] {
      return std::chrono::system_clock::time_point{network.now.time_since_epoch()};
    };
    network.settings.multicast.version.feature_level = ledger::kFeatureLevel;
    network.passes = std::bind_front(&SecondNode::carry, this);
    ledger::Roster roster = *network.roster;
    for (ledger::Member& member : std::span{roster.members}.first(with_two_sites))
      member.other_addresses = {member.name + ".second:7400"};
    roster.feature_level = feature_level;
    network.found(roster);
    network.start_all();
    network.add_node();
    network.wipe(kSecond);
    save(kFirst, "one");
    ASSERT_TRUE(all_read({"one"}));
  }

  void start_second() {
    TestNetwork::Node& node = network.node(kSecond);
    network.settings.multicast.self = member_at(0);
    const custody::Slate slate{node.slate, [&node](ByteView it) { node.slate.assign(it.begin(), it.end()); }};
    node.engine = Engine::open(network.settings,
                               {node.disk, node, {test_key(0)}, network.roster, ++seed, slate}, network.now)
                      .value();
  }
  void fail_over() {
    start_second();
    ASSERT_TRUE(network.run_until_serving(kSecond));
  }
  void save(std::size_t node, std::string payload) {
    EXPECT_EQ(network.refusal(node, network.batch(0, ++number, std::move(payload))), std::nullopt);
  }
  [[nodiscard]] bool all_read(const Payloads& payloads) {
    return network.run_until_committed({1, 2, 3}, 0, payloads);
  }
  [[nodiscard]] bool becomes(std::size_t node, State state) {
    return network.run_until([&] { return network.state(node) == state; });
  }
  // For several leases, and in one epoch.
  [[nodiscard]] bool keeps_serving(std::size_t node) {
    const ledger::Incarnation epoch = network.status(node).incarnation;
    const Instant end = network.now + 20s;
    while (network.now < end && network.state(node) == State::kServing) network.run(2ms);
    return network.now >= end && network.status(node).incarnation == epoch;
  }
  void fail_replicas(std::size_t node = kFirst) {
    store::MemoryFileSystem& disk = network.node(node).disk;
    disk.before_each_sync(
        [&disk](const std::string& path) { disk.fail_syncs(path.starts_with("replicas")); });
  }
  void cut_off(std::size_t node) { cuts = {{node, 1}, {node, 2}, {node, 3}}; }

  Candidacy candidacy_of(std::size_t node) {
    const Candidacy said = network[node].candidacy();
    if (!is_standby_old) return said;
    return {is_standing_by(said.posture) ? Posture::kStandingBy : said.posture};
  }

  bool carry(std::size_t from, std::size_t to, ByteView datagram) {
    if (from != kFirst && from != kSecond && to != kFirst) return true;
    const std::size_t peer = to == kFirst ? from : to;
    Incumbent& incumbent = incumbents[peer];
    const std::size_t node =
        to == kFirst ? static_cast<std::size_t>(incumbent.host().value_or(HostId{})) : from;
    if (cuts.contains({node, peer}) || !network.node(node).engine || !network.node(peer).engine) return false;
    if (to == kFirst) {
      if (!stands_by(network.state(node)))
        network[node].on_datagram({member_at(peer), datagram, network.now}, network.now);
      return false;
    }
    if (network.node(peer).restarting.erase(member_at(0)) > 0) incumbent.reserve(network.now);
    if (network.node(peer).outdated.erase(member_at(0)) > 0) incumbent.on_outdated(network.now);
    const bool must_wait = incumbent.wait_for(HostId{node}, network[peer].lease(), network.now) > 0s;
    const std::string rival = node == kFirst ? "second:7400" : "first:7400";
    network[node].on_verdict(
        member_at(peer), {must_wait ? std::optional{rival} : std::nullopt, network[peer].candidacy().posture},
        network.now);
    if (must_wait) network[peer].on_turned_away(member_at(0), candidacy_of(node), network.now);
    if (must_wait || stands_by(network.state(node))) return false;
    incumbent.appoint(HostId{node});
    incumbent.on_heard(HostId{node}, network.now);
    network[peer].on_datagram({member_at(0), datagram, network.now}, network.now);
    return false;
  }

  TestNetwork network{4};
  std::size_t with_two_sites = 4;
  ledger::FeatureLevel feature_level = ledger::kFeatureLevel;
  bool is_standby_old = false;  // it greets as release 0.6.0 does
  std::map<std::size_t, Incumbent> incumbents;
  std::set<std::pair<std::size_t, std::size_t>> cuts;  // between a node of m0 and a peer
  std::uint64_t number = 0, seed = 1000;
};

TEST_F(SecondNode, TakesOverOnAnEmptyDiskOnceTheFirstHasBeenSilentForALease) {
  network.kill(kFirst);
  const Instant vacant_at = network.now + network[1].lease() - 500ms;
  fail_over();
  EXPECT_GT(network.now, vacant_at);
  EXPECT_LT(network.now, vacant_at + 4s);
  save(kSecond, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
}

TEST_F(SecondNode, LeavesAStandbyThatBlamesNobodyForWhatItKeeps) {
  ledger::Roster next = *network.roster;
  next.retention = 20s;
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  network.save(1, 1, "a payment");
  network.run(2s);
  network.kill(kFirst);
  fail_over();
  network.start(kFirst);
  ASSERT_TRUE(becomes(kFirst, State::kStandby));
  network.run(45s);
  EXPECT_THAT(network.status(kFirst).pinned_by, testing::IsEmpty());
}

TEST_F(SecondNode, OnACopiedDiskDisturbsNoLiveFirstAndSaysWhyItWaits) {
  network.rewind(kSecond, *network.node(kFirst).disk.snapshot());
  start_second();
  EXPECT_TRUE(keeps_serving(kFirst));
  EXPECT_EQ(network.state(kSecond), State::kStandby);
  EXPECT_THAT(network.status(kSecond).detail, HasSubstr("another node of this member, at first:7400"));
  EXPECT_EQ(network.refusal(kSecond, network.batch(0, 2, "two")), Reason::kStandby);
  EXPECT_TRUE(absl::IsFailedPrecondition(network[kSecond].declare_current(network.now)));

  save(kFirst, "two");
  ASSERT_TRUE(all_read({"one", "two"}));
  network.kill(kFirst);
  ASSERT_TRUE(network.run_until_serving(kSecond));
  save(kSecond, "three");
  EXPECT_TRUE(all_read({"one", "two", "three"}));
}

TEST_F(SecondNode, WaitsForAFirstThatRestarts) {
  start_second();
  ASSERT_TRUE(becomes(kSecond, State::kStandby));
  network.stop_with(kFirst, Farewell::kRestarting);
  network.run(20s);
  network.start(kFirst);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  EXPECT_EQ(network.state(kSecond), State::kStandby);

  network.kill(kFirst);
  const Instant killed_at = network.now;
  ASSERT_TRUE(network.run_until_serving(kSecond));
  EXPECT_LT(network.now - killed_at, 10s) << "a later crash is no restart";
}

TEST_F(SecondNode, TakesOverFromAFirstThatDoesNotComeBackFromItsRestart) {
  start_second();
  ASSERT_TRUE(becomes(kSecond, State::kStandby));
  network.stop_with(kFirst, Farewell::kRestarting);
  network.run(Incumbent::kRestartTime + 4s);
  EXPECT_EQ(network.state(kSecond), State::kServing);
}

class BesideADisk : public SecondNode, public testing::WithParamInterface<std::string_view> {
 protected:
  void spoil_disk() {
    TestNetwork::Node& first = network.node(kFirst);
    if (GetParam() == "failed") first.disk.fail_syncs(true);
    if (GetParam() == "hung") first.busy_executor = custody::Executor::kSync;
    if (GetParam() == "filled") first.disk.set_capacity(0);
    if (GetParam() != "failed_under_the_replicas") return;
    fail_replicas();
    network.save(1, 1, "for the replicas");
  }
  bool stays_in_place(Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run(10ms)) {
      if (stands_by(network.state(kFirst))) return false;
    }
    return true;
  }
};
INSTANTIATE_TEST_SUITE_P(That, BesideADisk,
                         testing::Values("failed", "hung", "filled", "failed_under_the_replicas"),
                         [](const auto& test) { return std::string{test.param}; });

TEST_P(BesideADisk, TheStandbyTakesOverWithinFifteenSecondsAndAfterTheFirstHasStopped) {
  start_second();
  network.run(3s);
  spoil_disk();
  const Instant spoiled_at = network.now;
  ASSERT_TRUE(network.run_until([&] { return network.state(kSecond) != State::kStandby; }));
  EXPECT_TRUE(stands_by(network.state(kFirst)));
  EXPECT_FALSE(network[kFirst].check_not_replaced(network.now).ok());
  ASSERT_TRUE(network.run_until_serving(kSecond));
  EXPECT_LT(network.now - spoiled_at, 15s);
  save(kSecond, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
  EXPECT_TRUE(keeps_serving(kSecond));
  EXPECT_EQ(network.state(kFirst), State::kReplaced);
}

TEST_P(BesideADisk, TheFirstKeepsItsPlaceUntilAStandbyRuns) {
  spoil_disk();
  EXPECT_TRUE(stays_in_place(30s));
  fail_over();
}

TEST_P(BesideADisk, TheFirstKeepsItsPlaceFromAStandbyThatReachesTooFewVoters) {
  cuts = {{kSecond, 2}, {kSecond, 3}};
  start_second();
  spoil_disk();
  EXPECT_TRUE(stays_in_place(30s));
}

TEST_F(SecondNode, IsNotNeededForTheFirstToTellOfFailedReplicasAndGoOnSaving) {
  network.run(3s);
  fail_replicas();
  save(kFirst, "two");
  EXPECT_TRUE(network.run_until([&] { return network.status(kFirst).replicas_unwritable; }));
  save(kFirst, "three");
  EXPECT_TRUE(all_read({"one", "two", "three"}));
}

TEST_F(SecondNode, WhoseDiskIsFullLeavesThePlaceToAFirstThatStillSaves) {
  network.node(kSecond).disk.set_capacity(50'000);
  start_second();
  network.run(3s);
  fail_replicas();
  network.save(1, 1, "for the replicas");
  EXPECT_TRUE(keeps_serving(kFirst));
  network.node(kSecond).disk.set_capacity(1 << 30);
  EXPECT_TRUE(network.run_until_serving(kSecond));
}

TEST_F(SecondNode, WhoseReleaseCannotFollowTheRosterLeavesThePlaceToAFirstThatStillSaves) {
  is_standby_old = true;
  start_second();
  network.run(3s);
  fail_replicas();
  network.save(1, 1, "for the replicas");
  EXPECT_TRUE(keeps_serving(kFirst));
}

TEST_F(SecondNode, GivesNoWayToAFirstThatIsReplaced) {
  cut_off(kFirst);
  fail_over();
  cuts.clear();
  ASSERT_TRUE(becomes(kFirst, State::kReplaced));
  fail_replicas(kSecond);
  network.save(1, 1, "for the replicas");
  EXPECT_TRUE(keeps_serving(kSecond));
}

using KnownIssueOfHungReplicas = SecondNode;

TEST_F(KnownIssueOfHungReplicas, MakeTheFirstGiveWayToAStandbyThatIsFit) {
  start_second();
  network.run(3s);
  network.node(kFirst).slow_executor = custody::Executor::kReplicaUpkeep;
  ASSERT_TRUE(network.run_until([&] { return network.status(kFirst).replicas_unwritable; }));
  const bool takes_over = network.run_until_serving(kSecond);
  EXPECTED_TO_FAIL(EXPECT_TRUE(takes_over));
}

// Other programs have filled both disks. What is left at the first will do for its own small log.
TEST_F(SecondNode, ThatCouldNotSaveLeavesThePlaceToAFirstWhoseReplicasAreFull) {
  start_second();
  network.run(3s);
  network.node(kSecond).disk.set_capacity(0);
  network.node(kFirst).disk.set_capacity(1 << 20);
  network.save(1, 1, std::string(2 << 20, 'x'));
  ASSERT_TRUE(network.run_until([&] { return network.status(kFirst).replicas_unwritable; }));
  EXPECT_TRUE(keeps_serving(kFirst));
  save(kFirst, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
}

TEST_F(SecondNode, ThatDiesWhileTheFirstGivesWayLeavesItThePlace) {
  start_second();
  network.node(kFirst).disk.set_capacity(0);
  ASSERT_TRUE(becomes(kFirst, State::kStandby));
  network.kill(kSecond);
  network.node(kFirst).disk.set_capacity(1 << 30);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  save(kFirst, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
}

TEST_F(SecondNode, LeavesThePlaceToAFirstWhoseOwnLogHasFilledItsDisk) {
  network.stop(kFirst);
  network.node(kFirst).disk.set_capacity(8 << 20);
  network.start(kFirst);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  start_second();
  const auto refusal = [&] {
    return network.refusal(kFirst, network.batch(0, ++number, std::string(100'000, 'x')));
  };
  while (!refusal()) continue;
  for (const Instant end = network.now + 20s; network.now < end; network.run(50ms))
    ASSERT_EQ(refusal(), Reason::kDiskFull);
  EXPECT_EQ(network.state(kSecond), State::kStandby);
}

class AFirstNodesDisk : public SecondNode {
 protected:
  void SetUp() override {
    SecondNode::SetUp();
    network.stop(kFirst);
    first.disk.set_capacity(16 << 20);
    network.start(kFirst);
    ASSERT_TRUE(network.run_until_serving(kFirst));
  }
  void grow_replicas(std::uint64_t blocks) {
    for (std::uint64_t count = 1; count <= blocks; ++count) network.save(1, count, std::string(100'000, 'x'));
    ASSERT_TRUE(network.run_until([&] { return network.status(kFirst).replica_bytes > blocks * 100'000; }));
  }
  void fill_beside_a_standby() {
    start_second();
    for (const std::size_t bytes : {100'000, 1000, 1}) {
      network.run(3s);  // after a refusal it tries nothing for a while
      while (!network.refusal(kFirst, network.batch(0, ++number, std::string(bytes, 'x')))) continue;
    }
    network.run(20s);
  }

  TestNetwork::Node& first = network.node(kFirst);
};

TEST_F(AFirstNodesDisk, WhoseStoresWereMeasuredAtDifferentTimesIsNotTakenForCrowded) {
  first.slow_executor = custody::upkeep_of(store::Store::kOrigin);
  network.run(2s);
  grow_replicas(50);
  first.slow_executor.reset();
  std::ranges::move(std::exchange(first.hanging, {}), std::back_inserter(first.completions));
  network.run(2s);
  fill_beside_a_standby();
  EXPECT_EQ(network.state(kFirst), State::kDiskFull);
}

TEST_F(AFirstNodesDisk, IsCrowdedByLessThanAnEighthIfTheReplicasHaveLeftLittle) {
  grow_replicas(80);
  first.disk.set_capacity(14'500 << 10);
  network.run(3s);
  fill_beside_a_standby();
  EXPECT_EQ(network.state(kFirst), State::kReplaced);
}

using KnownIssueOfOwnFiles = AFirstNodesDisk;

// On a slow disk, large blocks make the manifests and carried files grow.
TEST_F(KnownIssueOfOwnFiles, AreNotTakenForAnotherProgramsFiles) {
  first.disk.set_sync_time(10ms);
  network.save(2, 1, std::string(300'000, 'x'));
  grow_replicas(80);
  network.run(3s);
  fill_beside_a_standby();
  EXPECTED_TO_FAIL(EXPECT_EQ(network.state(kFirst), State::kDiskFull));
}

class BelowTheHighestLevel : public SecondNode {
 protected:
  BelowTheHighestLevel() { feature_level = ledger::kFeatureLevel - 1; }
};

TEST_F(BelowTheHighestLevel, AStandbyOnAnEarlierReleaseHoldsTheLevelBackAtEveryNode) {
  is_standby_old = true;
  start_second();
  network.run(3s);
  ledger::Roster next = ledger::child_of(network.roster);
  next.feature_level = ledger::kFeatureLevel;
  next.sign(test_key(0, kGovernorKey));
  const auto apply_at = [&](std::size_t node) {
    absl::Status answer = absl::UnknownError("no answer");
    network[node].apply_roster(
        std::make_shared<const ledger::Roster>(next), [&](absl::Status it) { answer = std::move(it); },
        network.now);
    network.run(5s);
    return answer;
  };
  for (const std::size_t node : {0, 1, 2, 3}) {
    EXPECT_EQ(network.status(node).streams.at(0).standby_level, ledger::kLevelOfOrder);
    EXPECT_THAT(apply_at(node).ToString(), HasSubstr("standby on an earlier release: m0."));
  }
  is_standby_old = false;
  network.run(3s);
  EXPECT_EQ(apply_at(kFirst), absl::OkStatus());
}

TEST_F(SecondNode, NeverSavesWhileTheFirstStillDoes) {
  start_second();
  ASSERT_TRUE(becomes(kSecond, State::kStandby));
  cut_off(kFirst);
  ASSERT_TRUE(network.run_until([&] { return network.state(kSecond) != State::kStandby; }));
  EXPECT_EQ(network.state(kFirst), State::kNoMajority);
}

TEST_F(SecondNode, LeavesAFirstThatWasCutOffDownUntilThatIsRestarted) {
  cut_off(kFirst);
  fail_over();
  cuts.clear();
  EXPECT_TRUE(keeps_serving(kSecond));
  EXPECT_EQ(network.state(kFirst), State::kReplaced);
  EXPECT_THAT(network.node(kFirst).log, HasSubstr("has taken over, at second:7400"));

  network.kill(kSecond);
  network.run(30s);
  EXPECT_EQ(network.state(kFirst), State::kReplaced);
  network.stop(kFirst);
  network.start(kFirst);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  save(kFirst, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
}

TEST_F(SecondNode, IsNotDisturbedHoweverOftenTheFirstStarts) {
  network.kill(kFirst);
  fail_over();
  for (const bool reboots : {false, false, true}) {
    reboots ? network.lose_power(kFirst) : network.kill(kFirst);
    network.start(kFirst);
    EXPECT_TRUE(keeps_serving(kSecond));
    EXPECT_EQ(network.state(kFirst), State::kStandby);
  }
}

TEST_F(SecondNode, LeavesTheFirstToNameWhatOnlyItHoldsAndToSaveThatAfterFailingBack) {
  cut_off(kFirst);
  save(kFirst, "stranded");
  fail_over();
  save(kSecond, "two");
  cuts.clear();
  ASSERT_TRUE(becomes(kFirst, State::kReplaced));
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("not seen its batches 2 to 2 committed"));

  network.stop(kSecond);
  network.stop(kFirst);
  network.start(kFirst);
  EXPECT_TRUE(all_read({"one", "two", "stranded"}));
}

// Only the first node has the batch "stranded", and it stands by.
class StrandedBatch : public SecondNode {
 protected:
  void SetUp() override {
    SecondNode::SetUp();
    cut_off(kFirst);
    save(kFirst, "stranded");
    network.kill(kFirst);
    cuts.clear();
    fail_over();
    save(kSecond, "two");
    if (is_first_heard) stand_by();
  }
  void stand_by() {
    network.start(kFirst);
    ASSERT_TRUE(becomes(kFirst, State::kStandby));
    network.run(1s);
  }
  void change_member(const std::function<void(ledger::Member&)>& change) {
    ledger::Roster next = *network.roster;
    change(next.members[0]);
    network.roster = network.enact(next);
    ASSERT_TRUE(network[1].set_roster(network.roster, network.now).ok());
  }
  void leave() {
    change_member([](ledger::Member& member) { member.leaving = true; });
  }
  [[nodiscard]] bool is_handed_over() {
    return network.run_until([&] { return network.status(1).streams.at(0).handed_over; });
  }

  bool is_first_heard = true;
};

class AnUnheardSite : public StrandedBatch {
 protected:
  AnUnheardSite() { is_first_heard = false; }
};

TEST_F(AnUnheardSite, HoldsUpAPlannedRemovalUntilItsBatchIsSavedAgain) {
  leave();
  ASSERT_FALSE(is_handed_over());
  EXPECT_THAT(network.status(kSecond).detail, HasSubstr("a disk at its other address"));
  stand_by();
  ASSERT_FALSE(is_handed_over());
  network.stop(kSecond);
  ASSERT_TRUE(is_handed_over());
  EXPECT_TRUE(all_read({"one", "two", "stranded"}));
}

TEST_F(AnUnheardSite, HoldsItUpThoughTheLeaverRestartsUntilTheGovernorsGiveItUp) {
  network.stop(kSecond);
  fail_over();
  leave();
  ASSERT_FALSE(is_handed_over());
  change_member([](ledger::Member& member) { member.other_addresses.clear(); });
  EXPECT_TRUE(is_handed_over());
}

TEST_F(AnUnheardSite, IsNotSpokenForByAThird) {
  change_member([](ledger::Member& member) { member.other_addresses.push_back("m0.third:7400"); });
  network.wipe(kFirst);
  stand_by();
  leave();
  ASSERT_FALSE(is_handed_over());
  change_member([](ledger::Member& member) { member.other_addresses.pop_back(); });
  ASSERT_FALSE(is_handed_over());
  change_member([](ledger::Member& member) { member.other_addresses.clear(); });
  EXPECT_TRUE(is_handed_over());
}

TEST_F(AnUnheardSite, HoldsItUpIfItsReleaseCannotSayWhatItHas) {
  is_standby_old = true;
  stand_by();
  leave();
  EXPECT_FALSE(is_handed_over());
}

TEST_F(StrandedBatch, IsNotForgottenIfTheNodeThatStopsForItComesBackInstead) {
  network.stop(kSecond);
  network.kill(kFirst);
  network.wipe(kSecond);
  fail_over();
  leave();
  EXPECT_FALSE(is_handed_over());
}

TEST_F(StrandedBatch, LeavesTheOtherSiteInDoubtAfterAFailbackByACrash) {
  network.kill(kSecond);
  ASSERT_TRUE(all_read({"one", "two", "stranded"}));
  leave();
  ASSERT_FALSE(is_handed_over());
  start_second();
  EXPECT_TRUE(is_handed_over());
}

TEST_F(SecondNode, ThatHasNeverServedHoldsUpNoPlannedRemoval) {
  network.stop(kFirst);
  network.start(kFirst);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  ledger::Roster next = *network.roster;
  next.members[0].leaving = true;
  ASSERT_EQ(network[1].set_roster(network.enact(next), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams.at(0).handed_over; }));
}

TEST_F(StrandedBatch, IsStillNamedAfterAFailbackThatWasCutShort) {
  network.stop(kSecond);
  const auto is_moved = [&] {
    return std::ranges::any_of(network.node(kFirst).disk.files(),
                               [](const auto& file) { return file.path.ends_with(".blocks"); });
  };
  ASSERT_TRUE(network.run_until(is_moved));
  network.kill(kFirst);
  fail_over();
  stand_by();
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("1 files in orphans/"));
  EXPECT_EQ(network[kFirst].candidacy().posture, Posture::kStandingByWithBatches);
}

TEST_F(StrandedBatch, HoldsUpAPlannedRemovalUntilTheFailback) {
  leave();
  ASSERT_FALSE(is_handed_over());
  EXPECT_THAT(network.status(kSecond).detail, HasSubstr("fail back"));
  network.stop(kSecond);
  ASSERT_TRUE(is_handed_over());
  EXPECT_TRUE(all_read({"one", "two", "stranded"}));
}

TEST_F(StrandedBatch, HoldsItUpThoughItsNodeIsDownUntilTheGovernorsGiveUpThatSite) {
  network.kill(kFirst);
  leave();
  ASSERT_FALSE(is_handed_over());
  change_member([](ledger::Member& member) { member.other_addresses.clear(); });
  EXPECT_TRUE(is_handed_over());
}

TEST_F(StrandedBatch, HoldsItUpThoughItsNodeHasYetToSayWhatItHas) {
  network.kill(kFirst);
  for (const std::size_t peer : {1, 2, 3}) {
    network[peer].on_turned_away(member_at(0), {Posture::kStandingBy, true, ledger::kFeatureLevel},
                                 network.now);
    network[peer].on_turned_away(member_at(0), {Posture::kStarting, true, ledger::kFeatureLevel},
                                 network.now);
  }
  leave();
  EXPECT_FALSE(is_handed_over());
}

// The stream is trimmed beyond the first node's log.
class ALateFailback : public StrandedBatch {
 protected:
  void SetUp() override {
    StrandedBatch::SetUp();
    ledger::Roster next = *network.roster;
    next.retention = 2s;
    network.roster = network.enact(next);
    ASSERT_TRUE(network[1].set_roster(network.roster, network.now).ok());
    for (const char* payload : {"three", "four"}) save(kSecond, payload);
    for (const std::size_t peer : {1, 2, 3}) ASSERT_TRUE(network.run_until_trimmed(peer, 0, 5));
  }
  void delete_the_lost_files() {
    for (const auto& [path, size] : network.node(kFirst).disk.files()) {
      if (path.find(".lost-") == std::string::npos) continue;
      EXPECT_TRUE(network.node(kFirst).disk.remove(path).ok());
    }
  }
};

TEST_F(ALateFailback, HoldsUpTheRemovalUntilTheOperatorHasDealtWithItsFiles) {
  leave();
  network.stop(kSecond);
  ASSERT_TRUE(becomes(kFirst, State::kLeaving));
  ASSERT_EQ(network.status(kFirst).streams.at(0).tip.next_sequence, 5);
  ASSERT_FALSE(is_handed_over());
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("*.lost-*"));
  network.kill(kFirst);
  network.start(kFirst);
  ASSERT_FALSE(is_handed_over());

  change_member([](ledger::Member& member) { member.leaving = false; });
  ASSERT_TRUE(network.run_until_serving(kFirst));
  EXPECT_EQ(network.save(kFirst, 2, "stranded").sequence, 5);
  leave();
  ASSERT_FALSE(is_handed_over());
  delete_the_lost_files();
  EXPECT_TRUE(is_handed_over());
}

TEST_F(ALateFailback, HoldsItUpAlsoOnceThatNodeStandsByAgain) {
  network.stop(kSecond);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  network.stop(kFirst);
  fail_over();
  stand_by();
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("*.lost-*"));
  leave();
  ASSERT_FALSE(is_handed_over());
  delete_the_lost_files();
  EXPECT_TRUE(is_handed_over());
}

TEST_F(StrandedBatch, HoldsUpNothingOnceItsDiskIsEmpty) {
  network.wipe(kFirst);
  stand_by();
  leave();
  EXPECT_TRUE(is_handed_over());
}

TEST_F(SecondNode, KnowsTheConsumersOfTheFirst) {
  ASSERT_EQ(network.commit(kFirst, "books", {{{member_at(0), {2}}}}), absl::OkStatus());
  network.kill(kFirst);
  fail_over();
  EXPECT_TRUE(absl::IsFailedPrecondition(network.resume(kSecond, "books").status()));
  ASSERT_EQ(network[kSecond].consumers().size(), 1U);
  EXPECT_TRUE(network[kSecond].consumers().front().rewound);
}

// The first node has run with `books`. The second takes over, and gives the place back.
class ConsumerAtTwoSites : public SecondNode {
 protected:
  static ledger::Cursor at(ledger::Sequence next) { return {{{member_at(0), {next}}}}; }

  void SetUp() override {
    SecondNode::SetUp();
    ASSERT_EQ(network.commit(kFirst, "books", at(1)), absl::OkStatus());
    network.kill(kFirst);
    fail_over();
  }
  void fail_back() {
    network.stop(kSecond);
    cuts.clear();
    ASSERT_TRUE(network.run_until_serving(kFirst));
  }
  void rewind_at_second() {
    ASSERT_EQ(network.commit(kSecond, "books", at(1), custody::Rewind::kAllowed), absl::OkStatus());
  }
  absl::Status resume_at_first() { return network.resume(kFirst, "books", {{member_at(0)}}).status(); }
};

TEST_F(ConsumerAtTwoSites, IsNeitherMovedNorMadeAtAStandby) {
  network.start(kFirst);
  ASSERT_TRUE(becomes(kFirst, State::kStandby));
  EXPECT_TRUE(absl::IsUnavailable(network.commit(kFirst, "books", at(2))));
  EXPECT_TRUE(
      absl::IsUnavailable(network[kFirst].enrol("new", {}, custody::Scope::kAllStreams, network.now)));
  network.run(3s);
  ASSERT_EQ(network[kFirst].consumers().size(), 1U);
  EXPECT_EQ(network[kFirst].consumers().front().cursor, at(1));
  rewind_at_second();
  fail_back();
  EXPECT_TRUE(absl::IsFailedPrecondition(resume_at_first())) << resume_at_first();
}

TEST_F(ConsumerAtTwoSites, IsInDoubtThoughACommitCameBeforeTheNodeKnewThatItStandsBy) {
  network.start(kFirst);
  EXPECT_TRUE(absl::IsUnavailable(network.commit(kFirst, "books", at(1))));
  ASSERT_EQ(network.commit(kSecond, "books", at(2)), absl::OkStatus());
  fail_back();
  EXPECT_TRUE(absl::IsFailedPrecondition(resume_at_first())) << resume_at_first();
}

TEST_F(ConsumerAtTwoSites, IsInDoubtThoughACommitCameWhileTheNodeWasCutOff) {
  cut_off(kFirst);
  network.start(kFirst);
  network.run(1s);
  EXPECT_TRUE(absl::IsUnavailable(network.commit(kFirst, "books", at(2))));
  rewind_at_second();
  const Instant rewound_at = network.now;
  network.kill(kSecond);
  network.run(20s);
  cuts.clear();
  ASSERT_TRUE(network.run_until_serving(kFirst));
  EXPECT_TRUE(absl::IsFailedPrecondition(resume_at_first())) << resume_at_first();
  EXPECT_GT(network[kFirst].consumers_taken_over_at(), rewound_at) << "commits on their way are fenced off";
}

TEST_F(ConsumerAtTwoSites, ThatWasRemovedAtTheSecondStaysAway) {
  network[kSecond].remove_consumer(
      "books", [](const absl::Status&) {}, network.now);
  network.start(kFirst);
  network.run(3s);
  fail_back();
  EXPECT_TRUE(absl::IsNotFound(resume_at_first())) << resume_at_first();
}

TEST_F(ConsumerAtTwoSites, ThatWasMadeAgainWithFewerStreamsHoldsOnlyThose) {
  const auto ignore = [](const absl::Status&) {};
  network[kSecond].remove_consumer("books", ignore, network.now);
  network[kSecond].commit("books", at(1), ignore, network.now, custody::Scope::kNamedStreams);
  network.start(kFirst);
  network.run(3s);
  fail_back();
  network.run(1s);
  EXPECT_TRUE(network[kFirst].consumers().at(0).only_these_streams);
}

// Neither has a quorum, and neither is turned away by most voters.
TEST_F(SecondNode, AndTheFirstDoNotShareThePeersBetweenThemForGood) {
  network.kill(3);
  cuts = {{kFirst, 2}, {kSecond, 1}};
  start_second();
  network.run(30s);
  cuts.clear();
  EXPECT_TRUE(network.run_until(
      [&] { return network.state(kFirst) == State::kServing || network.state(kSecond) == State::kServing; }));
}

// m1's batch is committed by m1, m2 and the second node. Then m2 loses it, and m1 is away. The first has
// started so often that no epoch of its own stands in its way.
TEST_F(SecondNode, CostsTheFirstItsMarkSoThatThisDeniesNoBatchWhichTheSecondVotedFor) {
  network.kill(kFirst);
  fail_over();
  for (int start = 0; start < 4; ++start) {
    network.start(kFirst);
    network.run(1s);
    network.kill(kFirst);
  }
  network.kill(3);
  network.save(1, 1, "paid");
  ASSERT_TRUE(network.run_until_committed({1}, 1, {"paid"}));
  network.kill(1);
  network.kill(kSecond);
  network.wipe(2);
  network.run(1s);
  for (const std::size_t node : {0, 2, 3}) network.start(node);
  EXPECT_FALSE(network.run_until([&] { return network.status(kFirst).streams.at(1).current; }));
}

class OnlySecondNode : public SecondNode {
 protected:
  OnlySecondNode() { with_two_sites = 1; }
};

// The same, but no voter has ever turned the first away, so it still has its mark.
TEST_F(OnlySecondNode, MayHaveVotedUnknownToTheFirstWhoseMarkThereforeMakesUpForNoLostDisk) {
  network.stop(kFirst);
  network.kill(3);
  fail_over();
  save(kSecond, "two");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"one", "two"}));
  network.stop(kSecond);
  network.kill(1);
  network.wipe(2);
  incumbents.clear();
  for (const std::size_t node : {0, 2, 3}) network.start(node);
  EXPECT_FALSE(network.run_until_serving(kFirst));

  network.start(1);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  save(kFirst, "three");
  EXPECT_TRUE(all_read({"one", "two", "three"}));
}

TEST_F(OnlySecondNode, MayHaveVotedWhileTheFirstWasCutOffSoThatIsCurrentNoMore) {
  cut_off(kFirst);
  network.kill(3);
  fail_over();
  save(kSecond, "two");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"one", "two"}));
  network.kill(kSecond);
  network.kill(1);
  network.wipe(2);
  incumbents.clear();
  cuts.clear();
  for (const std::size_t node : {2, 3}) network.start(node);
  EXPECT_FALSE(network.run_until([&] { return network.status(3).streams.at(0).current; }));
}

// Beyond the cut, a second node of m1 would likewise make a quorum with the first and m3.
TEST_F(SecondNode, MakesNoQuorumOfOneHalfOfANetworkIfTheOtherCouldDoTheSame) {
  start_second();
  ASSERT_TRUE(becomes(kSecond, State::kStandby));
  cut_off(kFirst);
  network.kill(3);
  EXPECT_FALSE(network.run_until_serving(kSecond));
  network.start(3);
  EXPECT_TRUE(network.run_until_serving(kSecond));
}

TEST_F(SecondNode, StandsByInOneHalfOfANetworkSoThatTheFirstGoesOnAfterTheHeal) {
  start_second();
  ASSERT_TRUE(becomes(kSecond, State::kStandby));
  cut_off(kFirst);
  network.isolate({3});
  network.run(30s);
  EXPECT_EQ(network.state(kSecond), State::kStandby);
  cuts.clear();
  network.run(1s);
  network.heal();
  ASSERT_TRUE(network.run_until_serving(kFirst));
  save(kFirst, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
}

TEST_F(SecondNode, NeedsNoOperatorAfterAnOutageInWhichNoDiskWasLost) {
  network.kill(3);
  network.isolate({1});
  network.run(20s);
  network.heal();
  ASSERT_TRUE(network.run_until_serving(kFirst));
  save(kFirst, "two");
  EXPECT_TRUE(network.run_until_committed({1, 2}, 0, {"one", "two"}));
}

TEST_F(SecondNode, MakesNoQuorumThatHasOnlyRestartedWaitForAnAbsentVoter) {
  for (const std::size_t node : {0, 1, 2, 3}) network.kill(node);
  for (const std::size_t node : {0, 1, 2}) network.start(node);
  EXPECT_TRUE(network.run_until_serving(kFirst));
}

TEST_F(SecondNode, LeavesTheFirstItsPlaceThroughAnOutageOfMostVoters) {
  network.rewind(kSecond, *network.node(kFirst).disk.snapshot());
  start_second();
  network.run(2s);
  for (const std::size_t node : {0, 1, 2}) network.kill(node);
  network.run(30s);
  EXPECT_EQ(network.state(kSecond), State::kStandby);
  network.lose_power(kSecond);
  start_second();
  network.run(5s);
  EXPECT_THAT(network.status(kSecond).detail, HasSubstr("until 2 voters"));

  for (const std::size_t node : {0, 1, 2}) network.start(node);
  cut_off(kSecond);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  EXPECT_THAT(network.node(kFirst).log, testing::Not(HasSubstr("another node")));
}

// As if three second nodes had all been welcomed just before the network was cut.
TEST_F(SecondNode, OfEachOfAQuorumCannotReplaceWhatTheFirstsHaveCommitted) {
  network.passes = [](auto...) { return true; };
  network.isolate({3});
  save(kFirst, "two");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"one", "two"}));
  for (const std::size_t node : {0, 1, 2}) network.wipe(node);
  network.run(1s);
  network.heal();
  for (const std::size_t node : {0, 1, 2}) {
    network.start(node);
    for (const std::size_t peer : {0, 1, 2, 3})
      network[node].on_verdict(member_at(peer), {.posture = Posture::kIntact}, network.now);
  }
  network.run(30s);
  EXPECT_EQ(network.state(kFirst), State::kRecovering);
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("too few can vouch for their disks"));
}

using KnownIssueOfALostSite = SecondNode;

TEST_F(KnownIssueOfALostSite, ThatHadHalfOfTheFirstNodesIsMadeUpForByTheirSeconds) {
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    network[from].on_verdict(member_at(to), {.posture = network[to].candidacy().posture}, network.now);
    return !stands_by(network.state(from)) && !stands_by(network.state(to));
  };
  network.isolate({0, 1});
  network.run(20s);
  for (const std::size_t node : {0, 1}) network.wipe(node), network.start(node);
  network.heal();
  const bool serves = network.run_until_serving(kFirst);
  EXPECTED_TO_FAIL(EXPECT_TRUE(serves));
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("waits until 2 voters"));
}

TEST_F(SecondNode, OnACopyLooksLikeARebootSoAQuorumOfThoseWaitsForItsOperators) {
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    network[from].on_verdict(member_at(to), {.posture = network[to].candidacy().posture}, network.now);
    return !stands_by(network.state(from)) && !stands_by(network.state(to));
  };
  for (const std::size_t node : {0, 1, 2}) {
    network.lose_power(node);
    network.start(node);
  }
  network.run(20s);
  EXPECT_EQ(network.state(kFirst), State::kStandby);
  EXPECT_THAT(network.status(kFirst).detail, HasSubstr("declare-current"));
  ASSERT_EQ(network[1].declare_current(network.now), absl::OkStatus());
  EXPECT_FALSE(network.run_until_serving(kFirst)) << "so does one half of a network with copies of the other";
  ASSERT_EQ(network[2].declare_current(network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until_serving(kFirst));
}

TEST(OneMemberWithTwoAddresses, CostsAMassRebootNoOperator) {
  TestNetwork network{4};
  ledger::Roster roster = *network.roster;
  roster.members[0].other_addresses = {"second:7400"};
  network.found(roster);
  network.start_all();
  network.run(3s);
  for (const std::size_t node : {0, 1, 2, 3}) network.lose_power(node);
  network.start_all();
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "one")), std::nullopt);
}

TEST_F(SecondNode, MayHaveMovedAConsumerOnSoTheFirstNamesNoPositionWithoutALease) {
  const ledger::Cursor cursor{{{member_at(0), {2}}}};
  ASSERT_EQ(network.commit(kFirst, "books", cursor), absl::OkStatus());
  cut_off(kFirst);
  fail_over();
  EXPECT_TRUE(absl::IsUnavailable(network.resume(kFirst, "books").status()));
  EXPECT_TRUE(network.resume(kFirst, "books", {{member_at(0)}, cursor}).ok());
}

TEST_F(SecondNode, MayHaveSavedMoreSoTheFirstDeniesNoReceiptWithoutALease) {
  cut_off(kFirst);
  fail_over();
  std::optional<ledger::Receipt> receipt;
  network[kSecond].submit(
      network.batch(0, 2, "two"), kNever,
      [&](const custody::Outcome& it) { receipt = std::get<custody::Saved>(it).receipt; }, network.now);
  ASSERT_TRUE(all_read({"one", "two"}));

  absl::Status answer;
  network[kFirst].await(
      receipt.value(), custody::Level::kCommitted, kNever, [&](const absl::Status& it) { answer = it; },
      network.now);
  network.run(1s);
  EXPECT_TRUE(absl::IsUnavailable(answer)) << answer;
}

TEST_F(SecondNode, MayHaveSavedABatchSoTheFirstCallsNoUncommittedRivalAConflict) {
  cut_off(kFirst);
  network.save(kFirst, 2, "rival");
  fail_over();
  ASSERT_EQ(network.refusal(kSecond, network.batch(0, 2, "two")), std::nullopt);
  ASSERT_TRUE(all_read({"one", "two"}));
  EXPECT_EQ(network.refusal(kFirst, network.batch(0, 2, "two")), Reason::kUnchecked);
}

TEST_F(SecondNode, MayHaveSavedABatchSoTheFirstLetsNoUncommittedOnesOvertakeIt) {
  cut_off(kFirst);
  std::vector<Reply> replies;
  for (std::uint64_t gaps = 1; gaps <= 300; ++gaps)
    replies.push_back(network.offer(kFirst, network.batch(0, 1 + 2 * gaps, "later")));
  ASSERT_TRUE(network.run_until([&] { return replies.back()->has_value(); }));
  ASSERT_TRUE(std::holds_alternative<custody::Saved>(**replies.back()));
  fail_over();
  ASSERT_EQ(network.refusal(kSecond, network.batch(0, 2, "two")), std::nullopt);
  ASSERT_TRUE(all_read({"one", "two"}));
  EXPECT_EQ(network.refusal(kFirst, network.batch(0, 2, "two")), Reason::kUnchecked);
}

TEST_F(SecondNode, MayHaveSavedABatchOfANewProducerSoTheFirstCallsNoneUnknown) {
  cut_off(kFirst);
  fail_over();
  const ledger::SigningKey key = test_key(9, kProducerKey);
  ledger::Roster next = *network.roster;
  next.members[0].producers.push_back(
      {.id = ledger::ProducerId{1}, .name = "new", .key = key.public_key(), .added_in = next.version + 1});
  ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
  network.run(5s);
  const ledger::Batch unsigned_batch{
      .producer = ledger::ProducerId{1}, .producer_sequence = 1, .payload = Slice::adopt(std::string{"two"})};
  const ledger::Batch batch = sign_batch(next.network, member_at(0), unsigned_batch, key).batch;
  ASSERT_EQ(network.refusal(kSecond, batch), std::nullopt);
  ASSERT_TRUE(all_read({"one", "two"}));
  EXPECT_EQ(network.refusal(kFirst, batch), Reason::kUnchecked);
}

TEST_F(SecondNode, MayHaveSavedABatchSoTheFirstTellsNobodyThatItCameTooLate) {
  cut_off(kFirst);
  fail_over();
  save(kSecond, "two");
  ASSERT_TRUE(all_read({"one", "two"}));
  ledger::Roster next = *network.roster;
  next.members[0].leaving = true;
  ASSERT_TRUE(network[kFirst].set_roster(network.enact(next), network.now).ok());
  ASSERT_TRUE(becomes(kFirst, State::kLeaving));
  EXPECT_EQ(network.refusal(kFirst, network.batch(0, 2, "two")), Reason::kUnchecked);
}

// It names a lower feature level, and gets no further than the roster that it has.
TEST_F(SecondNode, OnAReleaseThatCannotFollowTheRosterKeepsTheFirstOutNoLonger) {
  network.kill(kFirst);
  network.settings.multicast.version.feature_level = ledger::kFeatureLevel - 1;
  fail_over();
  network.settings.multicast.version.feature_level = ledger::kFeatureLevel;
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    const bool is_for_second = to == kFirst && incumbents[from].host() == HostId{kSecond};
    return !(is_for_second && carries<custody::Fragment>(datagram)) && carry(from, to, datagram);
  };
  ledger::Roster next = *network.roster;
  network.roster = network.enact(next);
  ASSERT_EQ(network[1].set_roster(network.roster, network.now), absl::OkStatus());
  network.run(10s);
  ASSERT_LT(network[kSecond].roster()->version, next.version);
  network.start(kFirst);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  EXPECT_TRUE(keeps_serving(kFirst));
  save(kFirst, "two");
  EXPECT_TRUE(all_read({"one", "two"}));
}

// Only m0 has a second address. m2 falls silent beside a silent m3, and comes back with a disk that may be
// old.
class OneStandby : public SecondNode {
 protected:
  OneStandby() { with_two_sites = 1; }
};

using KnownIssueOfOneStandby = OneStandby;

TEST_F(KnownIssueOfOneStandby, LetsARebootBesideADeadMemberPassWithoutAnOperator) {
  network.kill(3);
  network.lose_power(2);
  network.run(15s);
  network.start(2);
  const bool serves = network.run_until_serving(2);
  EXPECTED_TO_FAIL(EXPECT_TRUE(serves));
  ASSERT_EQ(network[2].declare_current(network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until_serving(2));
}

// The first node, m1 and m2 hear and hold just what they do in the test above.
TEST_F(OneStandby, MayHaveCommittedWithTheSilentMembersSoTheOthersDoNotGoOn) {
  const auto old_disk = network.node(2).disk.snapshot();
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    const bool crosses = (from == 1 && to != kFirst) || (to == 1 && from != kFirst);
    return !crosses && carry(from, to, datagram);
  };
  cuts = {{kFirst, 2}, {kFirst, 3}, {kSecond, 1}};
  fail_over();
  save(kSecond, "two");
  ASSERT_TRUE(network.run_until_committed({3}, 0, {"one", "two"}));

  network.lose_power(2);
  network.rewind(2, *old_disk);
  network.kill(3);
  network.kill(kSecond);
  network.run(1s);
  cuts.clear();
  incumbents.erase(2);
  network.passes = [&](auto... arrival) { return carry(arrival...); };
  network.start(2);
  network.run(30s);
  network.offer(kFirst, network.batch(0, 3, "in its place"));
  network.run(30s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"one"});
}

TEST_F(SecondNode, ThatOneLiarHasMadeUpStopsNeitherSavingNorAStart) {
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    if (from != kFirst || to != 1) return carry(from, to, datagram);
    network[kFirst].on_verdict(member_at(1), {"nowhere:1"}, network.now);
    return false;
  };
  EXPECT_TRUE(keeps_serving(kFirst));
  network.kill(kFirst);
  network.start(kFirst);
  network[kFirst].on_verdict(member_at(1), {"nowhere:1"}, network.now);
  EXPECT_TRUE(network.run_until_serving(kFirst));
}

// Its member is suspended, so only the second node keeps those batches for the ledger.
TEST_F(SecondNode, TakesNoBatchesOfAnErasedStreamFromALedgerOnCutsInSilence) {
  const ledger::Cursor read{{{member_at(3), {2}}}};
  network.save(3, 1, "read");
  ASSERT_TRUE(network.run_until_committed({kFirst}, 3, {"read"}));
  ASSERT_EQ(network.commit(kFirst, "ledger", read), absl::OkStatus());
  network.kill(kFirst);
  fail_over();
  network.save(3, 2, "last");
  ASSERT_TRUE(network.run_until_committed({1, 2, kSecond}, 3, {"read", "last"}));
  ledger::Roster next = *network.roster;
  next.retention = 2s;
  next.former_members = {next.members.back()};
  next.former_members[0].end = {.tip = network.status(1).streams[3].tip, .trimmed = true};
  next.members[0].suspended = true;
  next.members.pop_back();
  ASSERT_EQ(network[1].set_roster(network.enact(next), network.now), absl::OkStatus());
  for (const std::size_t voter : {1, 2}) ASSERT_TRUE(network.run_until_trimmed(voter, 3, 3));
  network.run(5s);
  network.stop(kSecond);
  network.start(kFirst);
  ASSERT_TRUE(network.run_until_serving(kFirst));
  network.commit(kFirst, "ledger", read).IgnoreError();
  ASSERT_TRUE(network.run_until_trimmed(kFirst, 3, 3));
  network.run(20s);

  std::optional<quorum::Tips> cut;
  network[kFirst].certify_cut(
      network.now + 10s, [&](const auto& it) { cut = it.value()->tips(); }, network.now);
  ASSERT_TRUE(network.run_until([&] { return cut.has_value(); }));
  custody::CutRange range{.network = next.network, .tips = *cut};
  range.start = read;
  EXPECT_TRUE(absl::IsOutOfRange(network[kFirst].inventory()->read(range).status()));
  range.start.positions[member_at(3)] = {3};
  EXPECT_EQ(network[kFirst].inventory()->read(range).status(), absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
