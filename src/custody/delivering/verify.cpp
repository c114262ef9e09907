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

// Their signatures are not checked yet.
std::vector<SignedBlock> chain_in(const ledger::NetworkId& network, MemberId origin,
                                  std::span<const Slice> candidates) {
  std::vector<SignedBlock> blocks;
  for (const Slice& candidate : candidates) {
    absl::StatusOr<ledger::Block> block = ledger::parse_block(candidate);
    if (!block.ok() || block->header.origin != origin) break;
    if (!blocks.empty() && !block->header.follows(blocks.back().tip_after({}))) break;
    blocks.push_back({ledger::hash_block(network, *std::move(block))});
  }
  return blocks;
}

// Each block's signature and then those of its batches, under the keys that nearly always make them.
std::vector<ed25519::Claim> claims_of(std::span<const SignedBlock> blocks, const ledger::Member& origin) {
  std::size_t count = blocks.size();
  for (const SignedBlock& block : blocks) count += block.batches.size();
  std::vector<ed25519::Claim> claims;
  claims.reserve(count);
  const ledger::PublicKey key = origin.keys.empty() ? ledger::PublicKey{} : origin.keys.front();
  for (const SignedBlock& block : blocks) {
    claims.push_back({key, block.seal().digest(block.network), block.signature});
    for (std::size_t index = 0; index < block.batches.size(); ++index)
      claims.push_back(ledger::producer_claim(block, index, origin));
  }
  return claims;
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
  std::vector<SignedBlock> blocks = chain_in(network, origin.id, candidates);
  const auto is_signed = [&](SignedBlock& block) { return find_signer(block, origin); };
  blocks.erase(std::ranges::find_if_not(blocks, is_signed), blocks.end());
  return blocks;
}

CheckedRun check_run(const ledger::Roster& roster, MemberId origin, std::span<const Slice> candidates) {
  const ledger::Member& member = *roster.find_present_or_former(origin);
  CheckedRun run{chain_in(roster.network, origin, candidates)};
  ed25519::Verifier verifier{claims_of(run.blocks, member)};
  std::size_t signed_blocks = 0, claim = 0;
  for (SignedBlock& block : run.blocks) {
    if (!verifier.is_valid(claim++) && !find_signer(block, member)) break;
    if (run.sound == signed_blocks++ && block.header.terms.roster_version <= roster.version) {
      for (std::size_t index = 0; index < block.batches.size() && !run.flaw; ++index) {
        if (!verifier.is_valid(claim + index)) run.flaw = ledger::check_producer(block, index, member);
      }
      if (!run.flaw) ++run.sound;
    }
    claim += block.batches.size();
  }
  run.blocks.erase(run.blocks.begin() + static_cast<std::ptrdiff_t>(signed_blocks), run.blocks.end());
  return run;
}

}  // namespace tallyrun::custody
