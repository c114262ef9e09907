// A proposal to remove m1 was withdrawn by a replacement, but somebody completes it, and m2 gets it first.
#include <gtest/gtest.h>

#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

class VoidRemoval : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(1, 1, "a");
    ASSERT_TRUE(network.run_until_read({0, 1, 2}, 1, {"a"}));
  }

  // `closes`: as `roster release` does, in the same roster.
  void remove(bool closes, bool trims = false) {
    ledger::Roster next = *network.roster;
    next.former_members.push_back(next.members[1]);
    next.members.erase(next.members.begin() + 1);
    if (closes) next.former_members[0].end = {network.status(2).streams.at(1).tip, trims};
    if (trims) next.retention = 1s;
    ASSERT_TRUE(network[2].set_roster(network.enact(next), network.now).ok());
    ++replacement.version;
    replacement.replaces = {next.digest()};
    replacement.sign(test_key(0, kGovernorKey));
  }
  void replace_at(std::size_t member) {
    ASSERT_TRUE(network[member].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
  }
  bool all_follow_the_replacement() {
    return network.run_until([&] {
      return *network[0].roster() == replacement && *network[1].roster() == replacement &&
             *network[2].roster() == replacement;
    });
  }
  void expect_the_next_batch_at_m2() {
    ASSERT_TRUE(all_follow_the_replacement());
    ASSERT_TRUE(network.run_until_serving(1));
    std::optional<absl::Status> spread;
    network[1].await(
        network.save(1, 2, "b"), custody::Level::kDeliveredToAll, network.now + 30s,
        [&](absl::Status status) { spread = status; }, network.now);
    ASSERT_TRUE(network.run_until([&] { return spread.has_value(); }));
    ASSERT_TRUE(spread->ok()) << "delivered to all, it says";
    network.run(30s);
    EXPECT_EQ(network[2].delivery().fetch(member_at(1), 2).status(), absl::OkStatus());
    EXPECT_EQ(network.read(2, 1).status(), absl::OkStatus());
  }
  // m0 recovers without m1, which alone has its batch. That is no better than a waiver, so nothing is void.
  void expect_a_recovery_to_hide_no_fork() {
    network.isolate({2});
    network.save(0, 1, "old");
    ASSERT_TRUE(network.run_until_read({1}, 0, {"old"}));
    network.wipe(0);
    network.isolate({1});
    remove(/*closes=*/false);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    network.save(0, 1, "new");
    ASSERT_TRUE(network.run_until_read({2}, 0, {"new"}));
    network.run(3s);

    replace_at(1);
    network.heal();
    ASSERT_TRUE(all_follow_the_replacement());
    for (const std::size_t member : {0, 1, 2})
      EXPECT_TRUE(network.run_until([&] { return network.status(member).streams.at(0).forked; })) << member;
  }

  TestNetwork network{3};
  ledger::Roster replacement = ledger::child_of(network.roster);
};

TEST_F(VoidRemoval, LetsNoRecoveryHideTheForkWithWhatTheRemovedMemberHolds) {
  expect_a_recovery_to_hide_no_fork();
}

TEST_F(VoidRemoval, LetsNoRecoveryHideAForkFromAMemberThatKeptNoCertificate) {
  network.settings.custody.certificate_bytes = 0;
  network.kill(2);
  network.start(2);
  ASSERT_TRUE(network.run_until_serving(2));
  expect_a_recovery_to_hide_no_fork();
}

// A removed node has no key that counts. What its peers keep of it must stay what it has signed.
TEST_F(VoidRemoval, DoesNotCostTheRemovedMemberItsWitnesses) {
  ASSERT_EQ(network.commit(1, "ledger", {{{member_at(1), {2}}}}), absl::OkStatus());
  network.isolate({2});
  remove(/*closes=*/false);
  ASSERT_TRUE(network[1].set_roster(network[2].roster(), network.now).ok());
  network.run(1s);
  network.kill(1);
  network.node(1).slate.clear();
  network.roster = std::make_shared<ledger::Roster>(replacement);
  for (const std::size_t member : {0, 2}) replace_at(member);
  network.heal();
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  EXPECT_EQ(network.resume(1, "ledger").status(), absl::OkStatus());
}

