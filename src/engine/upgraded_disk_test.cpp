// The first start after an upgrade.
#include "base/incumbent.h"
#include "custody/keeping/records.h"
#include "custody/talking/rosters.h"
#include "engine/test_network.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"

namespace tallyrun::engine {
namespace {

const Members kAll{0, 1, 2, 3};

// An earlier release's rosters had no vote.
void enact_unvoted(TestNetwork& network, const std::function<void(ledger::Roster&)>& edit) {
  ledger::Roster next = ledger::child_of(network.roster);
  edit(next);
  next.sign(test_key(0, kGovernorKey));
  network.roster = ledger::share(std::move(next));
}

// Release 0.1.0 had its roster's version only in the record of the rosters.
void as_left_by_earlier_release(TestNetwork& network, std::size_t member, bool is_first_release = false) {
  using custody::Memory;
  const store::Settings stores{.owner = {network.roster->network, member_at(member)}};
  const auto archive = store::Archive::open(network.node(member).disk, stores).value();
  Memory memory = custody::parse_record<Memory>(archive->get(Memory::kName).value()).value();
  memory.writes = 0;
  memory.announcements.roster_version = is_first_release ? 0 : network.roster->version;
  for (const store::Store store : {store::Store::kOrigin, store::Store::kReplicas})
    ASSERT_EQ(archive->put(custody::Rosters::kRecord, encode(*network.roster), store), absl::OkStatus());
  ASSERT_EQ(archive->put(Memory::kName, custody::encode_record(memory)), absl::OkStatus());
  network.node(member).slate.clear();
}

// Each member lists two addresses.
class UpgradedDisks : public testing::Test {
 protected:
  void SetUp() override {
    ledger::Roster roster = *network.roster;
    for (ledger::Member& member : roster.members) member.other_addresses = {member.name + ".second:7400"};
    roster.feature_level = 1;
    network.found(roster);
    network.start_all();
    network.save(0, 1, "one");
    ASSERT_TRUE(network.run_until_committed(kAll, 0, {"one"}));
    for (const std::size_t member : kAll) network.stop(member);
    for (const std::size_t member : kAll) as_left_by_earlier_release(network, member);
    network.run(1s);
    network.passes = std::bind_front(&UpgradedDisks::carry, this);
  }
  // As the transport does.
  bool carry(std::size_t from, std::size_t to, ByteView) {
    if (!network.node(from).engine || !network.node(to).engine) return false;
    network[from].on_verdict(member_at(to), {.posture = network[to].candidacy().posture}, network.now);
    return !stands_by(network.state(from)) && !stands_by(network.state(to));
  }
  // As docs/upgrades.md has it.
  void upgrade() {
    for (const std::size_t member : kAll) network.start(member);
    network.run(5s);
    for (const std::size_t member : {0, 1, 2})
      ASSERT_EQ(network[member].declare_current(network.now), absl::OkStatus());
    for (const std::size_t member : kAll) ASSERT_TRUE(network.run_until_serving(member));
  }
  void expect_to_commit() {
    network.save(0, 2, "two");
    EXPECT_TRUE(network.run_until_committed(kAll, 0, {"one", "two"}));
  }

