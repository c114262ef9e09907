#pragma once

#include "custody/talking/note.h"
#include "store/archive.h"

namespace tallyrun::custody {

enum class Comparison { kAgrees, kDiffers, kTrimmed, kNotHeld, kUnreadable };

// Whether a landmark lies on the stored stream. It may read the disk.
Comparison compare(store::Archive& archive, MemberId origin, Landmark landmark);

// Of the stored block at that height. It reads the disk.
absl::StatusOr<ledger::Seal> read_seal(store::Archive& archive, const ledger::NetworkId& network,
                                       MemberId origin, std::uint64_t height);
// The same, for those who conclude nothing from its absence.
std::optional<ledger::Seal> seal_at(store::Archive& archive, const ledger::NetworkId& network,
                                    MemberId origin, std::uint64_t height);

// If the stream ends in damage: the point before it. It reads the disk.
std::optional<ledger::Tip> before_damaged_end(store::Archive& archive, MemberId origin);

}  // namespace tallyrun::custody