TEST_F(VoidRemoval, ThatClosedTheStreamIsUndoneForReadersToo) {
  remove(/*closes=*/true);
  network.run(2s);
  replace_at(0);
  expect_the_next_batch_at_m2();
}

TEST_F(VoidRemoval, ThatLeftTheStreamOpenIsUndone) {
  remove(/*closes=*/false);
  network.run(2s);
  replace_at(0);
  expect_the_next_batch_at_m2();
}

TEST_F(VoidRemoval, IsUndoneByAReplacementThatTheRemovedMemberIsGiven) {
  remove(/*closes=*/false);
  network.run(2s);
  replace_at(1);
  expect_the_next_batch_at_m2();
}

TEST_F(VoidRemoval, IsUndoneForASubscriptionToAllStreams) {
  const auto subscription = network[2].delivery().subscribe({}, [] {});
  remove(/*closes=*/true);
  network.run(2s);
  ASSERT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 1);
  replace_at(0);
  expect_the_next_batch_at_m2();
  EXPECT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 1);
}

// m1's stream goes on, and so should a subscription to that stream alone.
TEST_F(VoidRemoval, IsUndoneForASubscriptionToOnlyThatStream) {
  const auto subscription = network[2].delivery().subscribe({{member_at(1)}}, [] {});
  remove(/*closes=*/true);
  network.run(2s);
  ASSERT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 1);
  replace_at(0);
  ASSERT_NO_FATAL_FAILURE(expect_the_next_batch_at_m2());
  EXPECT_EQ(subscription->read(SIZE_MAX).value_or(custody::Reading{}).runs.size(), 1);
}

TEST_F(VoidRemoval, DoesNotLetASubscriptionEndWithTheOtherStreamThatItNames) {
  const auto subscription = network[2].delivery().subscribe({{member_at(0), member_at(1)}}, [] {});
  remove(/*closes=*/true);
  network.run(2s);
  ASSERT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 1);
  replace_at(0);
  ASSERT_TRUE(all_follow_the_replacement());
  ASSERT_TRUE(subscription->read(SIZE_MAX).ok());

  ledger::Roster next = ledger::child_of(network[2].roster());
  next.former_members.push_back(next.members[0]);
  next.former_members[0].end = {ledger::Tip{}};
  next.members.erase(next.members.begin());
  next.sign(test_key(0, kGovernorKey));
  ASSERT_TRUE(network[2].set_roster(std::make_shared<ledger::Roster>(next), network.now).ok());
  EXPECT_EQ(subscription->read(SIZE_MAX).status(), absl::OkStatus());
}

// The retention is not over, and no roster that counts has ordered a trim. m2 drops that floor, and
// fetches what it has erased from m1, which still has it.
TEST_F(VoidRemoval, ThatTrimmedTheStreamIsUndone) {
  remove(/*closes=*/true, /*trims=*/true);
  ASSERT_TRUE(network.run_until_trimmed(2, 1, 2));
  replace_at(0);
  ASSERT_TRUE(all_follow_the_replacement());
  EXPECT_TRUE(network.run_until_read({2}, 1, {"a"}));
}

TEST_F(VoidRemoval, ThatTrimmedTheStreamIsUndoneAtANodeThatStartsWithTheReplacement) {
  remove(/*closes=*/true, /*trims=*/true);
  ASSERT_TRUE(network.run_until_trimmed(2, 1, 2));
  network.run(3s);
  network.kill(2);
  replace_at(0);
  ASSERT_TRUE(network.run_until_serving(1));
  network.save(1, 2, "b");
  network.roster = network[0].roster();
  network.start(2);
  EXPECT_TRUE(network.run_until_read({0, 2}, 1, {"a", "b"}));
}

