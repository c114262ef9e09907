#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

class RosterChange : public testing::Test {
 protected:
  void SetUp() override { network.start_all(); }

  void apply_at(std::size_t node, const Members& then_known_to) {
    ASSERT_TRUE(network[node].set_roster(network.enact(next), network.now).ok());
    for (const std::size_t member : then_known_to) {
      ASSERT_TRUE(network.run_until([&] { return *network[member].roster() == next; }));
    }
  }

  TestNetwork network{3};
  ledger::Roster next = *network.roster;
};

TEST_F(RosterChange, SpreadsInManyMessagesAlsoToAMemberThatWasAwayAndIsStored) {
  for (std::uint8_t id = 1; id < 250; ++id) {
    next.members[0].producers.push_back(
        {ledger::ProducerId{id}, "p" + std::to_string(id), test_key(id, 9).public_key(), 2});
  }
  network.kill(2);
  apply_at(0, {1});
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return *network[2].roster() == next; }));
  network.kill(2);
  network.start(2);
  EXPECT_EQ(*network[2].roster(), next);
}

TEST_F(RosterChange, IsConfirmedOnlyIfADiskHasIt) {
  const auto roster = network.enact(next);
  const auto apply = [&](std::size_t node) {
    std::optional<absl::Status> answer;
    network[node].apply_roster(
        roster, [&](absl::Status status) { answer = std::move(status); }, network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer.value_or(absl::UnknownError(""));
  };
  network.node(0).disk.fail_syncs(true);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(absl::IsUnavailable(apply(0)));
    EXPECT_EQ(apply(1), absl::OkStatus());
  }
}

TEST_F(RosterChange, NeedsTheGovernorsSignature) {
  ledger::Roster forged = ledger::child_of(network.roster);
  forged.governance.governors[0].key = test_key(1, kGovernorKey).public_key();
  forged.sign(test_key(1, kGovernorKey));
  EXPECT_FALSE(network[0].set_roster(std::make_shared<ledger::Roster>(forged), network.now).ok());
}

TEST_F(RosterChange, ReachesAMemberThatIsFarBehindStepByStepFromOneThatJoinedLater) {
  network.kill(2);
  for (const double weight : {2, 3, 1}) {
    next.members[1].weight = weight;
    network.enact(next);
  }
  network.kill(0);
  network.wipe(1);
  const auto first = std::exchange(network.roster, network.enact(next));
  network.start(1);
  network.roster = first;
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return *network[2].roster() == next; }));
  EXPECT_THAT(
      network.node(2).log,
      testing::ContainsRegex("version 2.*version 3.*weight changes from 2 to 3.*version 4.*version 5"));
}

TEST_F(RosterChange, IsRefusedIfAnEarlierStepLacksAMembersSignature) {
  ledger::Roster theft = ledger::child_of(network.roster);
  theft.members[1].keys = {test_key(1, kNextKey).public_key()};
  theft.sign(test_key(0, kGovernorKey));
  ledger::Roster cover = ledger::child_of(std::make_shared<ledger::Roster>(theft));
  cover.sign(test_key(0, kGovernorKey));
  const auto offered = std::make_shared<const ledger::Roster>(cover);
  EXPECT_FALSE(network[2].set_roster(offered, network.now).ok());

  // A member that follows it all the same convinces nobody.
  network.kill(0);
  network.roster = offered;
  network.start(0);
  ASSERT_TRUE(network.run_until(
      [&] { return network.node(2).log.find("m0 sent a bad roster") != std::string::npos; }));
  EXPECT_EQ(network[2].roster()->version, 1);
}

// Two successors of the first roster come into force on the two sides of a partition.
class RosterConflict : public RosterChange, public testing::WithParamInterface<int> {
 protected:
  bool all_have(bool conflict) {
    return network.run_until([&] {
      return std::ranges::all_of(
          Members{0, 1, 2}, [&](std::size_t it) { return network.status(it).roster_conflict == conflict; });
    });
  }
  static std::shared_ptr<const ledger::Roster> signed_child(std::shared_ptr<const ledger::Roster> parent,
                                                            int skip = 0) {
    ledger::Roster child = ledger::child_of(std::move(parent));
    child.version += skip;
    child.sign(test_key(0, kGovernorKey));
    return std::make_shared<const ledger::Roster>(child);
  }
};

