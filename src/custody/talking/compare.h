#pragma once

#include "custody/talking/note.h"
#include "store/archive.h"

namespace tallyrun::custody {

enum class Comparison { kAgrees, kDiffers, kTrimmed, kNotHeld, kUnreadable };

struct Finding {
  Comparison comparison = Comparison::kNotHeld;
  Offset end = 0;  // of the stored block at that height, or of all that is trimmed
};

// Whether a landmark lies on the stored stream, and where. These may read the disk.
Finding locate(store::Archive& archive, MemberId origin, Landmark landmark);
inline Comparison compare(store::Archive& archive, MemberId origin, Landmark landmark) {
  return locate(archive, origin, landmark).comparison;
}

// Of the stored block at that height. It reads the disk.
absl::StatusOr<ledger::Seal> read_seal(store::Archive& archive, const ledger::NetworkId& network,
                                       MemberId origin, std::uint64_t height);
// The same, for those who conclude nothing from its absence.
std::optional<ledger::Seal> seal_at(store::Archive& archive, const ledger::NetworkId& network,
                                    MemberId origin, std::uint64_t height);

// If the stream ends in damage: the point before it. It reads the disk.
std::optional<ledger::Tip> before_damaged_end(store::Archive& archive, MemberId origin);

// The mark of a tip behind lost blocks, if nothing shows which of them was the last with batches.
inline constexpr ledger::Mark kUnknownMark = 0;
struct Hole {
  ledger::Tip intact;  // before it
  Offset end = 0;
  bool may_have_entries = false;  // of the order
};
// The next block says where the lost ones ended. It reads the disk.
absl::StatusOr<ledger::Tip> tip_after_damage(store::Archive& archive, MemberId origin, const Hole& hole,
                                             const ledger::Tip& floor);

}  // namespace tallyrun::custody
