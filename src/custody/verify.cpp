#include "custody/verify.h"

namespace tallyrun::custody {

std::vector<ledger::HashedBlock> verify_run(const ledger::NetworkId& network, MemberId origin,
                                            std::span<const ledger::PublicKey> keys,
                                            std::span<const Slice> candidates) {
  std::vector<ledger::HashedBlock> blocks;
  for (const Slice& candidate : candidates) {
    absl::StatusOr<ledger::Block> block = ledger::parse_block(candidate);
    if (!block.ok() || block->header.origin != origin) break;
    if (!blocks.empty() && !block->header.follows(blocks.back().tip_after({}))) break;
    blocks.push_back(ledger::hash_block(network, *std::move(block)));
  }
  while (!blocks.empty() && !blocks.back().signed_by(keys)) blocks.pop_back();
  return blocks;
}

}  // namespace tallyrun::custody
