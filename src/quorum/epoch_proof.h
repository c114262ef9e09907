// What an epoch block holds: a quorum's promises, none of whose tips ranks above the block's parent.
//
// A block commits only if a quorum votes for it, and one of those has promised. That voter voted first, and
// held the block when it promised. So no block of an earlier epoch that ranks above the parent has committed
// in its epoch, or ever will. Whoever is shown the proof may drop such blocks. A voter drops no others that
// could still commit, and that is why commits never conflict.
#pragma once

#include "quorum/promise.h"

namespace tallyrun::quorum {

struct EpochProof {
  MemberId origin{};
  Epoch epoch = 0;
  std::uint64_t nonce = 0;  // of the prepare
  ledger::Digest configuration{};
  Rank parent;
  ledger::Signature signature{};  // the origin's, on the above
  std::map<MemberId, Promise> promises;

  ledger::Digest digest(const ledger::NetworkId& network) const;
  bool orphans(const Rank& block) const { return parent < block && block.epoch < epoch; }
  // A voter whose last block is damaged may not know its epoch.
  bool covers(const Promise& promise) const {
    return promise.tip <= parent && (promise.tip.epoch > 0 || promise.tip.height == 0);
  }
  bool has_quorums(const JointConfiguration& voters) const;
  [[nodiscard]] bool is_valid(const ledger::NetworkId& network, const Handover& handover,
                              const Verifier& verify) const;
  bool operator==(const EpochProof&) const = default;
};

}  // namespace tallyrun::quorum
