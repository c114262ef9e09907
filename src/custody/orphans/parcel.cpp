#include "custody/orphans/parcel.h"

#include "custody/keeping/orphan_files.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

// The origin saved it while it was cut off from a revocation, which may have lasted longer than the
// retention.
bool was_overtaken_by_boundary(const ledger::HashedBlock& block, const ledger::Roster& roster) {
  const ledger::Withdrawals withdrawn = ledger::Withdrawals::of(roster, block.header.origin);
  const auto lies_before = [&](const auto& entry) { return !entry.second.admits(block.header); };
  return (std::ranges::any_of(withdrawn.producers, lies_before) ||
          std::ranges::any_of(withdrawn.keys, lies_before)) &&
         !is_under(block.seal(), roster);
}

}  // namespace

// The producer's signature would not do: with a stolen key of that, any member could then save in this
// stream. Beyond its boundary, a retired key will do only for what the node has cut from its own log.
absl::StatusOr<Parcel> open_parcel(const Context& context, const ledger::Roster& roster, MemberId holder,
                                   const Slice& bytes) {
  Parcel parcel{.digest = ledger::sha256(bytes.view())};
  std::size_t sound_bytes = 0;
  std::uint64_t height = 0;
  for (ledger::Block& parsed : blocks_of(bytes)) {
    const ledger::HashedBlock block = hash_block(context.network, std::move(parsed));
    const ledger::BlockHeader& header = block.header;
    if (header.origin != context.self || header.height <= height ||
        !block.signed_by(keys_at(roster, context.self, holder == context.self ? 0 : header.height)))
      continue;
    height = header.height;
    sound_bytes += block.bytes.size();
    const Comparison comparison = compare(context.archive, context.self, {header.height, block.hash});
    if (comparison == Comparison::kUnreadable) return absl::UnavailableError("the log cannot be read");
    if (comparison == Comparison::kAgrees) continue;
    const bool ages = holder != context.self || !was_overtaken_by_boundary(block, roster);
    for (std::size_t index = 0; index < block.batches.size(); ++index)
      parcel.orphans.push_back({{block.batches[index], block.digests[index]},
                                header.incarnation,
                                ages ? header.stamp.latest : ledger::WallTime{}});
  }
  parcel.is_flawed = sound_bytes != bytes.size();
  return parcel;
}

}  // namespace tallyrun::custody
