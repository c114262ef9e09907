// Custody's view of itself, gathered from the parts. It changes nothing.
#pragma once

#include "engine/notes.h"

namespace tallyrun::engine {

// With the streams of these origins, which among a thousand members take most of the time.
custody::Status status_of(const Parts& parts, const Service& service, const Notes& notes,
                          std::span<const MemberId> origins, Instant now);
// The streams with which the node is still catching up since its start.
std::vector<MemberId> catching_up_on(const Parts& parts, Instant now);

}  // namespace tallyrun::engine
