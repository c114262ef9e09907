#include "custody/talking/compare.h"

namespace tallyrun::custody {

Comparison compare(store::Archive& archive, MemberId origin, Landmark landmark) {
  const auto agrees_if = [](bool same) { return same ? Comparison::kAgrees : Comparison::kDiffers; };
  const store::Extent extent = archive.extent(origin);
  for (const ledger::Tip& tip : {extent.begin, extent.end}) {
    if (landmark.height == tip.height) return agrees_if(landmark == Landmark::at(tip));
  }
  if (landmark.height < extent.begin.height) return Comparison::kTrimmed;
  const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, landmark.height);
  return block.ok() ? agrees_if(block->hash == landmark.hash) : Comparison::kNotHeld;
}

std::optional<ledger::Seal> seal_at(store::Archive& archive, const ledger::NetworkId& network,
                                    MemberId origin, std::uint64_t height) {
  absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
  if (!block.ok()) return std::nullopt;
  return ledger::hash_block(network, *std::move(block)).seal();
}

std::optional<ledger::Tip> before_damaged_end(store::Archive& archive, MemberId origin) {
  for (const store::Damage& damage : archive.damage()) {
    if (damage.origin != origin || damage.range.end != archive.extent(origin).end.offset) continue;
    if (const auto tip = archive.tip_at(origin, damage.range.begin); tip.ok()) return *tip;
  }
  return std::nullopt;
}

std::optional<ledger::Tip> before_stray_damage(store::Archive& archive, const ledger::Roster& roster,
                                               const ledger::Seal& other) {
  const ledger::Tip end = archive.extent(other.origin).end;
  if (other.height != end.height || other.hash(roster.network) == end.hash ||
      !other.signed_by(roster.network, roster.keys_of(other.origin))) {
    return std::nullopt;
  }
  return before_damaged_end(archive, other.origin);
}

std::optional<Fork> find_fork(store::Archive& archive, const ledger::Roster& roster,
                              const ledger::Seal& other) {
  const std::optional<ledger::Seal> held = seal_at(
      archive, roster.network, other.origin, std::min(other.height, archive.extent(other.origin).end.height));
  // If its own block's key has been retired since, no other member will believe it, but this one must know.
  if (!held || !Fork{*held, other}.is_contradiction() ||
      !other.signed_by(roster.network, roster.keys_of(other.origin)))
    return std::nullopt;
  return Fork{*held, other};
}

}  // namespace tallyrun::custody
