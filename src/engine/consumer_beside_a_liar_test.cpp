// What a node that has lost its disk can still promise its named consumers, while one member lies.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class ConsumerBesideALiar : public HostileOrigin {
 protected:
  // All sign watermarks of the liar's stream, but for the liar.
  void sign_hidden_floor() {
    begin(1s);
    const History history = extend({}, {"a"});
    hand(kHonest, history);
    for (const std::size_t member : kHonest) {
      network.tell(4, member, {});
      ASSERT_TRUE(network.run_until([&] { return stream_at(member).watermark == 1; }));
    }
    network.run(5s);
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
  // The watermarks that were signed without the consumer still count, once the liar adds its own.
  void expect_hold_refused_at(std::size_t node) {
    EXPECT_TRUE(absl::IsOutOfRange(hold(node, 1)));
    EXPECT_EQ(hold(node, 2), absl::OkStatus());
  }
};

TEST_F(ConsumerBesideALiar, IsRefusedAHoldBelowAWatermarkThatWasSignedBeforeAWipe) {
  sign_hidden_floor();
  recover({0});
  expect_hold_refused_at(0);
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

TEST_F(ConsumerBesideALiar, IsRefusedThatHoldHoweverManyDisksAreLostInTurn) {
  sign_hidden_floor();
  for (const std::size_t member : kHonest) {
    recover({member});
    network.run(5s);
  }
  network.kill(3);
  network.start(3);
  expect_hold_refused_at(3);
}

TEST_F(ConsumerBesideALiar, IsRefusedThatHoldIfOneHonestVoterHasKeptItsDisk) {
  sign_hidden_floor();
  pose_as_a_voter();
  recover({0, 1, 2});
  expect_hold_refused_at(0);
}

TEST_F(ConsumerBesideALiar, IsRefusedAHoldBelowWatermarksThatWereSignedBeforeItsNodeJoined) {
  sign_hidden_floor();
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(5));
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.add_node();
  network.start(5);
  ASSERT_TRUE(network.run_until_serving(5));
  expect_hold_refused_at(5);
}

TEST_F(ConsumerBesideALiar, IsNotRefusedBecauseTheLiarSaysThatAllIsTrimmed) {
  begin(1s);
  announce({0}, checkpoint_after(extend({}, {"never", "sent"})));
  recover({0});
  EXPECT_EQ(hold(0, 1), absl::OkStatus());
}

// m0 signs, loses its disk and stays away. m2 signs last.
TEST_F(ConsumerBesideALiar, IsPassedByNobodyButTheWatermarkOfALostDiskStillCounts) {
  begin(1s);
  pose_as_a_voter();
  commit(2, 1);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(20s);
  network.wipe(0);
  network.run(10s);
  expect_kept({1, 2, 3}, {"a"});
  network.start(0);
  commit(2, 2);
  for (const std::size_t member : kHonest) EXPECT_TRUE(network.run_until_trimmed(member, 4, 2)) << member;
}

}  // namespace
}  // namespace tallyrun::engine