// The removal stands, and only the order to trim is void. No member has the stream any more.
TEST(VoidTrim, IsUndoneFromTheRemovedMembersOwnLog) {
  TestNetwork network{3};
  network.start_all();
  network.save(2, 1, "a");
  ASSERT_TRUE(network.run_until_read({0, 1}, 2, {"a"}));
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  next.former_members[0].end = {network.status(0).streams.at(2).tip};
  ledger::Roster replacement = ledger::child_of(network.enact(next));
  next.former_members[0].end->trimmed = true;
  next.retention = 1s;
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  for (const std::size_t member : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(member, 2, 2));

  replacement.replaces = {next.digest()};
  ++replacement.version;
  replacement.sign(test_key(0, kGovernorKey));
  ASSERT_TRUE(network[0].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
  for (const std::size_t member : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(member, 2, 1));
  EXPECT_TRUE(network.run_until_read_to_end({0, 1}, 2, {"a"}));
}

// The winner of a conflict had ordered it, and the roster that overrules ends the stream at the loser's
// block.
TEST(DroppedTrim, KeepsNoNodeFromTheBatchesBeyondIt) {
  TestNetwork network{3};
  network.start_all();
  network.save(2, 1, "a");
  ASSERT_TRUE(network.run_until_read({0, 1}, 2, {"a"}));
  const ledger::Tip early = network.status(0).streams.at(2).tip;
  network.kill(1);
  network.save(2, 2, "b");
  ASSERT_TRUE(network.run_until_read({0}, 2, {"a", "b"}));
  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  next.former_members[0].end = {early, /*trimmed=*/true};
  ledger::Roster settled = ledger::child_of(network.enact(next));
  settled.former_members[0].end = {network.status(0).streams.at(2).tip};
  ++settled.version;
  settled.sign(test_key(0, kGovernorKey));
  network.roster = std::make_shared<ledger::Roster>(settled);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.start(1);
  network.run(30s);
  EXPECT_TRUE(network.run_until_read_to_end({0, 1}, 2, {"a", "b"}));
}

// m0's named consumer keeps its copy. The others, and the origin, trim at a floor that a void roster sets.
TEST(VoidFloor, IsTakenBackAndWhatLiesAboveItIsKept) {
  TestNetwork network{4};
  network.set_retention(10s);
  network.start_all();
  ASSERT_TRUE(network.commit(0, "ledger", {{{member_at(1), {1}}}}).ok());
  network.save(1, 1, "a");
  ledger::Roster next = *network.roster, replacement = ledger::child_of(network.roster);
  ASSERT_TRUE(network.run_until_read({0, 2, 3}, 1, {"a"}));
  next.members[1].floor = encode(network[0].checkpoint(member_at(1), /*at_end=*/true).value());
  network.save(1, 2, "b");
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  for (const std::size_t member : {1, 2, 3}) ASSERT_TRUE(network.run_until_trimmed(member, 1, 2));
  network.run(10s);

  replacement.replaces = {next.digest()};
  ++replacement.version;
  replacement.sign(test_key(0, kGovernorKey));
  ASSERT_TRUE(network[0].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
  EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, 1, {"a", "b"}));
  network.run(3s);
  network.kill(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  network.save(1, 3, "c");
  EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, 1, {"a", "b", "c"}));
}

// m3 was expelled before, and offers a chain of rosters that never ends. m1 should get its turn all the same.
TEST(VoidRemovalBesideAHostileFormerMember, IsUndoneByAReplacementThatTheRemovedMemberIsGiven) {
  TestNetwork network{4};
  network.start_all();
  multicast::Multicast& hostile = network.turn_liar(3);
  ledger::Roster next = *network.roster;
  const auto remove = [&](std::size_t index) {
    next.former_members.insert(next.former_members.begin(), next.members[index]);
    next.members.erase(next.members.begin() + static_cast<std::ptrdiff_t>(index));
    const auto roster = network.enact(next);
    EXPECT_TRUE(network[2].set_roster(roster, network.now).ok());
    network.run(2s);
    return roster;
  };
  ledger::Roster replacement = ledger::child_of(remove(3));
  replacement.replaces = {remove(1)->digest()};
  ++replacement.version;
  replacement.sign(test_key(0, kGovernorKey));

  custody::Fragment fragment{.version = 99, .size = 4 << 20, .bytes = Bytes(streams::kMessageBytesMax - 40)};
  const auto trickle = [&](Duration span) {
    for (const Instant end = network.now + span; network.now < end; fragment.from += fragment.bytes.size()) {
      for (const std::size_t member : {0, 2}) {
        hostile.send_message(member_at(member), encode(custody::RosterDigest{99}));
        hostile.send_message(member_at(member), encode(fragment));
      }
      network.run(200ms);
    }
  };
  trickle(1s);
  ASSERT_TRUE(network[1].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
  trickle(30s);
  EXPECT_TRUE(*network[0].roster() == replacement);
}

}  // namespace
}  // namespace tallyrun::engine
