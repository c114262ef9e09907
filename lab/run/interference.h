// What a scenario file cannot say: somebody's TCP transfer on a site's link, and a congested path in the
// core.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <tuple>

#include "lab/load/clock.h"
#include "lab/wan/emulator.h"

namespace tallyrun::lab {

struct Interference {
  // Each of these sites has one iperf3 transfer, to or from an outsider of its own.
  std::vector<std::size_t> tcp_uplinks, tcp_downlinks;
  double tcp_round_trip_ms = 40;
  std::vector<std::tuple<std::size_t, std::size_t, double>> limited_paths;  // from, to, Mbit/s

  // The outsiders come after the scenario's sites.
  absl::Status add_outsiders(wan::Topology& topology) const;

  // Acts during the scored period, and returns what each transfer and path carried, second by second.
  absl::StatusOr<nlohmann::json> play(const scenario::Scenario& scenario, wan::Emulator& emulator,
                                      Clock clock, const std::stop_token& stop) const;
};

}  // namespace tallyrun::lab
