// Lies about commits that have the right MACs. A liar tells each victim that it has synced, or knows to be
// committed, whatever that victim holds. And it asks the victim to sign that.
#pragma once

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
  World& world_;
  Dice dice_;
  std::map<MemberId, quorum::Epoch> epochs_;
  std::map<std::pair<MemberId, std::uint64_t>, quorum::SignatureRequest> requests_;  // by victim and round
};

}  // namespace tallyrun::sim::fault
