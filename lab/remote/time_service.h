// One machine tells the time over UDP, and the others measure their clocks against it.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace tallyrun::lab {

// The reference is the teller's Unix time, carried forward by its steady clock so that it never steps.
// Answers until the process is interrupted. It does nothing else with what it is sent.
absl::Status tell_time(sockaddr_in address);

// The reference clock read `offset` more than our steady clock, give or take `error`.
struct ClockOffset {
  Duration offset{}, error{};
  Instant at{};
};

// From the quickest of several exchanges. The error is half its round trip, however lopsided the path.
absl::StatusOr<ClockOffset> measure_offset(sockaddr_in teller);
// Our own Unix time as the reference.
ClockOffset own_offset(Duration error);

// How wrong `before.offset` can have been at any time up to `until`, if the clocks drift steadily and by at
// most 100 parts in a million. A second measurement usually narrows it.
Duration error_bound(const ClockOffset& before, const std::optional<ClockOffset>& after, Instant until);

}  // namespace tallyrun::lab
