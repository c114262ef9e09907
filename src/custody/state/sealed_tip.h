#pragma once

#include <functional>

#include "ledger/block.h"
#include "quorum/certificate.h"

namespace tallyrun::custody {

using quorum::SealedTip;

// Consecutive blocks of one stream have been appended to it.
using OnStored = std::function<void(std::span<const SealedTip> blocks)>;

template <std::derived_from<ledger::HashedBlock> Block>
std::vector<SealedTip> sealed_tips(ledger::Tip before, const std::vector<Block>& blocks) {
  std::vector<SealedTip> tips;
  tips.reserve(blocks.size());
  for (const ledger::HashedBlock& block : blocks)
    tips.push_back({before = block.tip_after(before), block.seal()});
  return tips;
}

}  // namespace tallyrun::custody
