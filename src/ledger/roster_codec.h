// The canonical form of a chain of rosters, for the wire and the disk.
//
// A few bytes stand for a whole roster. So a step is expanded only once its signatures hold, and they are of
// its very bytes. Until then, work and memory are bounded by the length of the document.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

inline constexpr std::string_view kRosterMagic = "TRR5";
inline constexpr int kRosterFormat = kRosterMagic.back() - '0', kRosterFormatUntagged = 4,
                     kRosterFormatMin = 3;

// A chain stays in format 4 until its feature level is raised.
inline int format_of(const Roster& roster) {
  if (roster.is_in_format3) return kRosterFormatMin;
  return roster.feature_level < kLevelOfTaggedRosters ? kRosterFormatUntagged : kRosterFormat;
}
// Nothing unless these bytes begin a step of any format.
std::optional<int> format_of_step(ByteView bytes);

// Format 3 named only a height where a key is retired or a producer ratified, which would let a thief fill in
// the blocks. Without those it has the layout of format 4.
inline constexpr std::string_view kLimitOfFormat3 =
    "a roster of format 3 that retires a key or ratifies a producer cannot be used, since it does not name "
    "the "
    "blocks; read the streams out with the version that wrote it, and found a new network";

// FAILED_PRECONDITION unless this program reads it.
absl::Status check_roster_format(std::int64_t format);
// For a chain from the node's own disk: whether this program has the format and the level of every step.
absl::Status check_roster_format(ByteView chain);

// What a roster's digest covers: its parent's digest, and how it differs from that parent.
Bytes encode_contents(const Roster& roster);
Digest digest_of_contents(int format, const NetworkId& network, ByteView contents);

// What the voters have added to this version. Empty if they have not.
Bytes encode_votes(const Roster& roster);
// Both, and its signatures.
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
