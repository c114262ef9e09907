// The canonical form of a chain of rosters, for the wire and the disk.
//
// A few bytes stand for a whole roster. So a step is expanded only once its signatures hold, and they are of
// its very bytes. Until then, work and memory are bounded by the length of the document.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

inline constexpr std::string_view kRosterMagic = "TRR4";
inline constexpr int kRosterFormat = kRosterMagic.back() - '0';

// FAILED_PRECONDITION if these bytes begin a chain in another version of the format.
absl::Status check_roster_format(ByteView bytes);

// What a roster's digest covers: its parent's digest, and how it differs from that parent.
Bytes encode_contents(const Roster& roster);
Digest digest_of_contents(const NetworkId& network, ByteView contents);

// That, and its signatures.
Bytes encode_step(const Roster& roster);
// Every step from the first roster to this one.
Bytes encode(const Roster& roster);

// Checks every step, apart from those that the chain of `trusted` has, which may also be left out. Given such
// a chain, it refuses one that begins otherwise. NOT_FOUND: the first step follows a roster that is not in
// it.
absl::StatusOr<std::shared_ptr<const Roster>> parse_roster(ByteView bytes,
                                                           const std::shared_ptr<const Roster>& trusted = {});
// The same for a peer's bytes. Former governors can still sign branches of the past. So beyond its first
// step, which proves the conflict, a branch is followed only as far as the governors of `present` have signed
// it.
absl::StatusOr<std::shared_ptr<const Roster>> parse_offered_roster(
    ByteView bytes, const std::shared_ptr<const Roster>& present);

}  // namespace tallyrun::ledger