  TestNetwork network{4};
};

TEST_F(UpgradedDisks, GoOnOnceAQuorumIsDeclaredCurrent) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  expect_to_commit();
}

TEST_F(UpgradedDisks, StaySparesSinceAllMayBeCopies) {
  const std::array copies{network.node(0).disk.snapshot(), network.node(1).disk.snapshot(),
                          network.node(2).disk.snapshot(), network.node(3).disk.snapshot()};
  ASSERT_NO_FATAL_FAILURE(upgrade());
  ASSERT_NO_FATAL_FAILURE(expect_to_commit());
  for (const std::size_t member : kAll) {
    network.rewind(member, *copies[member]);
    network.node(member).slate.clear();
  }
  network.run(1s);
  for (const std::size_t member : kAll) network.start(member);
  EXPECT_FALSE(network.run_until_serving(0));
  for (const std::size_t member : kAll) EXPECT_EQ(network.state(member), custody::State::kStandby);
}

TEST_F(UpgradedDisks, AreSparesIfAVoterRemembersAStartSince) {
  const std::array copies{network.node(0).disk.snapshot(), network.node(1).disk.snapshot(),
                          network.node(2).disk.snapshot()};
  ASSERT_NO_FATAL_FAILURE(upgrade());
  network.lose_power(3);
  network.save(0, 2, "two");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"one", "two"}));
  for (const std::size_t member : {0, 1, 2}) {
    network.rewind(member, *copies[member]);
    network.node(member).slate.clear();
  }
  network.run(1s);
  for (const std::size_t member : kAll) network.start(member);
  EXPECT_FALSE(network.run_until([&] {
    return std::ranges::any_of(kAll, [&](std::size_t it) {
      return network[it].candidacy().posture != Posture::kStarting &&
             !is_standing_by(network[it].candidacy().posture);
    });
  }));
  EXPECT_EQ(network.state(0), custody::State::kStandby);

  ASSERT_EQ(network[3].declare_current(network.now), absl::OkStatus());
  EXPECT_FALSE(network.run_until_serving(0));
  EXPECT_EQ(network.state(0), custody::State::kStandby);
}

// A thief's batch was only at its origin m4, which has been down since before the revocation.
class UpgradedRevocation : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(4, 1, "honest");
    ASSERT_TRUE(network.run_until_committed(kAll, 4, {"honest"}));
    network.run(3s);
  }
  // An earlier release's revocation has no boundary. It has reached only the `informed`.
  void revoke(const Members& informed) {
    for (const std::size_t member : {0, 1, 2, 3, 4}) {
      network.kill(member);
      as_left_by_earlier_release(network, member);
    }
    enact_unvoted(network, [](ledger::Roster& it) { it.members[4].producers[0].revoked_in = 2; });
    for (const std::size_t member : informed) as_left_by_earlier_release(network, member, is_first_release);
    network.roster = network.roster->parent.roster;
    network.run(1s);
    network.heal();
  }
  void revoke_and_upgrade(const Members& holders = {4}, const Members& informed = kAll) {
    network.isolate(holders);
    network.save(4, 2, "late");
    network.run(1s);
    revoke(informed);
    network.start(4);
  }
  void expect_thaw_with(const Payloads& payloads) {
    for (const std::size_t member : kAll) {
      ASSERT_TRUE(network.run_until([&] {
        EXPECT_LE(network.read(member, 4).value_or(Payloads{}).size(), payloads.size());
        return !network.status(member).streams[4].frozen;
      }));
    }
    network.run(20s);
    EXPECT_TRUE(network.run_until_serving(4));
    for (const std::size_t member : kAll) EXPECT_EQ(network.read_committed(member, 4), payloads);
  }

  TestNetwork network{5};
  bool is_first_release = false;
};

TEST_F(UpgradedRevocation, IsNotReopened) {
  revoke_and_upgrade();
  for (const std::size_t member : kAll) network.start(member);
  expect_thaw_with({"honest"});
}

TEST_F(UpgradedRevocation, OfTheFirstReleaseIsNotReopened) {
  is_first_release = true;
  revoke_and_upgrade();
  for (const std::size_t member : kAll) network.start(member);
  expect_thaw_with({"honest"});
}

TEST_F(UpgradedRevocation, IsNotReopenedByRestartsWhileAVoterIsLate) {
  revoke_and_upgrade();
  for (int starts = 0; starts < 2; ++starts) {
    for (const std::size_t member : {0, 1, 2}) {
      network.kill(member);
      network.start(member);
    }
    network.run(40s);
  }
  network.start(3);
  expect_thaw_with({"honest"});
}

TEST_F(UpgradedRevocation, LetsPassWhatAWeakQuorumHadInTime) {
  revoke_and_upgrade({3, 4});
  for (const std::size_t member : kAll) network.start(member);
  expect_thaw_with({"honest", "late"});
}

TEST_F(UpgradedRevocation, IsNotReopenedThoughAVoterLosesItsDisk) {
  revoke_and_upgrade();
  network.wipe(3);
  for (const std::size_t member : kAll) network.start(member);
  network.run(1s);
  expect_thaw_with({"honest"});
}

