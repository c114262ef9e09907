#include "custody/checking/void_tail.h"

#include "base/try.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

// Whether a read has shown all that the stream lacks to be gone or false.
bool has_only_proven_damage(const store::Archive& archive, MemberId origin) {
  const std::vector<store::Damage> proven = archive.proven_damage();
  return std::ranges::all_of(archive.unreadable(), [&](const store::Damage& it) {
    return it.origin != origin || std::ranges::count(proven, it) > 0;
  });
}

// Nothing if that is not known yet.
std::optional<bool> leads_to_end(const store::StoredBlock& block, const Lineages::Ancestors& named) {
  const ledger::Tip tip{block.range().end, block.header.height, block.header.next_sequence()};
  const auto later = named.lower_bound(tip.height);
  if (later == named.end()) return false;
  if (later->first == tip.height) return later->second.hash == block.hash;
  const bool fits =
      later->second.may_follow(tip) && (later == named.begin() || tip.may_follow(std::prev(later)->second));
  return fits ? std::nullopt : std::optional{false};
}

}  // namespace

// It reads downwards, since a hostile origin may have put sound blocks under void ones. A block that cannot
// be read may be one. If it is damaged and no peer has it, it goes only with a void block that lies below it.
// Otherwise the copy then ends in damage, which is given up once another block stands in its place.
absl::StatusOr<VoidTail> find_void_tail(store::Archive& archive, const VoidTail::Question& question) {
  const auto& [origin, suspect, cutoffs, named, is_unmended] = question;
  const store::Extent extent = archive.extent(origin);
  const ledger::Tip& end = named.rbegin()->second;
  const Comparison comparison = compare(archive, origin, Landmark::at(end));
  if (comparison == Comparison::kUnreadable) return absl::UnavailableError("cannot read the named block");
  const std::uint64_t low = std::max(extent.begin.height, comparison == Comparison::kAgrees ? end.height : 0);

  VoidTail tail;
  std::optional<Offset> cut;
  std::uint64_t cutoff = UINT64_MAX;  // which excludes the lowest void block so far
  bool is_cut_at_damage = false;
  for (std::uint64_t height = std::min(suspect, extent.end.height); height > low; --height) {
    const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
    if (absl::IsDataLoss(block.status()) && height > cutoff && is_unmended &&
        has_only_proven_damage(archive, origin)) {
      is_cut_at_damage |= !tail.unproven;
      continue;
    }
    TALLYRUN_TRY(block);
    const ledger::BlockHeader& header = block->header;
    const std::optional<std::uint64_t> excluded_after = cutoffs.void_after(header.incarnation, height);
    const std::optional<bool> stands = excluded_after ? leads_to_end(*block, named) : true;
    if (stands == true) break;
    cutoff = *excluded_after;
    if (stands == false) {
      cut = block->offset;
      is_cut_at_damage = false;
      tail.unproven.reset();
    } else {
      tail.unproven = {block->offset, height - 1, header.first_sequence, header.previous};
    }
  }
  if (!cut) return tail;
  const auto tip = is_cut_at_damage ? tip_after_damage(archive, origin, *cut) : archive.tip_at(origin, *cut);
  TALLYRUN_TRY(tip);
  tail.cut = *tip;
  return tail;
}

}  // namespace tallyrun::custody
