// Custody's view of itself, gathered from the parts. It changes nothing.
#pragma once

#include "engine/notes.h"

namespace tallyrun::engine {

// All but the streams, which among a thousand members take most of the time.
custody::Status status_of(const Parts& parts, const Service& service, const Notes& notes, Instant now);
std::vector<custody::StreamStatus> streams_of(const Parts& parts, const Service& service, const Notes& notes,
                                              std::span<const MemberId> origins);
// The streams with which the node is still catching up since its start.
std::vector<MemberId> catching_up_on(const Parts& parts, Instant now);

}  // namespace tallyrun::engine
