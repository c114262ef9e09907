#include "custody/talking/compare.h"

#include "quorum/chain.h"

namespace tallyrun::custody {
namespace {

// Of a hole that has some. A block has none only if it opens an epoch, or has an entry.
bool ends_with_batches(store::Archive& archive, const Hole& hole, const ledger::BlockHeader& next) {
  if (next.height == hole.intact.height + 2) return true;
  if (hole.may_have_entries) return false;
  const absl::StatusOr<store::StoredBlock> before = archive.read_block(next.origin, hole.intact.height);
  return next.incarnation == (before.ok() ? before->header.incarnation : quorum::kFirstEpoch);
}

}  // namespace

Finding locate(store::Archive& archive, MemberId origin, Landmark landmark) {
  const auto agrees_if = [](bool same) { return same ? Comparison::kAgrees : Comparison::kDiffers; };
  const store::Extent extent = archive.extent(origin);
  for (const ledger::Tip& tip : {extent.begin, extent.whole_from(), extent.end}) {
    if (landmark.height == tip.height) return {agrees_if(landmark == Landmark::at(tip)), tip.offset};
  }
  if (landmark.height < extent.begin.height) return {Comparison::kTrimmed, extent.begin.offset};
  const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, landmark.height);
  if (block.ok()) return {agrees_if(block->hash == landmark.hash), block->range().end};
  if (absl::IsOutOfRange(block.status())) return {Comparison::kTrimmed, extent.whole_from().offset};
  return {absl::IsUnavailable(block.status()) ? Comparison::kUnreadable : Comparison::kNotHeld};
}

absl::StatusOr<ledger::Seal> read_seal(store::Archive& archive, const ledger::NetworkId& network,
                                       MemberId origin, std::uint64_t height) {
  absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
  if (!block.ok()) return block.status();
  return ledger::hash_block(network, *std::move(block)).seal();
}

std::optional<ledger::Seal> seal_at(store::Archive& archive, const ledger::NetworkId& network,
                                    MemberId origin, std::uint64_t height) {
  const absl::StatusOr<ledger::Seal> seal = read_seal(archive, network, origin, height);
  return seal.ok() ? std::optional{*seal} : std::nullopt;
}

std::optional<ledger::Tip> before_damaged_end(store::Archive& archive, MemberId origin) {
  for (const store::Damage& damage : archive.proven_damage()) {
    if (damage.origin != origin || damage.range.end != archive.extent(origin).end.offset) continue;
    if (const auto tip = archive.tip_at(origin, damage.range.begin); tip.ok()) return *tip;
  }
  return std::nullopt;
}

absl::StatusOr<ledger::Tip> tip_after_damage(store::Archive& archive, MemberId origin, const Hole& hole,
                                             const ledger::Tip& floor) {
  const auto blocks = archive.read_blocks(origin, hole.end, 1);
  if (!blocks.ok()) return blocks.status();
  if (blocks->empty() || blocks->front().offset != hole.end)
    return absl::NotFoundError("no block begins there");
  const ledger::BlockHeader& next = blocks->front().header;
  const auto mark = [&] {
    for (const ledger::Tip& known : {hole.intact, floor}) {
      if (known.next_sequence == next.first_sequence) return known.mark;
    }
    return ends_with_batches(archive, hole, next) ? ledger::mark_of(next.previous) : kUnknownMark;
  };
  return ledger::Tip{hole.end, next.height - 1, next.first_sequence, next.previous, mark()};
}

}  // namespace tallyrun::custody
