// What a node that has lost its disk can still promise its named consumers, while one member lies.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class ConsumerBesideALiar : public HostileOrigin {
 protected:
  // All sign a floor of the liar's stream, which it then keeps to itself.
  void sign_hidden_floor() {
    begin(1s);
    const History history = extend({}, {"a"});
    hand(kHonest, history);
    announce(kHonest, checkpoint_after(history));
    for (const std::size_t member : kHonest) network.tell(4, member, {.proposal = 1});
    network.run(20s);
    hidden = std::exchange(announced, {});
    for (const std::size_t member : kHonest) network.tell(4, member, {});
  }
  // The liar says this of every stream.
  void claim_released(ledger::Sequence next) {
    network.node(4).on_liar_polled = [this, next](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.messages) {
        const custody::Message message = custody::parse_message(text).value();
        const auto* query = std::get_if<custody::KeepingQuery>(&message);
        if (query == nullptr) continue;
        custody::Keeping keeping{.incarnation = UINT64_MAX,
                                 .roster = ledger::mark_of(network.roster->digest())};
        for (const MemberId origin : query->origins) keeping.words[origin] = {next, next, next - 1};
        liar->send_message(peer, encode(keeping));
      }
    };
  }
  // Besides, it says that it is current and holds nothing, and that it has stored each attestation.
  void pose_as_a_voter() {
    auto& on_polled = network.node(4).on_liar_polled;
    on_polled = [this, before = on_polled](const multicast::Actions& actions) {
      before(actions);
      for (const auto& [peer, text] : actions.messages) {
        if (const auto reply = voters_reply(custody::parse_message(text).value()))
          liar->send_message(peer, encode(*reply));
      }
    };
  }
  std::optional<custody::Message> voters_reply(const custody::Message& message) const {
    constexpr quorum::Epoch kEpoch = UINT64_MAX / 2;
    if (const auto* request = std::get_if<quorum::Attest>(&message))
      return quorum::Attested{request->round, kEpoch};
    if (const auto* query = std::get_if<quorum::AttestationQuery>(&message))
      return quorum::AttestationReply{query->round, kEpoch, UINT32_MAX};
    const auto* question = std::get_if<quorum::Question>(&message);
    if (question == nullptr) return std::nullopt;
    quorum::Answer reply{.round = question->round, .epoch = kEpoch, .promise = quorum::Promise{}};
    reply.promise->signature = test_key(4).sign(
        reply.promise->digest(network.roster->network, question->prepare, question->configuration));
    reply.tip.emplace();
    reply.heights.resize(question->streams);
    reply.standings.resize(question->streams, quorum::Standing::kCurrent);
    reply.hashes.resize(question->streams);
    reply.promised.resize(question->streams);
    return reply;
  }
  void recover(const Members& members) {
    for (const std::size_t member : members) network.wipe(member);
    for (const std::size_t member : members) network.start(member);
    network.run(10s);
    for (const std::size_t member : members) ASSERT_TRUE(network.run_until_serving(member));
  }
  absl::Status hold(std::size_t node, ledger::Sequence next) {
    return network.commit(node, "ledger", {{{kLiar, {next}}}});
  }
  // The liar shows its floor to all, and the node loses its own copy.
  void expect_batch_kept_for(std::size_t node) {
    ASSERT_EQ(hold(node, 1), absl::OkStatus());
    ASSERT_TRUE(network.run_until_read({node}, 4, {"a"}));
    announced = hidden;
    network.node(4).on_liar_polled = [this](const multicast::Actions& actions) { answer(actions); };
    for (const std::size_t member : kHonest) network.tell(4, member, {.floor = 1});
    network.run(30s);
    expect_kept(keepers(), {"a"});
    network.wipe_replicas(node);
    network.start(node);
    EXPECT_TRUE(network.run_until_read({node}, 4, {"a"}));
  }

  std::map<MemberId, ledger::Floor> hidden;
};

