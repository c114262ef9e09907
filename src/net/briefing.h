// What is said in a briefing: how rosters reach a member that has been away for so long that it knows none of
// its peers' keys. Rosters prove themselves, so it can take them from a stranger.
//
//   dialler                                        listener
//      | -- TLS 1.3; only the listener is known ----- |
//      | <--- salt, and its roster's salted digest -- |
//      | -- length:u32, decisions, the next steps --> |
#pragma once

#include "ledger/roster.h"

namespace tallyrun::net {

inline constexpr int kSaltBytes = 8;
inline constexpr std::size_t kStandingBytes = kSaltBytes + sizeof(ledger::Digest);
inline constexpr std::size_t kLengthBytes = 4;
// Every caller may offer so much. Longer briefings take turns, and a stranger could take them all.
inline constexpr std::size_t kShortBriefingBytes = 32 << 10;

// Says which roster this is only to those who have it.
Bytes encode_standing(const ledger::Roster& roster);
// The answer to that, with its length. It is empty if the listener can lack nothing of `roster`.
Bytes briefing_for(ByteView standing, const ledger::Roster& roster);
// Zero also if it is more than any briefing has.
std::size_t decode_length(ByteView length);
// Null unless the steps are sound, and lead to a newer roster or more decisions. A conflict is for members to
// report.
std::shared_ptr<const ledger::Roster> newer_roster_in(ByteView steps,
                                                      const std::shared_ptr<const ledger::Roster>& present);

}  // namespace tallyrun::net