TEST_F(UpgradedRevocation, IsNotReopenedByReboots) {
  revoke_and_upgrade();
  for (const std::size_t member : {0, 1, 2}) network.start(member);
  network.run(20s);
  for (const std::size_t member : {0, 1, 2}) network.lose_power(member);
  for (const std::size_t member : kAll) network.start(member);
  expect_thaw_with({"honest"});
}

TEST_F(UpgradedRevocation, WaitsForAnAbsentVoterThatTheQuorumNeedsAndSaysSo) {
  revoke_and_upgrade();
  for (const std::size_t member : {0, 1, 2}) {
    network.start(member);
    ASSERT_EQ(network[member].declare_current(network.now), absl::OkStatus());
  }
  network.run(90s);
  EXPECT_TRUE(network.status(0).streams[4].frozen);
  EXPECT_NE(network.node(0).log.find("It waits for m3"), std::string::npos);
  network.start(3);
  expect_thaw_with({"honest"});
}

TEST_F(UpgradedRevocation, ThawsThoughEveryVoterHadGotToAnotherBatch) {
  Members holders{0, 1, 2, 3, 4};
  Payloads payloads{"honest"};
  for (std::uint64_t number = 2; holders.size() > 1; ++number) {
    holders.erase(holders.begin());
    network.isolate(holders);
    network.save(4, number, payloads.emplace_back(std::to_string(number)));
    network.run(500ms);
  }
  revoke({0, 1, 2, 3, 4});
  for (const std::size_t member : {0, 1, 2, 3, 4}) network.start(member);
  network.run(30s);
  ASSERT_TRUE(network.run_until_serving(4));
  network.run(5s);
  for (const std::size_t member : kAll) EXPECT_GE(network.read_committed(member, 4).size(), 2);
}

TEST_F(UpgradedRevocation, OfAMembersKeyHasItsNodeDropTheBlocksBeyondTheNamedOne) {
  const ledger::Tip last = network.status(0).streams[4].tip;
  network.isolate({4});
  network.save(4, 2, "beyond");
  enact_unvoted(network, [&](ledger::Roster& it) {
    it.members[4].retired_keys = {{it.members[4].key(), last}};
    it.members[4].keys = {test_key(4, kNextKey).public_key()};
    it.lost_keys = {member_at(4)};
  });
  network.node(4).keys = {test_key(4, kNextKey)};
  for (const std::size_t member : {0, 1, 2, 3, 4}) {
    network.kill(member);
    as_left_by_earlier_release(network, member);
  }
  network.run(1s);
  network.heal();
  ASSERT_NO_FATAL_FAILURE(network.start_all());
  EXPECT_TRUE(network.run_until_committed(kAll, 4, {"honest", "beyond"})) << "saved again, under the new key";
}

// The disks are those of the next test, in which that batch is committed.
TEST_F(UpgradedRevocation, ThatOnlyOneVoterRemembersBindsOnlyFromTheUpgradeOn) {
  revoke_and_upgrade({4}, {3});
  for (const std::size_t member : kAll) network.start(member);
  network.run(60s);
  expect_thaw_with({"honest", "late"});
  EXPECT_NE(network.refusal(4, network.batch(4, 3, "later")), std::nullopt);
}

// m3 was away, and m0 to m2 come with backups from before the batch.
class UpgradedBackups : public UpgradedRevocation, public testing::WithParamInterface<Members> {};

TEST_P(UpgradedBackups, ThatLackTheRevocationStartAndKeepWhatWasCommitted) {
  const std::array backups{network.node(0).disk.snapshot(), network.node(1).disk.snapshot(),
                           network.node(2).disk.snapshot()};
  network.kill(3);
  network.save(4, 2, "genuine");
  ASSERT_TRUE(network.run_until_committed({0, 4}, 4, {"honest", "genuine"}));
  for (const std::size_t member : {0, 1, 2}) network.rewind(member, *backups[member]);
  revoke(GetParam());
  for (const std::size_t member : {0, 1, 2, 3, 4}) network.start(member);
  network.run(30s);
  expect_thaw_with({"honest", "genuine"});
  for (const std::size_t member : kAll) EXPECT_TRUE(network.run_until_serving(member));
}

