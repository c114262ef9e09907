// m4 holds its own keys, and signs whatever blocks and checkpoints of its own stream do the others most harm.
#include <gmock/gmock.h>

#include "custody/talking/message.h"
#include "engine/test_network.h"
#include "ledger/checkpoint.h"
#include "multicast/wire/frames.h"

namespace tallyrun::engine {
namespace {

using custody::Message;
using testing::ElementsAre;

constexpr MemberId kLiar = member_at(4);
const Members kHonest{0, 1, 2, 3};

// One of the liar's histories.
struct History {
  std::vector<ledger::HashedBlock> blocks;
  ledger::Tip tip;
  ledger::StreamState state{.roster_version = 1};
};

class FalseCheckpoint : public testing::Test {
 protected:
  void begin(Duration retention) {
    network.set_retention(retention);
    network.start_all();
    incarnation = network.status(4).incarnation;
    liar = &network.turn_liar(4);
    network.node(4).on_liar_polled = [this](const multicast::Actions& actions) { answer(actions); };
  }

  // An empty payload makes a block without batches.
  History extend(History history, const Payloads& payloads) {
    const ledger::NetworkId& id = network.roster->network;
    for (const std::string& payload : payloads) {
      const ledger::HashedBatch batch = sign_batch(
          id, kLiar, network.batch(4, history.tip.next_sequence, payload), test_key(4, kProducerKey));
      const std::span batches{&batch, payload.empty() ? 0U : 1U};
      if (!batches.empty()) history.state.numbers.add(number_of(batch.batch));
      history.blocks.push_back(
          seal_block({id, kLiar, incarnation}, history.tip, batches, test_key(4), history.state.terms()));
      history.tip = history.blocks.back().tip_after(history.tip);
    }
    return history;
  }

  void hand(const Members& members, const History& history) {
    for (const std::size_t member : members) {
      Offset offset = 0;
      for (const ledger::HashedBlock& block : history.blocks) {
        Bytes datagram;
        Writer writer{datagram};
        write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, kLiar, offset, block.bytes.view()});
        network[member].on_datagram({kLiar, datagram, network.now}, network.now);
        offset += block.bytes.size();
      }
    }
    network.run(20ms);
  }

  ledger::Checkpoint checkpoint_after(const History& history) {
    return sign({.origin = kLiar,
                 .tip = history.tip,
                 .producers = history.state.numbers.encode(),
                 .seal = history.blocks.back().seal()});
  }
  ledger::Checkpoint sign(ledger::Checkpoint checkpoint) {
    checkpoint.sign(network.roster->network, test_key(4));
    return checkpoint;
  }

  void announce(const Members& members, const ledger::Checkpoint& checkpoint) {
    for (const std::size_t member : members) {
      announced[member_at(member)] = checkpoint;
      liar->set_note(member_at(member), encode(custody::Note{.checkpoint = checkpoint.tip.height}), true);
    }
  }

  // Hands out what it has announced, and says that it has trimmed there.
  void answer(const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const Message message = custody::parse_message(text).value();
      if (!announced.contains(peer)) continue;
      const ledger::Checkpoint& checkpoint = announced[peer];
      if (std::holds_alternative<custody::FragmentRequest>(message)) {
        const Bytes document = encode(checkpoint);
        liar->send_message(
            peer, encode(custody::Fragment{kLiar, checkpoint.tip.height, document.size(), 0, document}));
      }
      if (const auto* query = std::get_if<custody::GapQuery>(&message);
          query && query->gaps.contains(kLiar)) {
        const custody::GapReply::Answer trimmed{query->gaps.at(kLiar), custody::GapReply::Finding::kTrimmed,
                                                checkpoint.digest(network.roster->network)};
        liar->send_message(peer, encode(custody::GapReply{{{kLiar, trimmed}}}));
      }
    }
  }

  void commit(std::size_t node, ledger::Sequence next) {
    std::optional<absl::Status> result;
    network[node].commit(
        "ledger", {{{kLiar, {next}}}}, [&](absl::Status status) { result = status; }, network.now);
    ASSERT_TRUE(network.run_until([&] { return result == absl::OkStatus(); }));
  }
  custody::StreamStatus stream_at(std::size_t member) { return network.status(member).streams.at(4); }
  void expect_kept(const Members& members, const Payloads& payloads) {
    for (const std::size_t member : members) {
      EXPECT_EQ(stream_at(member).first_sequence, 1) << member;
      EXPECT_EQ(stream_at(member).next_sequence, 1 + payloads.size()) << member;
      EXPECT_EQ(network.status(member).counters.jumps, 0) << member;
      if (stream_at(member).forked) continue;
      EXPECT_EQ(network.read(member, 4).value_or(Payloads{}), payloads) << member;
    }
  }
  void expect_fork_reported() {
    for (const std::size_t member : kHonest)
      EXPECT_TRUE(network.run_until([&] { return stream_at(member).forked; })) << member;
  }

  TestNetwork network{5};
  multicast::Multicast* liar = nullptr;
  ledger::Incarnation incarnation = 0;
  std::map<MemberId, ledger::Checkpoint> announced;
};

