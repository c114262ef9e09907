#include "custody/delivering/verify.h"

#include <numeric>

#include "ledger/leaves.h"

namespace tallyrun::custody {
namespace {

bool find_signer(SignedBlock& block, const ledger::Member& origin) {
  if (block.signed_by(origin.keys)) return true;
  for (const ledger::RetiredKey& retired : origin.retired_keys) {
    if (!block.signed_by({&retired.key, 1})) continue;
    block.retired_key = retired.key;
    return true;
  }
  return false;
}

// The longest beginning of each run that is a chain. Their signatures are not checked yet.
std::vector<CheckedRun> chains_in(const ledger::NetworkId& network, std::span<const UncheckedRun> runs) {
  std::vector<ledger::Block> parsed;
  std::vector<std::size_t> ends;
  parsed.reserve(runs.size());
  ends.reserve(runs.size());
  for (const auto& [origin, candidates] : runs) {
    for (const Slice& candidate : candidates) {
      absl::StatusOr<ledger::Block> block = ledger::parse_block(candidate);
      if (!block.ok() || block->header.origin != origin) break;
      parsed.push_back(*std::move(block));
    }
    ends.push_back(parsed.size());
  }
  std::vector<ledger::HashedBlock> hashed = ledger::hash_blocks(network, std::move(parsed));
  std::vector<CheckedRun> chains(runs.size());
  for (std::size_t run = 0, next = 0; run < runs.size(); next = ends[run++]) {
    std::vector<SignedBlock>& chain = chains[run].blocks;
    while (next < ends[run] && (chain.empty() || hashed[next].header.follows(chain.back().tip_after({}))))
      chain.push_back({std::move(hashed[next++])});
  }
  return chains;
}

std::size_t signatures_in(const CheckedRun& run) {
  std::size_t count = run.blocks.size();
  for (const SignedBlock& block : run.blocks) count += block.batches.size();
  return count;
}

// Each block's signature and then those of its batches, under the keys that nearly always make them.
std::vector<ed25519::Claim> claims_of(std::span<const CheckedRun> runs, const ledger::Roster& roster) {
  std::vector<ed25519::Claim> claims;
  claims.reserve(std::transform_reduce(runs.begin(), runs.end(), std::size_t{}, std::plus{}, signatures_in));
  for (const CheckedRun& run : runs) {
    for (const SignedBlock& block : run.blocks) {
      const ledger::Member& origin = *roster.find_present_or_former(block.header.origin);
      const ledger::PublicKey key = origin.keys.empty() ? ledger::PublicKey{} : origin.keys.front();
      claims.push_back({key, block.seal().digest(block.network), block.signature});
      for (std::size_t index = 0; index < block.batches.size(); ++index)
        claims.push_back(ledger::producer_claim(block, index, origin));
    }
  }
  return claims;
}

// `claim`: the run's first.
void check_signatures(CheckedRun& run, const ledger::Roster& roster, ed25519::Verifier& verifier,
                      std::size_t claim) {
  std::size_t signed_blocks = 0;
  for (SignedBlock& block : run.blocks) {
    const ledger::Member& member = *roster.find_present_or_former(block.header.origin);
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
}

}  // namespace

CheckedRun check_run(const ledger::Roster& roster, MemberId origin, std::span<const Slice> candidates) {
  const UncheckedRun run{origin, {candidates.begin(), candidates.end()}};
  return std::move(check_runs(roster, {&run, 1}).front());
}

std::vector<CheckedRun> check_runs(const ledger::Roster& roster, std::span<const UncheckedRun> runs) {
  std::vector<CheckedRun> chains = chains_in(roster.network, runs);
  ed25519::Verifier verifier{claims_of(chains, roster)};
  for (std::size_t claim = 0; CheckedRun & chain : chains)
    check_signatures(chain, roster, verifier, std::exchange(claim, claim + signatures_in(chain)));
  return chains;
}

}  // namespace tallyrun::custody