INSTANTIATE_TEST_SUITE_P(ByWhoHasIt, UpgradedBackups, testing::Values(Members{3}, Members{4}, Members{3, 4}));

// By member: the version of the roster at which an earlier release has left it.
class UpgradedRosters : public testing::TestWithParam<std::vector<std::uint64_t>> {};

TEST_P(UpgradedRosters, ThatDifferEndAtTheNewest) {
  const std::vector<std::uint64_t>& versions = GetParam();
  TestNetwork network{versions.size()};
  const auto first = network.roster;
  network.start_all();
  for (std::size_t member = 0; member < versions.size(); ++member) {
    while (network.roster->version < versions[member]) {
      enact_unvoted(network, [](ledger::Roster& it) {
        it.members[0].weight += 1;
        if (it.members.size() < 4) return;
        ledger::Member newcomer = test_member(it.members.size());
        newcomer.voter = false;
        it.members.push_back(newcomer);
      });
    }
    network.kill(member);
    as_left_by_earlier_release(network, member);
  }
  network.roster = first;
  network.run(1s);
  ASSERT_NO_FATAL_FAILURE(network.start_all());
  network.save(0, 1, "one");
  EXPECT_TRUE(network.run_until_committed({versions.size() - 1}, 0, {"one"}));
  EXPECT_EQ(network[0].roster()->version, versions.back());
}

// An ordinary quorum has closed m4's stream, and only m3 has that roster.
class AnOldEnd : public testing::Test {
 protected:
  void SetUp() override {
    ledger::Roster first = *network.roster;
    first.governance = ledger::with_default_quorums({first.governance.governors.front(),
                                                     {"second", test_key(1, kGovernorKey).public_key()},
                                                     {"third", test_key(2, kGovernorKey).public_key()}});
    first.feature_level = 1;
    network.found(first);
    network.start_all();
  }
  void upgrade_the_others(bool is_first_release = false) {
    for (const std::size_t member : {0, 1, 2, 3, 4}) network.kill(member);
    enact_unvoted(network, [](ledger::Roster& it) {
      it.former_members = {it.members.back()};
      it.members.pop_back();
      it.sign(test_key(1, kGovernorKey));
    });
    for (const std::size_t member : {0, 1, 2})
      as_left_by_earlier_release(network, member, is_first_release), network.start(member);
  }
  void bring_end() {
    enact_unvoted(network, [](ledger::Roster& it) {
      it.former_members[0].end.emplace();
      it.sign(test_key(1, kGovernorKey));
    });
    as_left_by_earlier_release(network, 3);
    network.start(3);
  }
  void expect_all_to_follow_it() {
    for (const std::size_t member : kAll) {
      ASSERT_TRUE(network.run_until_serving(member));
      network.kill(member);
      if (network.roster->parent.roster) network.roster = network.roster->parent.roster;  // its file is old
      network.start(member);
      EXPECT_EQ(network[member].roster()->version, 3);
    }
  }

  TestNetwork network{5};
};

TEST_F(AnOldEnd, LetsTheUpgradedNetworkStart) {
  upgrade_the_others();
  bring_end();
  expect_all_to_follow_it();
}

TEST_F(AnOldEnd, LetsItStartThoughTheOthersHaveConfirmedTheRosterBefore) {
  upgrade_the_others();
  network.run(10s);
  bring_end();
  expect_all_to_follow_it();
}

TEST_F(AnOldEnd, OfTheFirstReleaseLetsItStart) {
  upgrade_the_others(/*is_first_release=*/true);
  network.run(10s);
  bring_end();
  expect_all_to_follow_it();
}

TEST_F(AnOldEnd, IsRefusedByVotersThatHaveSeenACommit) {
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_committed(kAll, 4, {"a"}));
  upgrade_the_others();
  network.run(10s);
  bring_end();
  network.run(30s);
  EXPECT_EQ(network[0].roster()->version, 2);
}

using Versions = std::vector<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(ByMember, UpgradedRosters,
                         testing::Values(Versions{1, 3}, Versions{1, 2, 3}, Versions{1, 1, 1, 3},
                                         Versions{1, 1, 2, 3}, Versions{1, 2, 3, 4}));

}  // namespace
}  // namespace tallyrun::engine