// The commit must get OUT_OF_RANGE, or else hold the batch at every keeper.
TEST_F(ConsumerBesideALiar, IsNotPassedByAFloorThatWasSignedBeforeAWipeAndShownAfterIt) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  for (const std::size_t member : kHonest) network.tell(4, member, {.proposal = 1});
  network.run(20s);
  const auto signed_floors = std::exchange(announced, {});
  for (const std::size_t member : kHonest) network.tell(4, member, {});

  network.wipe(0);
  network.start(0);
  network.run(10s);
  ASSERT_TRUE(network.run_until_serving(0));
  const absl::Status committed = network.commit(0, "ledger", {{{kLiar, {1}}}});
  ASSERT_TRUE(committed.ok() || absl::IsOutOfRange(committed)) << committed;

  announced = signed_floors;
  for (const std::size_t member : kHonest) network.tell(4, member, {.floor = 1});
  network.run(30s);
  if (committed.ok()) expect_kept(keepers(), {"a"});
}

// The liar, m1 and m2 keep m0's attestation, and m1 is wiped with m0.
TEST_F(ConsumerBesideALiar, IsNotForgottenIfOneKeeperIsWipedAndTheOtherLies) {
  network.start_all();
  network.isolate({3});
  ASSERT_TRUE(network.commit(0, "ledger", {}).ok());
  turn_hostile();
  network.node(4).on_liar_polled = [this](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) {
      const std::optional<custody::Note> heard = custody::parse_note(text);
      if (!heard || heard->settled) continue;
      network.tell(4, index_of(peer), {.echo = heard->pulse});
    }
  };
  for (const std::size_t member : {0, 1}) network.wipe(member);
  network.heal();
  for (const std::size_t member : {0, 1}) network.start(member);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(absl::IsFailedPrecondition(network.resume(0, "ledger").status()));
}

// After a loss of power m0 needs three witnesses, and m3 is none. The liar answers truly, and then passes m0
// a note that was meant for another member.
TEST_F(ConsumerBesideALiar, IsNotDoubtedForANoteThatAnswersAnotherStart) {
  network.start_all();
  ASSERT_TRUE(network.commit(0, "ledger", {}).ok());
  network.run(3s);
  turn_hostile();
  network.kill(0);
  network.node(0).slate.clear();
  network.wipe(3);
  ledger::Incarnation claimed = 0;
  network.node(4).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) {
      const std::optional<custody::Note> heard = custody::parse_note(text);
      if (index_of(peer) == 0 && heard) claimed = heard->pulse.epoch;
    }
  };
  network.start(0);
  network.run(3s);
  network.tell(4, 0, {.echo = {claimed}});
  network.run(1s);
  network.tell(4, 0, {.echo = {7}});
  network.run(1s);
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(absl::IsNotFound(network.resume(0, "another").status()));
}

TEST_F(ConsumerBesideALiar, OutlastsAHiddenFloorHoweverManyDisksAreLostInTurn) {
  sign_hidden_floor();
  claim_released(1);
  for (const std::size_t member : kHonest) {
    recover({member});
    network.run(5s);
  }
  network.kill(3);
  network.start(3);
  expect_batch_kept_for(3);
}

TEST_F(ConsumerBesideALiar, OutlastsAHiddenFloorIfOneHonestKeeperHasKeptItsDisk) {
  sign_hidden_floor();
  claim_released(1);
  pose_as_a_voter();
  recover({0, 1, 2});
  expect_batch_kept_for(0);
}

TEST_F(ConsumerBesideALiar, OutlastsAFloorThatWasHiddenBeforeItsNodeJoined) {
  sign_hidden_floor();
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(5));
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.add_node();
  network.start(5);
  ASSERT_TRUE(network.run_until_serving(5));
  expect_batch_kept_for(5);
}

TEST_F(ConsumerBesideALiar, IsNotRefusedBecauseTheLiarSaysThatAllIsReleased) {
  begin(1s);
  network.tell(4, 0, {});
  claim_released(UINT64_MAX);
  recover({0});
  EXPECT_EQ(hold(0, 1), absl::OkStatus());
}

// The keepers have m0's word from before the wipe, and cannot tell whether m0 has gone on without it. m2
// releases last.
TEST_F(ConsumerBesideALiar, IsNotPassedOnTheWordOfALostDiskByAKeeperThatIsOutOfItsReach) {
  begin(1s);
  pose_as_a_voter();
  commit(2, 1);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(20s);
  network.wipe(0);
  network.run(10s);
  commit(2, 2);
  network.run(20s);
  Members others = keepers();
  std::erase(others, 0);
  expect_kept(others, {"a"});
}

}  // namespace
}  // namespace tallyrun::engine
