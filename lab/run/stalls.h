#pragma once

#include <deque>
#include <stop_token>

#include "lab/run/host.h"
#include "scenario/stalls.h"

namespace tallyrun::lab {

// Stops the nodes' processes at their times, until it is stopped itself. The lab's own threads go on.
void play_stalls(const scenario::Stalls& stalls, std::uint64_t seed, std::deque<Host>& hosts, Instant zero,
                 const std::stop_token& stop);

}  // namespace tallyrun::lab
