#pragma once

#include <functional>

#include "ledger/block.h"
#include "quorum/certificate.h"

namespace tallyrun::custody {

using quorum::SealedTip;

// Consecutive blocks of one stream have been appended to it.
struct Stored {
  ledger::Sequence first_sequence;
  std::vector<SealedTip> blocks;
  std::map<std::uint64_t, Bytes> entries;  // by height

  template <std::derived_from<ledger::HashedBlock> Block>
  Stored(ledger::Tip before, const std::vector<Block>& appended) : first_sequence{before.next_sequence} {
    blocks.reserve(appended.size());
    for (const ledger::HashedBlock& block : appended) {
      blocks.push_back({before = block.tip_after(before), block.seal()});
      if (block.header.has_entry) Writer{entries[before.height]}.bytes(block.entry.view());
    }
  }
};
using OnStored = std::function<void(const Stored& stored)>;

}  // namespace tallyrun::custody
