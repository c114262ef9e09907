// Makes the signed documents of hostile members: blocks, seals, checkpoints and rosters. It has their keys
// and those of their producers, and no others.
#pragma once

#include "ledger/checkpoint.h"
#include "ledger/roster.h"
#include "sim/fault/adversary/mutator.h"
#include "sim/fault/chronicle.h"

namespace tallyrun::sim::fault {

struct World;

class Forger {
 public:
  // From now on, a hostile member's seal that the mutator changes is signed again.
  Forger(World& world, Mutator& mutator);

  // The origin's next blocks exist in several versions, and which one a member gets depends on who it is.
  // They differ in a bit of each payload, and if `freely` in any field.
  void split(MemberId origin, bool freely);
  // Replaces bytes of the origin's stream with those of the history that the victim is to have.
  void substitute(MemberId origin, MemberId victim, Offset offset, MutableByteView bytes);

  // At any block of any version of the stream, whether or not that may be trimmed. Nothing if it is empty.
  // For a while all forgers give a victim the same one, so that they can vouch for it together.
  const std::optional<ledger::Checkpoint>& checkpoint(MemberId forger, MemberId origin, MemberId victim);
  // One that poses as the successor of the newest.
  ledger::Roster roster(MemberId forger);

 private:
  struct Version {
    ledger::HashedBlock block;
    ledger::Tip tip;  // after it
    const Version* parent = nullptr;
    ledger::SavedNumbers numbers;  // up to and with its own
  };
  struct Split {
    std::uint64_t height = 0;  // of the first block that differs
    std::size_t sides = 2;
    std::size_t true_side = 0;  // if there is no such side, nobody gets the blocks that the origin has
    double breadth = 0;
  };

  struct Offer {
    Moment until{};
    std::optional<ledger::Checkpoint> checkpoint;
  };

  std::size_t side_of(MemberId origin, MemberId victim) const;
  const Version& version_of(const Entry& entry, std::size_t side);
  ledger::HashedBlock forge_block(const Entry& entry, ledger::Tip before, ledger::SavedNumbers numbers);
  std::optional<ledger::Checkpoint> forge_checkpoint(MemberId forger, MemberId origin, MemberId victim);
  ledger::HashedBatch hash(MemberId origin, const ledger::Batch& batch, bool sign);
  void sign(ledger::Seal& seal);
  const ledger::SigningKey& key_of(MemberId member);
  Slant draw_slant(double breadth) { return {dice_.next(), breadth}; }

  World& world_;
  Mutator& mutator_;
  Dice dice_;
  std::map<MemberId, Split> splits_;
  std::map<std::pair<const Entry*, std::size_t>, Version> versions_;
  std::map<std::pair<MemberId, MemberId>, Offer> offers_;  // by origin and victim
};

}  // namespace tallyrun::sim::fault
