// Everything that a run leaves behind to be scored. Times count from the start of the run.
#pragma once

#include <optional>
#include <vector>

#include "multicast/interface/status.h"
#include "scenario/load.h"
#include "sim/flow/stream.h"
#include "sim/flow/tally.h"

namespace tallyrun::sim::flow {

// What a running node says of itself.
struct Claims {
  multicast::MemberStatus self;
  Rate optimum, allowance;
  multicast::Limit limit{};
  Duration relay_queue{};
  std::size_t relays = 0;
  double plan_moved = 0;  // the part of its stream that changed relays since the sample before
};

struct Sample {
  Tally tally;
  Duration uplink_queue{}, downlink_queue{};
  std::size_t memory_peak = 0;  // since the sample before
  std::optional<Claims> claims;
};

struct SiteRecord {
  std::vector<scenario::Offer> offers;
  std::vector<Block> blocks;
  std::vector<std::vector<Duration>> accepted_at;   // here, by origin and block; short if some never came
  std::vector<std::vector<Duration>> committed_at;  // likewise
  std::vector<std::vector<Duration>> ordered_at;    // likewise, if the order is on
  std::vector<Sample> samples;                      // at Record::sample_times
  Tally at_end;
};

struct Record {
  scenario::Scenario scenario;
  // The start, the end of the load, and whole seconds before and after the end of the warm-up.
  std::vector<Duration> sample_times;
  std::vector<SiteRecord> sites;
  bool reads_committed = false, reads_order = false;

  // When that site's subscriber could read each of the origin's blocks.
  const std::vector<Duration>& read_at(std::size_t site, std::size_t origin) const {
    if (reads_order) return sites[site].ordered_at[origin];
    return (reads_committed ? sites[site].committed_at : sites[site].accepted_at)[origin];
  }
  // The first sample at or after `time`, or else the last.
  std::size_t sample_at(Duration time) const {
    return std::lower_bound(sample_times.begin(), sample_times.end() - 1, time) - sample_times.begin();
  }
  Tally tally(std::size_t site, std::size_t from_sample, std::size_t to_sample) const {
    return sites[site].samples[to_sample].tally - sites[site].samples[from_sample].tally;
  }
  Tally total(std::size_t from_sample, std::size_t to_sample) const {
    Tally sum;
    for (std::size_t site = 0; site < sites.size(); ++site) sum = sum + tally(site, from_sample, to_sample);
    return sum;
  }
};

}  // namespace tallyrun::sim::flow