TEST_F(FalseCheckpoint, CannotJoinADeliveredHistoryToAnother) {
  begin(24h);
  const History one = extend({}, {"pay m0"}), other = extend({}, {"pay m1", ""});
  hand({0}, one);
  hand({1, 2, 3}, other);
  ledger::Checkpoint bridge = checkpoint_after(other);
  bridge.tip.mark = one.tip.mark;
  announce({0}, sign(bridge));
  network.run(500ms);
  hand(kHonest, extend(other, {"next"}));

  expect_fork_reported();
  expect_kept({0}, {"pay m0"});
}

// A liar can make the others doubt their disks, and then none of them can say that nothing was trimmed.
TEST_F(FalseCheckpoint, CannotMoveAnIntactMemberWhileAllOthersAreInDoubt) {
  begin(1s);
  hand({0}, extend({}, {"pay m0"}));
  for (const std::size_t member : {1, 2, 3}) {
    network.wipe(member);
    network.start(member);
  }
  network.run(5s);
  announce({0}, checkpoint_after(extend({}, {"pay m1", "next"})));
  network.run(30s);
  expect_kept({0}, {"pay m0"});
}

TEST_F(FalseCheckpoint, MovesNobodyAfterItsOriginHasMadeEveryMemberDoubtItsDisk) {
  begin(1h);
  hand(kHonest, extend({}, {"pay m0"}));
  network.run(3s);
  for (const std::size_t member : kHonest) {
    network.kill(member);
    liar->set_note(member_at(member), encode(custody::Note{.counter_synced = 1000}), true);
    network.start(member);
    ASSERT_TRUE(network.run_until([&] { return network.state(member) == custody::State::kRecovering; }));
  }
  announce(kHonest, checkpoint_after(extend({}, {"pay m1", "next"})));
  network.run(30s);
  expect_kept(kHonest, {"pay m0"});
}

TEST_F(FalseCheckpoint, CannotHideAForkByAJumpOverIt) {
  begin(24h);
  const History other = extend({}, {"pay m1", "next"});
  hand({0}, extend({}, {"pay m0"}));
  hand({1, 2, 3}, other);
  announce({0}, checkpoint_after(other));

  expect_fork_reported();
  network.run(20s);
  expect_kept({0}, {"pay m0"});
}

// Were each side trimmed at its own end, no two signatures of one height would be left.
TEST_F(FalseCheckpoint, CannotHideAForkByHavingBothSidesTrimmed) {
  begin(1s);
  const History one = extend({}, {"pay m0"}), other = extend({}, {"pay m1", "next"});
  network.isolate({0, 4});
  hand({0}, one);
  announce({0}, checkpoint_after(one));
  network.run(10s);
  network.isolate({0});
  hand({1, 2, 3}, other);
  announce({1, 2, 3}, checkpoint_after(other));
  network.run(10s);
  network.heal();

  expect_fork_reported();
}

// Both sides have one height, so each confirms the other's trimming. The checkpoints keep the proof.
TEST_F(FalseCheckpoint, CannotHideAForkInTheLastBlockThatIsTrimmed) {
  begin(1s);
  const History one = extend({}, {"pay m0"}), other = extend({}, {"pay m1"});
  hand({0, 1}, one);
  hand({2, 3}, other);
  announce({0, 1}, checkpoint_after(one));
  announce({2, 3}, checkpoint_after(other));

  expect_fork_reported();
}

