// The canonical form of a chain of rosters, for the wire and the disk.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

inline constexpr std::string_view kRosterMagic = "TRR3";

// What a roster's digest covers: everything but its signatures.
Bytes encode_contents(const Roster& roster);

// How a roster differs from its parent, and its signatures.
Bytes encode_step(const Roster& roster);
// Every step from the first roster to this one.
Bytes encode(const Roster& roster);
// Checks every step, apart from those that the chain of `trusted` has, which may also be left out.
// NOT_FOUND: the first step follows a roster that is not in that chain.
absl::StatusOr<std::shared_ptr<const Roster>> parse_roster(ByteView bytes,
                                                           const std::shared_ptr<const Roster>& trusted = {});

}  // namespace tallyrun::ledger
