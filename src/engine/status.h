// Custody's view of itself, gathered from the parts. It changes nothing.
#pragma once

#include "engine/health.h"
#include "engine/notes.h"

namespace tallyrun::engine {

// With the streams of these origins, which among a thousand members take most of the time.
custody::Status status_of(const Parts& parts, const Service& service, const Notes& notes,
                          const Health& health, std::span<const MemberId> origins, Instant now);

}  // namespace tallyrun::engine