TEST_P(RosterConflict, IsLoudEverywhereAlsoAfterARestartUntilItIsOverruled) {
  network.isolate({2});
  next.members[0].producers[0].revoked_in = 2;
  apply_at(0, {1});
  auto stale = network.roster;
  for (int step = 0; step < GetParam(); ++step) stale = signed_child(stale);
  ASSERT_TRUE(network[2].set_roster(stale, network.now).ok());
  network.heal();
  ASSERT_TRUE(all_have(true));
  network.kill(1);
  network.start(1);
  ASSERT_TRUE(all_have(true));
  EXPECT_EQ(*network[0].roster(), next);
  EXPECT_EQ(*network[1].roster(), next);

  const auto settled = signed_child(network[0].roster(), GetParam());
  ASSERT_TRUE(network[0].set_roster(settled, network.now).ok());
  ASSERT_TRUE(all_have(false));
  for (const std::size_t member : {0, 1, 2}) {
    EXPECT_EQ(*network[member].roster(), *settled);
    ASSERT_TRUE(network.run_until_serving(member));
  }
  network.save(2, 1, "a");
  EXPECT_TRUE(network.run_until_read({0, 1}, 2, {"a"}));
}

INSTANTIATE_TEST_SUITE_P(LengthOfTheOtherBranch, RosterConflict, testing::Values(1, 3));

// The batch has a receipt, and was valid under a roster that the governors had signed. So all deliver it, and
// the stream goes on.
TEST(RivalRosters, ThatGiveOneIdToTwoProducersLoseNoBatch) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({2});
  for (const std::size_t member : {0, 2}) {
    ledger::Roster child = ledger::child_of(network.roster);
    child.members[2].producers.push_back({ledger::ProducerId{1}, "new", test_key(member, 9).public_key(), 2});
    for (const auto& key : {test_key(0, kGovernorKey), test_key(2)}) child.sign(key);
    ASSERT_EQ(network[member].set_roster(std::make_shared<ledger::Roster>(child), network.now),
              absl::OkStatus());
  }
  const ledger::Batch batch{
      .producer = ledger::ProducerId{1}, .producer_sequence = 1, .payload = Slice::adopt(std::string{"a"})};
  ASSERT_EQ(
      network.refusal(2, sign_batch(network.roster->network, member_at(2), batch, test_key(2, 9)).batch),
      std::nullopt);

  ledger::Roster settled = ledger::child_of(network[0].roster());
  ++settled.version;
  settled.sign(test_key(0, kGovernorKey));
  ASSERT_EQ(network[0].set_roster(std::make_shared<ledger::Roster>(settled), network.now), absl::OkStatus());
  network.heal();
  network.run(20s);
  EXPECT_TRUE(network.status(2).roster_conflict) << "it does not follow a roster that disowns its batch";

  // As `roster overrule` does.
  settled = ledger::child_of(network[0].roster());
  ledger::Producer& shared = settled.members[2].producers[1];
  shared.rival_keys = {test_key(2, 9).public_key()};
  shared.revoked_in = ++settled.version;
  settled.sign(test_key(0, kGovernorKey));
  EXPECT_FALSE(network[0].set_roster(std::make_shared<ledger::Roster>(settled), network.now).ok())
      << "without the member's signature";
  settled.sign(test_key(2));
  ASSERT_EQ(network[0].set_roster(std::make_shared<ledger::Roster>(settled), network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until([&] { return *network[2].roster() == settled; }));
  EXPECT_TRUE(network.run_until_read({0, 1}, 2, {"a"}));

  ASSERT_TRUE(network.run_until_serving(2));
  const ledger::Batch retry = sign_batch(network.roster->network, member_at(2), batch, test_key(2, 9)).batch;
  EXPECT_EQ(network.refusal(2, retry), std::nullopt);
  network.save(2, 1, "b");
  EXPECT_TRUE(network.run_until_read({0, 1}, 2, {"a", "b"}));
}

