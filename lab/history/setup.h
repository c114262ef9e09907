// A scenario file, and the command line's changes to it.
#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "scenario/scenario.h"

namespace tallyrun::lab {

struct Setup {
  std::string scenario_text;
  std::optional<std::uint64_t> seed;
  double scale = 1;        // of rates and batch sizes
  double load_factor = 1;  // of offered rates
  std::optional<double> warmup_s, measure_s;
  std::optional<std::size_t> coalesced_max;
  bool tentative = false;  // each site has a second subscriber, which does not wait for commits
  bool certificates = false;
  bool ordered = false;  // the subscribers read the one order
  std::string system = "tallyrun";
  std::string storage;

  bool operator==(const Setup&) const = default;
};

// Events keep their place in the scored period, and those beyond its end are left out.
absl::StatusOr<scenario::Scenario> scenario_of(const Setup& setup);

}  // namespace tallyrun::lab
