// Makes the signed documents of hostile members: blocks, seals, checkpoints, lists and rosters. It has their
// keys and those of their producers, and honest members' retired keys.
#pragma once

#include "ledger/checkpoint.h"
#include "ledger/roster.h"
#include "ledger/watermarks.h"
#include "sim/fault/adversary/mutator.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

struct World;

class Forger {
 public:
  // From now on, a hostile member's seal that the mutator changes is signed again.
  Forger(World& world, Mutator& mutator);

  // The origin's next blocks exist in several versions, and which one a member gets depends on who it is.
  enum class Manner {
    kPayloads,  // differ in a bit
    kAnyField,
    kSignatures,       // are false on some blocks, or one block has a second true one
    kRevokedProducer,  // signs every batch, under the last roster that allowed it
  };
  void split(MemberId origin, Manner manner);
  // Gives each stream whose retired key can be stolen another history, from any block on, under that key.
  void rewrite_under_retired_keys();
  bool is_rewritten(MemberId origin) const {
    return splits_.contains(origin) && splits_.at(origin).retired_key;
  }
  ledger::Seal seal_in_place_of(const Entry& entry, MemberId victim) {
    return version_of(entry, side_of(entry.origin(), victim)).block.seal();
  }
  // Replaces bytes of the origin's stream with those of the history that the victim is to have.
  void substitute(MemberId origin, MemberId victim, Offset offset, MutableByteView bytes);

  // At any block of any version of the stream, whether or not that may be trimmed. Nothing if it is empty.
  // For a while all forgers give a victim the same one, so that they can vouch for it together.
  const std::optional<ledger::Checkpoint>& checkpoint(MemberId origin, MemberId victim);
  // Encoded lists that give up those checkpoints, in any signer's name.
  Bytes watermarks(MemberId forger, MemberId signer, MemberId victim);
  Bytes floors(MemberId forger, MemberId signer, MemberId victim);
  ledger::Signature sign(MemberId liar, const ledger::Digest& digest) { return key_of(liar).sign(digest); }
  // An encoded chain of rosters: a false successor of the newest, or a whole chain of its own. It is the same
  // one until the next `anew`.
  const Bytes& rosters(MemberId forger, bool anew);

 private:
  struct Version {
    ledger::HashedBlock block;
    ledger::Tip tip;  // after it
    const Version* parent = nullptr;
    ledger::SavedNumbers numbers;  // up to and with its own
    ledger::Digest last_read{};
  };
  struct Split {
    std::uint64_t height = 0;  // of the first block that differs
    std::size_t sides = 2;
    std::size_t true_side = 0;  // if there is no such side, nobody gets the blocks that the origin has
    double breadth = 0;
    double unsigned_share = 0;
    std::uint64_t end = UINT64_MAX;  // the height at which every side has the true blocks again
    bool differs_only_in_signatures = false;
    std::optional<std::uint64_t> frozen_roster;     // the version that every block names
    std::optional<ledger::SigningKey> retired_key;  // which signs every block
  };

  struct Offer {
    Moment until{};
    std::optional<ledger::Checkpoint> checkpoint;
  };

  std::size_t side_of(MemberId origin, MemberId victim) const;
  const Version& version_of(const Entry& entry, std::size_t side);
  ledger::HashedBlock forge_block(const Entry& entry, ledger::Tip before, ledger::SavedNumbers numbers,
                                  const ledger::Digest& last_read);
  ledger::HashedBlock sign_anew(const ledger::HashedBlock& block, bool validly);
  void enter(const ledger::HashedBlock& forged, const Entry& model);
  ledger::Roster forge_successor(MemberId forger);
  Bytes forge_bomb(MemberId forger);
  std::optional<ledger::Checkpoint> forge_checkpoint(MemberId origin, MemberId victim);
  template <typename Entry>
  Bytes forge_list(MemberId forger, MemberId signer, std::vector<Entry> streams);
  ledger::HashedBatch hash(MemberId origin, const ledger::Batch& batch, bool sign);
  void sign(ledger::Seal& seal);
  const ledger::SigningKey& key_of(MemberId member);
  const ledger::SigningKey* stolen_key_of(MemberId member);
  Slant draw_slant(double breadth) { return {dice_.next(), breadth}; }

  World& world_;
  Mutator& mutator_;
  Dice dice_;
  std::map<MemberId, Split> splits_;
  std::map<std::pair<const Entry*, std::size_t>, Version> versions_;
  std::map<std::pair<MemberId, MemberId>, Offer> offers_;  // by origin and victim
  std::map<MemberId, Bytes> rosters_, bombs_;              // by forger
};

}  // namespace tallyrun::sim::fault
