// What follows from the peers' reports and round trips, besides the plan.
#pragma once

#include "multicast/state/context.h"

namespace tallyrun::multicast {

// See Context, Timing and Report for what each means.
struct NetworkSurvey {
  std::vector<MemberId> neighbours;
  bool reaches_few = false;
  std::size_t datagram_bytes = 0;
  Duration round_trip_farthest{}, round_trip_max{}, heartbeat{}, lateness_of_hubs{}, step_of_hubs{};
};
NetworkSurvey survey_network(const Context& context, Instant now);

// A random duration that is always the same for these two members, to choose among equals.
Duration tie_break(MemberId one, MemberId other, Duration most);

// How much later than its successors a chunk may come in the normal way.
Duration chunk_patience(const Context& context, Instant now);

}  // namespace tallyrun::multicast
