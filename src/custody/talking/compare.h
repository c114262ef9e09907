#pragma once

#include "custody/talking/fork.h"
#include "custody/talking/note.h"
#include "store/archive.h"

namespace tallyrun::custody {

enum class Comparison { kAgrees, kDiffers, kTrimmed, kNotHeld };

// Whether a landmark lies on the stored stream. It may read the disk.
Comparison compare(store::Archive& archive, MemberId origin, Landmark landmark);

// Of the stored block at that height. It reads the disk.
std::optional<ledger::Seal> seal_at(store::Archive& archive, const ledger::NetworkId& network,
                                    MemberId origin, std::uint64_t height);

// If the stream ends in damage: the point before it. It reads the disk.
std::optional<ledger::Tip> before_damaged_end(store::Archive& archive, MemberId origin);

// If the stream ends in damage, and `other` is a signed block that stands in place of its last: the point
// before the damage. No holder of that other history could mend it. It reads the disk.
std::optional<ledger::Tip> before_stray_damage(store::Archive& archive, const ledger::Roster& roster,
                                               const ledger::Seal& other);

// If the stored stream contradicts `other`. It reads the disk.
std::optional<Fork> find_fork(store::Archive& archive, const ledger::Roster& roster,
                              const ledger::Seal& other);

}  // namespace tallyrun::custody
