#include "custody/delivering/verify.h"

namespace tallyrun::custody {
namespace {

bool find_signer(SignedBlock& block, const ledger::Member& origin) {
  if (block.signed_by(origin.keys)) return true;
  for (const auto& [key, last] : origin.retired_keys) {
    if (block.header.height > last.height || !block.signed_by({&key, 1})) continue;
    block.retirement = last;
    return true;
  }
  return false;
}

}  // namespace

// Each begins with its length.
std::vector<Slice> whole_blocks_in(const Slice& bytes) {
  std::vector<Slice> blocks;
  for (std::size_t at = 0;;) {
    const std::size_t length = Reader{bytes.view().subspan(at)}.fixed<std::uint32_t>();
    if (length < sizeof(ledger::Signature) || length > bytes.size() - at) return blocks;
    blocks.push_back(bytes.part(at, length));
    at += length;
  }
}

std::vector<SignedBlock> verify_run(const ledger::NetworkId& network, const ledger::Member& origin,
                                    std::span<const Slice> candidates) {
  std::vector<SignedBlock> blocks;
  for (const Slice& candidate : candidates) {
    absl::StatusOr<ledger::Block> block = ledger::parse_block(candidate);
    if (!block.ok() || block->header.origin != origin.id) break;
    if (!blocks.empty() && !block->header.follows(blocks.back().tip_after({}))) break;
    SignedBlock hashed{ledger::hash_block(network, *std::move(block))};
    if (!find_signer(hashed, origin)) break;
    blocks.push_back(std::move(hashed));
  }
  return blocks;
}

CheckedRun check_run(const ledger::Roster& roster, MemberId origin, std::span<const Slice> candidates) {
  const ledger::Member& member = *roster.find_present_or_former(origin);
  CheckedRun run{verify_run(roster.network, member, candidates)};
  for (const ledger::HashedBlock& block : run.blocks) {
    if (block.header.terms.roster_version > roster.version) break;
    for (std::size_t index = 0; index < block.batches.size() && !run.flaw; ++index)
      run.flaw = ledger::check_producer(block, index, member);
    if (run.flaw) break;
    ++run.sound;
  }
  return run;
}

}  // namespace tallyrun::custody
