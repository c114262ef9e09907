// Lies about commits that have the right MACs. A liar tells each victim that it has synced, or knows to be
// committed, whatever that victim holds. And it asks the victim to sign that.
//
// It answers a start with anything, mostly that it is current and holds nothing. It ends every handover at
// once. And it asks each voter for another epoch, and tells of starts that never were.
#pragma once

#include "custody/talking/message.h"
#include "multicast/wire/frames.h"
#include "quorum/signing.h"
#include "quorum/vote.h"
#include "sim/fault/dice.h"
#include "sim/fault/network.h"

namespace tallyrun::sim::fault {

struct World;

class FalseVoter {
 public:
  FalseVoter(World& world, Dice dice) : world_{world}, dice_{dice} {}

  // Adds frames to one that the liar's engine sends directly.
  void add_lies(MemberId liar, MemberId victim, const multicast::ControlMessage& truth, Writer& out);
  void overhear(const Datagram& datagram);

 private:
  void lie_about_starts(MemberId liar, custody::Message truth, Writer& out);
  quorum::Prepare forge_start(MemberId liar, quorum::Prepare start);

  World& world_;
  Dice dice_;
  std::map<MemberId, quorum::Epoch> epochs_;
  std::map<std::pair<MemberId, std::uint64_t>, quorum::SignatureRequest> requests_;  // by victim and round
};

}  // namespace tallyrun::sim::fault
