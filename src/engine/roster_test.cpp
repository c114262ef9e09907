#include <gmock/gmock.h>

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
  cover.predates_votes = true;
  cover.sign(test_key(0, kGovernorKey));
  const auto offered = std::make_shared<const ledger::Roster>(cover);
  EXPECT_FALSE(network[2].set_roster(offered, network.now).ok());

  // A member that follows it all the same convinces nobody.
  network.wipe(0);
  network.roster = offered;
  network.start(0);
  ASSERT_TRUE(network.run_until(
      [&] { return network.node(2).log.find("m0 sent a bad roster") != std::string::npos; }));
  EXPECT_EQ(network[2].roster()->version, 1);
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

// An earlier release has admitted m3 with a roster that replaced another, and gave its producer the id 0.
TEST(RivalProducers, MayHaveSharedAnIdThatDoesNotFollowFromItsKey) {
  TestNetwork network{3};
  network.set_retention(10s);
  ledger::Roster winner = ledger::child_of(network.roster);
  winner.members.push_back(test_member(3));
  winner.replaces = {ledger::Digest{1}};
  winner.predates_votes = true;
  ++winner.version;
  winner.sign(test_key(0, kGovernorKey));
  network.roster = std::make_shared<ledger::Roster>(winner);
  network.add_node();
  network.start_all();
  for (const std::size_t member : {0, 3}) {
    network.save(member, 1, "a");
    ASSERT_TRUE(network.run_until_trimmed(member, member, 2));
    network.wipe(member);
    network.start(member);
    ASSERT_TRUE(network.run_until_serving(member));
    EXPECT_EQ(network.refusal(member, network.batch(member, 1, "a")),
              member == 3 ? custody::Reason::kTooOld : custody::Reason::kAlreadySaved);
  }
}

// Somebody may have chosen two keys for that.
TEST(RivalProducers, MayHaveSharedEvenAnIdThatFollowsFromItsKey) {
  TestNetwork network{3};
  network.set_retention(10s);
  const ledger::SigningKey key = test_key(3, kProducerKey);
  const ledger::ProducerId id = ledger::producer_id_of(key.public_key());
  ledger::Roster winner = ledger::child_of(network.roster);
  winner.members.emplace_back(test_member(3)).producers[0].id = id;
  winner.replaces = {ledger::Digest{1}};
  winner.predates_votes = true;
  ++winner.version;
  winner.sign(test_key(0, kGovernorKey));
  network.roster = std::make_shared<ledger::Roster>(winner);
  network.add_node();
  network.start_all();
  const ledger::Batch batch =
      sign_batch(winner.network, member_at(3),
                 {.producer = id, .producer_sequence = 1, .payload = Slice::adopt(std::string{"a"})}, key)
          .batch;
  ASSERT_EQ(network.refusal(3, batch), std::nullopt);
  ASSERT_TRUE(network.run_until_trimmed(3, 3, 2));
  network.wipe(3);
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  EXPECT_EQ(network.refusal(3, batch), custody::Reason::kTooOld);
}

TEST(FormerMember, IsCalledNoMoreOnceItsStreamIsClosedAndAnotherHasItsAddress) {
  TestNetwork network{4};
  network.start_all();
  network.kill(3);
  bool is_called = false;
  network.passes = [&](std::size_t, std::size_t to, ByteView) { return is_called |= to == 3, true; };
  const auto is_called_under = [&](ledger::Roster roster) {
    roster.sign(test_key(0, kGovernorKey));
    for (const std::size_t member : {0, 1, 2})
      EXPECT_EQ(network[member].set_roster(std::make_shared<ledger::Roster>(roster), network.now),
                absl::OkStatus());
    network.run(20s);
    is_called = false;
    network.run(60s);
    return is_called;
  };
  ledger::Roster next = ledger::child_of(network.roster);
  next.former_members = {next.members.back()};
  next.former_members[0].end = ledger::StreamEnd{};
  next.members.pop_back();
  ++next.version;  // as a last resort
  EXPECT_TRUE(is_called_under(next));
  next = ledger::child_of(network[0].roster());
  next.members[2].address = next.former_members[0].address;
  EXPECT_FALSE(is_called_under(next));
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