TEST_F(FalseCheckpoint, CountsOnlyIfItIsSignedAndMatchesItsSeal) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  ledger::Checkpoint without_signature = checkpoint_after(history), without_seal = without_signature;
  without_signature.signature = {};
  without_seal.seal = {};
  for (const ledger::Checkpoint& checkpoint : {without_signature, sign(without_seal)}) {
    announce(kHonest, checkpoint);
    network.run(15s);
    expect_kept(kHonest, {"a"});
  }
  announce(kHonest, checkpoint_after(history));
  EXPECT_TRUE(network.run_until_trimmed(0, 4, 2));
}

// A node that began there would take a repeat of that batch, which all others refuse.
TEST_F(FalseCheckpoint, CannotLeaveOutANumberThatIsUsed) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  ledger::Checkpoint forgetful = checkpoint_after(history);
  forgetful.producers.clear();
  announce(kHonest, sign(forgetful));
  network.run(30s);
  expect_kept(kHonest, {"a"});
}

TEST_F(FalseCheckpoint, BeyondTheEndMovesNobody) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  const ledger::Checkpoint beyond = checkpoint_after(extend(history, {"never sent"}));
  std::vector<ledger::Checkpoint> checkpoints(4, beyond);
  checkpoints[1].tip.offset = UINT64_MAX;
  checkpoints[2].tip.next_sequence = UINT64_MAX;
  checkpoints[3].tip.height = UINT64_MAX;
  for (const ledger::Checkpoint& checkpoint : checkpoints) {
    announce(kHonest, sign(checkpoint));
    network.run(15s);
    expect_kept(kHonest, {"a"});
  }
}

TEST_F(FalseCheckpoint, CannotBeginAStreamInTheMiddle) {
  begin(1s);
  announce(kHonest, checkpoint_after(extend({}, {"never sent"})));
  network.run(30s);
  expect_kept(kHonest, {});
  EXPECT_THAT(network.node(0).log, testing::HasSubstr("m4 has signed a checkpoint past byte 0"));
}

TEST_F(FalseCheckpoint, DoesNotShortenTheRetentionAlsoAcrossRestarts) {
  begin(40s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  for (int restarts = 0; restarts < 2; ++restarts) {
    network.run(19s);
    expect_kept(kHonest, {"a"});
    network.kill(0);
    network.start(0);
  }
  // Nor does a restart set the clock back to zero.
  network.run(19s);
  for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).first_sequence, 2) << member;
}

TEST_F(FalseCheckpoint, DoesNotPassAnyMembersNamedConsumer) {
  begin(1s);
  commit(2, 1);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(20s);
  expect_kept(kHonest, {"a"});
  commit(2, 2);
  for (const std::size_t member : kHonest) EXPECT_TRUE(network.run_until_trimmed(member, 4, 2)) << member;
}

TEST_F(FalseCheckpoint, DoesNotDropWhatAnAbsentMemberLacks) {
  begin(1s);
  network.kill(3);
  const History history = extend({}, {"a"});
  hand({0, 1, 2}, history);
  announce(kHonest, checkpoint_after(history));
  network.run(20s);
  expect_kept({0, 1, 2}, {"a"});
  EXPECT_THAT(network.status(0).pinned_by, ElementsAre(member_at(3)));

  // The liar falls silent, so that the others have to supply it.
  network.kill(4);
  network.start(3);
  EXPECT_TRUE(network.run_until_read({3}, 4, {"a"}));
  EXPECT_TRUE(network.run_until_trimmed(0, 4, 2));
}

TEST_F(FalseCheckpoint, DoesNotMakeAWipedNodeSkipWhatOthersHold) {
  begin(24h);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(3s);
  network.wipe(0);
  network.isolate({0, 4});
  network.start(0);
  network.run(30s);
  network.heal();
  network.run(30s);
  expect_kept({0}, {"a"});
}

TEST_F(FalseCheckpoint, CannotSendAWipedNodeToAnotherHistoryThanTheOthersTrimmed) {
  begin(1s);
  const History history = extend({}, {"pay m1"}), other = extend({}, {"pay m0", "next"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  for (const std::size_t member : kHonest) ASSERT_TRUE(network.run_until_trimmed(member, 4, 2));
  network.wipe(0);
  announce({0}, checkpoint_after(other));
  network.start(0);
  network.run(30s);
  EXPECT_EQ(stream_at(0).tip, history.tip);
}

}  // namespace
}  // namespace tallyrun::engine
