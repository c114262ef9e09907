// A withdrawn roster comes into force at m0 alone, and the producer that it adds has a batch saved there.
#include "engine/test_network.h"
#include "ledger/roster_chain.h"
#include "node/overruling.h"
#include "node/proposal.h"
#include "node/roster_edits.h"

namespace tallyrun::node {
namespace {

using engine::test_key;

std::shared_ptr<const ledger::Roster> enact(ledger::Roster draft) {
  draft.sign(test_key(0));
  draft.sign(test_key(0, engine::kGovernorKey));
  return std::make_shared<const ledger::Roster>(std::move(draft));
}

// Of the producer that this roster has added to m0.
ledger::Batch first_batch(const ledger::Roster& roster, const ledger::SigningKey& key, std::string payload) {
  const ledger::Batch batch{.producer = roster.members[0].producers.back().id,
                            .producer_sequence = 1,
                            .payload = Slice::adopt(std::move(payload))};
  return sign_batch(roster.network, member_at(0), batch, key).batch;
}

TEST(VoidProducer, HasItsSavedBatchDeliveredOnceItsRosterIsOverruled) {
  engine::TestNetwork network{4};
  network.start_all();
  const ledger::SigningKey key = test_key(0, engine::kNextKey);
  ledger::Roster draft = ledger::child_of(network.roster);
  ASSERT_EQ(add_producer(draft, "m0", "void", key.public_key()), absl::OkStatus());
  const auto withdrawn = enact(draft);
  draft = ledger::child_of(network.roster);
  replace(draft, *withdrawn);
  const auto replacement = enact(draft);

  ASSERT_EQ(network[1].set_roster(replacement, network.now), absl::OkStatus());
  ASSERT_EQ(network[0].set_roster(withdrawn, network.now), absl::OkStatus());
  const engine::Reply reply = network.offer(0, first_batch(*withdrawn, key, "a"));
  network.run(60s);
  ASSERT_TRUE(std::holds_alternative<custody::Saved>(reply->value()));
  ASSERT_TRUE(network.status(1).streams[0].stalled);

  draft = ledger::child_of(replacement);
  skip_past(draft, *withdrawn);
  ASSERT_EQ(carry_over(draft, *withdrawn), absl::OkStatus());
  ASSERT_EQ(network[1].set_roster(enact(draft), network.now), absl::OkStatus());
  EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, 0, {"a"})) << network.node(1).log;
}

// m0 has saved a batch of the loser's producer, and has forgotten its receipt.
class TwoProducers : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(10s);
    network.start_all();
    ledger::Roster draft = winner = ledger::child_of(network.roster);
    ASSERT_EQ(add_producer(draft, "m0", "loser", losers_key.public_key()), absl::OkStatus());
    loser = enact(draft);
    ASSERT_EQ(network[0].set_roster(loser, network.now), absl::OkStatus());
    ASSERT_EQ(network.refusal(0, first_batch(*loser, losers_key, "a")), std::nullopt);
    ASSERT_TRUE(network.run_until_trimmed(0, 0, 2));
    network.stop(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
  }

  engine::TestNetwork network{3};
  const ledger::SigningKey losers_key = test_key(0, 8), winners_key = test_key(0, 9);
  std::shared_ptr<const ledger::Roster> loser;
  ledger::Roster winner;
};

TEST_F(TwoProducers, DoNotShareTheirNumbersIfOneIsAVoidRosters) {
  replace(winner, *loser);
  ASSERT_EQ(add_producer(winner, "m0", "winner", winners_key.public_key()), absl::OkStatus());
  ASSERT_EQ(network[0].set_roster(enact(winner), network.now), absl::OkStatus());
  EXPECT_EQ(network.refusal(0, first_batch(winner, winners_key, "b")), std::nullopt);
}

TEST_F(TwoProducers, OfRivalRostersEachGetTheirOwnAnswer) {
  ASSERT_EQ(add_producer(winner, "m0", "winner", winners_key.public_key()), absl::OkStatus());
  ledger::Roster settled = ledger::child_of(enact(winner));
  skip_past(settled, *loser);
  ASSERT_EQ(carry_over(settled, *loser), absl::OkStatus());
  ASSERT_EQ(network[0].set_roster(enact(settled), network.now), absl::OkStatus());
  EXPECT_EQ(network.refusal(0, first_batch(*loser, losers_key, "a")), custody::Reason::kAlreadySaved);
  EXPECT_EQ(network.refusal(0, first_batch(winner, winners_key, "b")), std::nullopt);
}

