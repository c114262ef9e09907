// Runs many seeds, each in a process of its own, so that a crash or an endless loop is one seed's failure.
#pragma once

#include <functional>

#include "sim/fault/known_failures.h"
#include "sim/fault/trace.h"

namespace tallyrun::sim::fault {

struct Campaign {
  std::uint64_t first_seed = 0, last_seed = 0;
  std::size_t processes = 1;
  std::size_t failures_max = SIZE_MAX;  // no seed is begun after this many
  // Processor time for one event, which takes milliseconds at most. A whole run is bounded by its events.
  Duration event_time_max = 60s;
  std::span<const KnownFailure> known;
};

struct Summary {
  std::uint64_t passed = 0, failed_as_known = 0;
  std::map<std::uint64_t, std::string> failures;        // by seed
  std::map<std::string, std::uint64_t> seeds_reaching;  // by what they tallied
  Duration processor_time{};
};

// Prints each failure as it is found.
Summary conduct(const Campaign& campaign, const std::function<Verdict(std::uint64_t seed)>& simulate);

}  // namespace tallyrun::sim::fault
