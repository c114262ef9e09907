// m4 holds its own keys, and signs whatever blocks and checkpoints of its own stream do the others most harm.
#pragma once

#include <gmock/gmock.h>

#include "custody/talking/message.h"
#include "engine/test_network.h"
#include "ledger/floor.h"
#include "ledger/keepers.h"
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

  // Proposes it, and says that it is a floor already. That has its own signature, also in every other's name.
  void announce(const Members& members, const ledger::Checkpoint& checkpoint) {
    const std::uint64_t height = checkpoint.tip.height;
    for (const std::size_t member : members) {
      ledger::Floor& floor = announced[member_at(member)] = {checkpoint};
      for (const ledger::Member& voter : network.roster->members)
        floor.signatures[voter.id] = test_key(4).sign(checkpoint.digest(network.roster->network));
      const custody::Note note{.floor = height, .proposal = height};
      network.tell(4, member, note);
    }
  }

  // Hands out what it has announced, releases and keeps whatever it is asked about, and collects signatures.
  void answer(const multicast::Actions& actions) {
    if (network.now >= ask_at) {
      ask_at = network.now + 500ms;
      for (const auto& [member, floor] : announced)
        liar->send_message(member, encode(custody::KeepingQuery{{kLiar}}));
    }
    for (const auto& [peer, text] : actions.messages) {
      custody::Message message = custody::parse_message(text).value();
      if (!announced.contains(peer)) continue;
      const ledger::Floor& floor = announced[peer];
      if (const auto* request = std::get_if<custody::FragmentRequest>(&message)) {
        const bool is_floor = request->subject.kind == custody::Subject::Kind::kFloor;
        const Bytes document = is_floor ? encode(floor) : encode(floor.checkpoint);
        liar->send_message(peer,
                           encode(custody::Fragment{request->subject, 1, document.size(), 0, document}));
      }
      if (const auto* query = std::get_if<custody::KeepingQuery>(&message)) {
        const std::uint64_t named =
            custody::parse_note(network.node(4).notes[peer]).value_or(custody::Note{}).floor;
        custody::Keeping keeping{.incarnation = UINT64_MAX,
                                 .roster = ledger::mark_of(network.roster->digest())};
        for (const MemberId origin : query->origins)
          keeping.words[origin] = {UINT64_MAX, UINT64_MAX, origin == kLiar ? named : 0};
        liar->send_message(peer, encode(keeping));
      }
      if (const auto* keeping = std::get_if<custody::Keeping>(&message); keeping && keeping->proposal) {
        for (auto& [member, other] : announced) {
          if (other.checkpoint.tip.mark == keeping->proposal->mark)
            other.signatures[peer] = keeping->proposal->signature;
        }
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
  // The honest ones of the liar's stream.
  Members keepers() {
    Members members;
    for (const MemberId keeper : rank_keepers(*network.roster, kLiar, network.roster->keepers)) {
      if (keeper != kLiar) members.push_back(index_of(keeper));
    }
    return members;
  }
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
  std::map<MemberId, ledger::Floor> announced;
  Instant ask_at;
};

}  // namespace tallyrun::engine