// As by hand, or by an earlier release.
class TwoProducersWithOneId : public TwoProducers {
 protected:
  void give_the_winner_its_id() {
    winner.members[0].producers.push_back(
        {loser->members[0].producers.back().id, "winner", winners_key.public_key(), winner.version});
    ASSERT_EQ(network[0].set_roster(network.roster = enact(winner), network.now), absl::OkStatus());
  }
  std::optional<custody::Reason> answer() {
    return network.refusal(0, first_batch(winner, winners_key, "b"));
  }
};

TEST_F(TwoProducersWithOneId, AreNotToldThatTheOthersNumberIsSaved) {
  replace(winner, *loser);
  give_the_winner_its_id();
  EXPECT_EQ(answer(), custody::Reason::kTooOld);

  network.run(5s);
  for (const bool loses_its_disks : {false, true, false}) {
    network.stop(0);
    if (loses_its_disks) network.wipe(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_EQ(answer(), custody::Reason::kTooOld);
  }
}

TEST_F(TwoProducersWithOneId, AreToldApartThoughTheRecordOfTheirKeysIsSpoiled) {
  replace(winner, *loser);
  give_the_winner_its_id();
  network.run(5s);
  network.node(0).spoil_record("producers");
  for (const bool is_spoiled : {true, false}) {
    network.stop(0);
    network.node(0).log.clear();
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_EQ(network.node(0).log.find("record-producers") != std::string::npos, is_spoiled);
    EXPECT_EQ(answer(), custody::Reason::kTooOld);
  }
}

TEST_F(TwoProducersWithOneId, AreToldApartAlsoIfTheSecondComesInALaterRoster) {
  replace(winner, *loser);
  const std::shared_ptr<const ledger::Roster> replacement = enact(winner);
  ASSERT_EQ(network[0].set_roster(replacement, network.now), absl::OkStatus());
  network.stop(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  winner = ledger::child_of(replacement);
  give_the_winner_its_id();
  EXPECT_EQ(answer(), custody::Reason::kTooOld);
}

TEST_F(TwoProducers, AreStillToldWhatIsSavedAfterAWithdrawalAndALostDisk) {
  ledger::Roster next = ledger::child_of(loser);
  replace(next, ledger::Digest{1});
  ASSERT_EQ(network[0].set_roster(network.roster = enact(next), network.now), absl::OkStatus());
  network.run(5s);
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.refusal(0, first_batch(*loser, losers_key, "a")), custody::Reason::kAlreadySaved);
}

TEST(NewProducer, HasTheIdOfItsKeyAlsoAsANewcomersAndIsRefusedAnyOther) {
  const engine::TestNetwork network{3};
  ledger::Roster draft = ledger::child_of(network.roster);
  ASSERT_EQ(add_member(draft, engine::test_member(3)), absl::OkStatus());
  ASSERT_EQ(add_producer(draft, "m3", "second", test_key(3, 9).public_key()), absl::OkStatus());
  for (const ledger::Producer& producer : draft.members[3].producers)
    EXPECT_EQ(producer.id, ledger::producer_id_of(producer.key));
  EXPECT_EQ(check_current(draft, {}), absl::OkStatus());
  draft.members[3].producers[0].id = {};
  EXPECT_TRUE(absl::IsFailedPrecondition(check_current(draft, {})));
}

// A void roster admits m3 with one producer, and its replacement admits it with another. Both have the id 0,
// as an earlier release gave it.
TEST(VoidProducer, DoesNotLeaveItsNumbersToThatOfTheSameNewcomerOnceItsDiskIsLost) {
  engine::TestNetwork network{3};
  network.set_retention(10s);
  network.start_all();
  ledger::Roster winner = ledger::child_of(network.roster);
  winner.members.push_back(engine::test_member(3));
  winner.fit_voters();
  network.roster = enact(winner);
  ASSERT_EQ(network[0].set_roster(network.roster, network.now), absl::OkStatus());
  network.add_node();
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  network.save(3, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(3, 3, 2));

  const ledger::SigningKey key = test_key(3, 9);
  winner.members[3].producers[0].key = key.public_key();
  replace(winner, *network.roster);
  ASSERT_EQ(network[0].set_roster(network.roster = enact(winner), network.now), absl::OkStatus());
  network.run(5s);
  const auto answer_after_a_start = [&] {
    network.start(3);
    EXPECT_TRUE(network.run_until_serving(3));
    const ledger::Batch batch{.producer_sequence = 1, .payload = Slice::adopt(std::string{"b"})};
    return network.refusal(3, sign_batch(winner.network, member_at(3), batch, key).batch);
  };
  network.stop(3);
  EXPECT_EQ(answer_after_a_start(), custody::Reason::kTooOld);
  network.wipe(3);
  EXPECT_EQ(answer_after_a_start(), custody::Reason::kTooOld);
}

}  // namespace
}  // namespace tallyrun::node
