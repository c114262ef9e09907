// m4 holds its own keys, and signs whatever blocks and checkpoints of its own stream do the others most harm.
#pragma once

#include <gmock/gmock.h>

#include "custody/talking/message.h"
#include "engine/test_lists.h"
#include "multicast/wire/frames.h"

namespace tallyrun::engine {

inline constexpr MemberId kLiar = member_at(4);
inline const Members kHonest{0, 1, 2, 3};

// One of the liar's histories.
struct History {
  std::vector<ledger::HashedBlock> blocks;
  ledger::Tip tip;
  ledger::StreamState state{.roster_version = 1};
};

class HostileOrigin : public testing::Test {
 protected:
  void begin(Duration retention) {
    network.set_retention(retention);
    network.start_all();
    turn_hostile();
  }
  void turn_hostile() {
    incarnation = network.status(4).incarnation;
    liar = &network.turn_liar(4);
    network.node(4).on_liar_polled = [this](const multicast::Actions& actions) { answer(actions); };
  }

  // An empty payload makes a block without batches.
  History extend(History history, const Payloads& payloads, const ledger::SigningKey& key = test_key(4)) {
    const ledger::NetworkId& id = network.roster->network;
    for (const std::string& payload : payloads) {
      const ledger::HashedBatch batch = sign_batch(
          id, kLiar, network.batch(4, history.tip.next_sequence, payload), test_key(4, kProducerKey));
      const std::span batches{&batch, payload.empty() ? 0U : 1U};
      if (!batches.empty()) history.state.numbers.add(number_of(batch.batch));
      history.blocks.push_back(
          seal_block({id, kLiar, incarnation}, history.tip, batches, key, history.state.terms()));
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
    return {kLiar, history.tip, history.state.numbers.encode(), history.blocks.back().seal()};
  }

  // Names it as its floor, also in every other voter's name, and as its watermark.
  void announce(const Members& members, const ledger::Checkpoint& checkpoint) {
    for (const std::size_t member : members) {
      announced[member_at(member)] = checkpoint;
      network.tell(4, member, {.floor = checkpoint.tip.height, .watermarks = 1, .floors = kUnheardOf});
    }
  }

  // Hands out what it has announced. Of the other streams it needs nothing that the asker has, and keeps all.
  void answer(const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      custody::Message message = custody::parse_message(text).value();
      if (!announced.contains(peer) || !network.node(index_of(peer)).engine) continue;
      const ledger::Checkpoint& floor = announced[peer];
      if (const auto* request = std::get_if<custody::FragmentRequest>(&message)) {
        std::vector<ledger::Watermark> watermarks;
        for (const custody::StreamStatus& stream : network.status(index_of(peer)).streams) {
          const ledger::Tip& tip = stream.origin == kLiar ? floor.tip : stream.tip;
          watermarks.push_back({tip.height, ledger::mark_of(tip.hash), UINT64_MAX});
        }
        answer_with(network, 4, peer, *request, floor, watermarks, test_key(4));
      }
      if (const auto* query = std::get_if<custody::KeepingQuery>(&message)) {
        custody::Keeping keeping{.incarnation = UINT64_MAX};
        for (const MemberId origin : query->origins)
          keeping.words[origin] = {UINT64_MAX, origin == kLiar ? floor.tip.height : 0};
        liar->send_message(peer, encode(keeping));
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

}  // namespace tallyrun::engine