// Once the receipt is forgotten, nothing says which of the two keys has used the number.
TEST(RivalProducers, AnOldRetryIsToldThatNobodyKnows) {
  TestNetwork network{3};
  network.set_retention(10s);
  network.start_all();
  network.save(2, 1, "a");
  ledger::Roster settled = ledger::child_of(network.roster);
  ledger::Producer& shared = settled.members[2].producers[0];
  shared.rival_keys = {test_key(2, 9).public_key()};
  shared.revoked_in = ++settled.version;
  for (const auto& key : {test_key(0, kGovernorKey), test_key(2)}) settled.sign(key);
  ASSERT_EQ(network[2].set_roster(std::make_shared<ledger::Roster>(settled), network.now), absl::OkStatus());
  ASSERT_TRUE(network.run_until_trimmed(2, 2, 2));
  network.stop(2);
  network.start(2);
  ASSERT_TRUE(network.run_until_serving(2));

  EXPECT_EQ(network.refusal(2, network.batch(2, 1, "a")), custody::Reason::kTooOld);
}

// Neither side sends its notes to the other.
class RivalsThatRemoveEachOther : public testing::Test {
 protected:
  void part(std::optional<ledger::StreamEnd> end) {
    network.start_all();
    network.isolate({0, 1});
    for (const std::size_t first : {0, 2}) {
      ledger::Roster child = ledger::child_of(network.roster);
      child.former_members = {test_member(2 - first), test_member(3 - first)};
      for (ledger::Member& former : child.former_members) std::erase(child.members, former), former.end = end;
      child.sign(test_key(0, kGovernorKey));
      ASSERT_EQ(network[first].set_roster(std::make_shared<ledger::Roster>(child), network.now),
                absl::OkStatus());
    }
    network.run(20s);
    network.heal();
  }
  bool all_report_it() {
    const auto reports = [&](std::size_t member) { return network.status(member).roster_conflict; };
    return network.run_until([&] { return std::ranges::all_of(Members{0, 1, 2, 3}, reports); });
  }

  TestNetwork network{4};
};

TEST_F(RivalsThatRemoveEachOther, AreReportedOnBothSides) {
  part(std::nullopt);
  EXPECT_TRUE(all_report_it());
}

TEST_F(RivalsThatRemoveEachOther, AreReportedOnceBothHaveClosedThoseStreams) {
  part(ledger::StreamEnd{});
  EXPECT_TRUE(all_report_it());
}

using KnownIssueOfRivalsThatRemoveEachOther = RivalsThatRemoveEachOther;

TEST_F(KnownIssueOfRivalsThatRemoveEachOther, AreReportedOnceBothHaveHadThoseStreamsTrimmed) {
  part(ledger::StreamEnd{.trimmed = true});
  EXPECTED_TO_FAIL(EXPECT_TRUE(all_report_it()));
}

TEST(FormerMember, IsCalledNoMoreOnceItsStreamIsClosedAndAnotherHasItsAddress) {
  TestNetwork network{4};
  network.start_all();
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.former_members[0].end = ledger::StreamEnd{};
  next.members.pop_back();
  network.kill(3);
  bool is_called = false;
  network.passes = [&](std::size_t, std::size_t to, ByteView) { return is_called |= to == 3, true; };
  const auto is_called_under = [&](ledger::Roster& roster) {
    EXPECT_EQ(network[0].set_roster(network.enact(roster), network.now), absl::OkStatus());
    network.run(20s);
    is_called = false;
    network.run(60s);
    return is_called;
  };
  EXPECT_TRUE(is_called_under(next));
  next.members[2].address = next.former_members[0].address;
  EXPECT_FALSE(is_called_under(next));
}

TEST(RosterConflictOfOne, IsSoonKnownToAllAndToAMemberThatRestarts) {
  constexpr std::size_t kSize = 20;
  TestNetwork network{kSize};
  network.start_all();
  network.isolate({0});
  for (const std::size_t member : {0, 1}) {
    ledger::Roster child = ledger::child_of(network.roster);
    child.retention += member * 1h;
    child.sign(test_key(0, kGovernorKey));
    ASSERT_TRUE(network[member].set_roster(std::make_shared<ledger::Roster>(child), network.now).ok());
  }
  network.run(2s);
  network.heal();
  for (int round = 0; round < 2; ++round) {
    network.run(12s);  // two leases
    for (std::size_t member = 0; member < kSize; ++member)
      EXPECT_TRUE(network.status(member).roster_conflict) << member;
    network.kill(1);
    network.start(1);
  }
}

