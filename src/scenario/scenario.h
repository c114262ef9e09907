// A network, the load offered to it and what goes wrong: scenarios/FORMAT.md as plain data.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/rate.h"
#include "plan/fair_rates.h"

namespace tallyrun::scenario {

// The most datagrams that Linux coalesces.
inline constexpr std::size_t kCoalescedMax = 64;

struct Network {
  std::size_t mtu = 1500;
  Duration buffer = 50ms;
  double loss = 0;        // a probability
  double loss_burst = 1;  // the mean number of packets in a run of losses
  Duration jitter{};
  bool jitter_in_order = false;
  std::size_t coalesced_max = kCoalescedMax;  // datagrams that reach a node in one read
  std::vector<std::string> regions;
  std::vector<std::vector<Duration>> round_trips;  // by region
  bool policed = false;  // the edges drop as if they had that buffer, but delay nothing; only simulated
};

struct SizeRange {
  std::size_t least = 0;
  std::size_t most = 0;
};

// One site, with its group expanded and every default filled in.
struct Site {
  std::size_t region = 0;
  Rate uplink, downlink;
  Rate offered;
  double weight = 1;
  Rate declared_uplink, declared_downlink;  // zero: told nothing
  SizeRange batch_bytes;
  std::size_t mtu = SIZE_MAX;  // of the paths to and from it, where that is less than the network's
};

// One direction of a pair of sites, through the core.
struct Path {
  Duration delay{};
  double loss = 0;
  Duration jitter{};
  Rate rate = kUnlimited;
  std::size_t mtu = 0;
  bool cut = false;
};

// However slow a path is, the queue before it holds this many packets.
inline constexpr std::size_t kPathQueuePacketsMin = 2;

enum class Action {
  kPause,
  kKill,
  kPowerLoss,
  kWipe,
  kRollback,
  kFailover,
  kSetLink,
  kSetLoad,
  kCut,
  kSetPath,
  kSlowDisk
};

// The word for it in a file.
std::string_view name_of(Action action);

struct Event {
  Action action{};
  // Both count from the start of the RUN, so they include the warm-up. `end` is at most load_end().
  Duration begin{}, end{};
  std::vector<std::size_t> sites;

  Duration age{};                        // rollback
  std::optional<Duration> return_at;     // failover: when the first node starts again
  std::optional<Rate> uplink, downlink;  // set_link
  Rate offered;                          // set_load
  std::vector<std::size_t> from;         // cut, set_path; filled in with all others if the file names none
  bool one_way = false;                  // cut
  std::optional<Duration> extra_round_trip;  // set_path
  std::optional<double> loss;                // set_path
  std::optional<Duration> jitter;            // set_path
  std::optional<Rate> path_rate;             // set_path
  Duration sync_delay{};                     // slow_disk

  // As opposed to a change of links, load or paths.
  bool is_fault() const {
    return action != Action::kSetLink && action != Action::kSetLoad && action != Action::kSetPath;
  }
  // It ends with a restart.
  bool kills() const {
    return action == Action::kKill || action == Action::kPowerLoss || action == Action::kWipe ||
           action == Action::kRollback || action == Action::kFailover;
  }
  bool active_at(Duration time) const { return begin <= time && time < end; }
};

// Every time that is passed in or out counts from the start of the run.
struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration warmup{}, measure{};
  Duration retention = 10s;
  Network network;
  Duration deadline = 2s;
  Duration burst_on{}, burst_off{};
  std::vector<Site> sites;
  std::vector<Event> events;  // ordered by `begin`

  Duration load_end() const { return warmup + measure; }
  bool scores(Duration time) const { return warmup <= time && time < load_end(); }

  Duration round_trip(std::size_t from, std::size_t to) const {
    return network.round_trips[sites[from].region][sites[to].region];
  }
  // Over pairs of different sites, and over the whole run.
  Duration round_trip_min() const;
  Duration round_trip_max() const;

  // The site with the links and load then in force. Of two active changes, the later one counts.
  Site site_at(std::size_t site, Duration time) const;
  // The same for all sites, as the planner's input.
  std::vector<plan::Site> plan_at(Duration time) const;
  // The paths from a site, by destination. Of two active changes of one key, the later one counts.
  std::vector<Path> paths_from(std::size_t site, Duration time) const;
  // How much later than usual the site's syncs then end.
  Duration sync_delay_at(std::size_t site, Duration time) const;
  // When any event begins or ends, in order and without repeats.
  std::vector<Duration> turning_points() const;
  bool fails_over(std::size_t site) const;
};

// Multiplies every rate and batch size, and leaves all times alone.
Scenario scale(Scenario scenario, double factor);

}  // namespace tallyrun::scenario
