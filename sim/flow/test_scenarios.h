#pragma once

#include "scenario/parse.h"

namespace tallyrun::sim::flow {

// Seven like sites of one region, each of which offers this much.
inline scenario::Scenario seven_alike(Rate offered, Duration measure) {
  scenario::Scenario network = scenario::parse(R"(
      name = "crowded"
      seed = 1
      warmup_s = 10
      measure_s = 1
      network = { regions = ["a"], rtt_ms = [[60]] }
      load = { batch_bytes = [3000, 3000] }
      sites = [{ count = 7, region = "a", uplink_mbit = 40, downlink_mbit = 80, offered_mb_s = 1 }])")
                                   .value();
  network.measure = measure;
  for (scenario::Site& site : network.sites) site.offered = offered;
  return network;
}

}  // namespace tallyrun::sim::flow