TEST_F(RosterChange, AVoidRemovalIsUndoneAtTheNodesThatWereGivenItFirst) {
  network.save(1, 1, "a");
  network.isolate({1, 2});
  next.former_members.push_back(next.members[1]);
  next.members.erase(next.members.begin() + 1);
  apply_at(2, {1});
  network.run(5s);

  ledger::Roster replacement = ledger::child_of(network.roster);
  ++replacement.version;
  replacement.replaces = {next.digest()};
  replacement.sign(test_key(0, kGovernorKey));
  ASSERT_TRUE(network[0].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
  network.heal();
  for (const std::size_t member : {0, 1, 2}) {
    ASSERT_TRUE(network.run_until([&] { return *network[member].roster() == replacement; })) << member;
    ASSERT_TRUE(network.run_until_serving(member)) << member;
  }
  network.save(1, 2, "b");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 1, {"a", "b"}));
}

// Only the recovery quorum takes m2 off the void roster, and whoever passes the replacement on can drop a
// signature.
class StrippedReplacement : public RosterChange {
 protected:
  void SetUp() override {
    RosterChange::SetUp();
    std::vector<ledger::Governor> governors;
    for (const std::size_t index : {0, 1, 2})
      governors.push_back({"g" + std::to_string(index), test_key(index, kGovernorKey).public_key()});
    ledger::Roster governed = *network.roster;
    governed.governance = ledger::with_default_quorums(governors);
    network.roster = network.enact(governed);
    ledger::Roster mistake = ledger::child_of(network.roster);
    replacement = mistake;
    mistake.members[0].weight = 2;
    ++replacement.version;
    replacement.replaces = {mistake.digest()};
    apply_at(2, mistake, 2);
  }
  void apply_at(std::size_t member, ledger::Roster roster, std::size_t signers) {
    while (signers > 0) roster.sign(test_key(--signers, kGovernorKey));
    ASSERT_TRUE(network[member].set_roster(std::make_shared<ledger::Roster>(roster), network.now).ok());
  }
  bool m2_follows_it() {
    return network.run_until([&] { return network[2].roster()->version == replacement.version; });
  }

  ledger::Roster replacement;
};

TEST_F(StrippedReplacement, DoesNoHarmWhileOneMemberHasTheWholeOne) {
  apply_at(0, replacement, 2);
  apply_at(1, replacement, 3);
  EXPECT_TRUE(m2_follows_it());
}

TEST_F(StrippedReplacement, IsMadeWholeByApplyingItAgain) {
  for (const std::size_t member : {0, 1}) apply_at(member, replacement, 2);
  ASSERT_TRUE(network.run_until([&] { return network.status(2).roster_conflict; }));
  apply_at(0, replacement, 3);
  EXPECT_TRUE(m2_follows_it());
  EXPECT_FALSE(network.status(2).roster_conflict);
}

TEST_F(StrippedReplacement, StaysWholeThoughItsFileIsTheStrippedOne) {
  apply_at(0, replacement, 2);
  network.roster = network[0].roster();
  apply_at(0, replacement, 3);
  network.run(1s);
  network.kill(0);
  network.start(0);
  EXPECT_EQ(network[0].roster()->signatures.size(), 3);
}

TEST_F(RosterChange, ANewMemberReadsAndIsRead) {
  network.save(0, 1, "a");
  next.members.push_back(test_member(3));
  apply_at(0, {1, 2});
  network.roster = network[0].roster();
  network.add_node();
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  network.save(3, 1, "b");
  EXPECT_TRUE(network.run_until_read({3}, 0, {"a"}));
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 3, {"b"}));
}

TEST_F(RosterChange, ARemovedMemberIsNoLongerWaitedFor) {
  network.kill(2);
  network.wipe(0);
  network.start(0);
  network.run(10s);
  next.former_members.push_back(next.members.back());
  next.members.pop_back();
  apply_at(1, {0});
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(RosterChange, BlocksOfAnOldAndANewKeyAreBothAccepted) {
  network.kill(2);
  network.save(0, 1, "a");
  network[0].add_key(test_key(0, kNextKey), network.now);
  next.members[0].keys.insert(next.members[0].keys.begin(), test_key(0, kNextKey).public_key());
  apply_at(0, {});
  network.save(0, 2, "b");
  network.start(2);
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"a", "b"}));
}

TEST_F(RosterChange, ARevokedProducerStillGetsItsOldReceipts) {
  const ledger::Receipt receipt = network.save(0, 1, "a");
  next.members[0].producers[0].revoked_in = 2;
  apply_at(1, {0});
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), custody::Reason::kUnknownProducer);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
}

}  // namespace
}  // namespace tallyrun::engine
