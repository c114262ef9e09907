#include "sim/flow/play.h"

#include <algorithm>

#include "sim/flow/crew.h"
#include "sim/flow/host.h"

namespace tallyrun::sim::flow {
namespace {

// A shorter delay is stretched to this, or a run would take too many windows.
constexpr Duration kWindowMin = 250us;
// A downlink changes its rate between windows.
constexpr Duration kWindowMax = 10ms;
// On average.
constexpr Duration kBetweenEntriesMin = 20ms;

std::vector<Duration> sample_times_of(const scenario::Scenario& scenario) {
  std::vector<Duration> times{0s};
  for (Duration time = scenario.warmup % 1s; time < scenario.load_end(); time += 1s) {
    if (time > 0s) times.push_back(time);
  }
  times.push_back(scenario.load_end());
  return times;
}

bool drained(const World& world, const std::deque<Host>& hosts) {
  std::size_t saved = 0;
  if (world.is_ordered) {
    for (const Host& host : hosts) saved += host.batches_saved();
    return std::ranges::all_of(
        hosts, [&](const Host& host) { return host.finished_saving() && host.batches_ordered() == saved; });
  }
  std::size_t accepted = 0;
  for (const Stream& stream : world.streams) saved += stream.blocks().size();
  for (const Host& host : hosts) accepted += host.blocks_accepted();
  return accepted == saved * (hosts.size() - 1) &&
         std::ranges::all_of(hosts, [&](const Host& host) { return host.blocks_committed() == saved; }) &&
         std::ranges::all_of(hosts, &Host::finished_saving);
}

}  // namespace

Record play(const scenario::Scenario& scenario, const Options& options) {
  const std::size_t sites = scenario.sites.size();
  const std::size_t workers = std::clamp<std::size_t>(options.threads, 1, sites);
  World world{scenario,
              options.relaying,
              scenario.turning_points(),
              sample_times_of(scenario),
              Core{sites, workers, std::clamp(scenario.round_trip_min() / 2, kWindowMin, kWindowMax)},
              Machine{options.crowded, options.stalls, options.late, scenario.seed},
              options.reads_committed,
              options.is_ordered};
  const std::size_t entries_max =
      options.is_ordered ? (scenario.load_end() + options.drain_max) / kBetweenEntriesMin : 0;
  for (std::size_t site = 0; site < sites; ++site) world.streams.emplace_back(scenario, site, entries_max);
  Random seeds{~scenario.seed};
  std::deque<Host> hosts;
  for (std::size_t site = 0; site < sites; ++site) hosts.emplace_back(world, site, seeds.next());

  Crew crew{workers, sites, [&](std::size_t site, std::size_t worker) { hosts[site].run_window(worker); }};
  for (;; world.core.next_window()) {
    crew.run_round();
    Duration cpu_time{};
    for (Host& host : hosts) cpu_time += host.take_cpu_time();
    const Duration now = world.core.window_end();
    const bool halved = options.halved_from < now && now <= options.halved_until;
    world.machine.end_window(world.core.window(), cpu_time, halved ? options.cores / 2 : options.cores);
    const Duration draining_for = now - scenario.load_end();
    if (draining_for > options.drain_max || (draining_for > 0s && drained(world, hosts))) break;
  }

  Record record{scenario, world.sample_times, {}, options.reads_committed, options.is_ordered};
  for (const Host& host : hosts) record.sites.push_back(host.record());
  return record;
}

}  // namespace tallyrun::sim::flow
