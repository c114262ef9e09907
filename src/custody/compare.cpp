#include "custody/compare.h"

namespace tallyrun::custody {

Comparison compare(store::Archive& archive, MemberId origin, Landmark landmark) {
  const auto agrees_if = [](bool same) { return same ? Comparison::kAgrees : Comparison::kDiffers; };
  const store::Extent extent = archive.extent(origin);
  for (const ledger::Tip& tip : {extent.begin, extent.end}) {
    if (landmark.height == tip.height) return agrees_if(landmark == Landmark::at(tip));
  }
  if (landmark.height < extent.begin.height) return Comparison::kTrimmed;
  const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, landmark.height);
  return block.ok() ? agrees_if(ledger::mark_of(block->hash) == landmark.mark) : Comparison::kNotHeld;
}

std::optional<ledger::Seal> seal_at(store::Archive& archive, const ledger::NetworkId& network,
                                    MemberId origin, std::uint64_t height) {
  absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
  if (!block.ok()) return std::nullopt;
  return ledger::hash_block(network, *std::move(block)).seal();
}

std::optional<Fork> find_fork(store::Archive& archive, const ledger::Roster& roster,
                              const ledger::Seal& other) {
  const std::optional<ledger::Seal> held = seal_at(archive, roster.network, other.origin, other.height);
  if (!held || !Fork{*held, other}.is_proven(roster)) return std::nullopt;
  return Fork{*held, other};
}

}  // namespace tallyrun::custody
