#include "lab/run/interference.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "base/read.h"
#include "base/try.h"
#include "lab/run/sleep.h"

namespace tallyrun::lab {
namespace {

// Reads a link once a second.
constexpr Duration kPatience = 2min;

struct Meter {
  std::string name;
  std::function<wan::LinkCounters()> read;
  std::vector<double> megabits;
  std::uint64_t bytes = 0;

  void sample() {
    const std::uint64_t before = std::exchange(bytes, read().bytes);
    megabits.push_back(Rate::of(bytes - before, 1s) / Rate::megabits(1));
  }

  bool has_counted() const { return std::reduce(megabits.begin(), megabits.end()) > 0; }

  nlohmann::json summary() const {
    const double mean = std::reduce(megabits.begin(), megabits.end()) / megabits.size();
    fmt::print(stderr, "{}: {:.1f} Mbit/s on average\n", name, mean);
    nlohmann::json summary{{"what", name}, {"mean_mbit", mean}, {"mbit_each_second", megabits}};
    if (read().dropped > 0) summary["dropped"] = read().dropped;
    return summary;
  }
};

struct Transfer {
  std::size_t site, outsider;
  bool upward;
};

std::vector<Transfer> transfers_of(const Interference& interference, std::size_t sites) {
  std::vector<Transfer> transfers;
  for (const std::size_t site : interference.tcp_uplinks)
    transfers.push_back({site, sites + transfers.size(), true});
  for (const std::size_t site : interference.tcp_downlinks)
    transfers.push_back({site, sites + transfers.size(), false});
  return transfers;
}

absl::Status spawn(const wan::Site& site, std::vector<std::string> arguments,
                   std::vector<wan::Process>& processes) {
  // Large enough that the link limits the transfer, and not the window.
  constexpr std::size_t kWindow = 256 << 20;
  TALLYRUN_TRY(site.allow_tcp_window(kWindow));
  absl::StatusOr<wan::Process> process = site.spawn({std::move(arguments)});
  TALLYRUN_TRY(process);
  processes.push_back(*std::move(process));
  return absl::OkStatus();
}

// An outsider has no other socket.
bool listens(const wan::Process& server) {
  const std::string sockets = read_file(fmt::format("/proc/{}/net/tcp", server.id())).value_or("");
  return std::ranges::count(sockets, '\n') > 1;  // the first line is a heading
}

std::vector<std::string> client_of(const Transfer& transfer) {
  std::vector<std::string> command{"iperf3", "--client", wan::address_of(transfer.outsider), "--time=86400",
                                   "--congestion=cubic"};
  if (!transfer.upward) command.emplace_back("--reverse");
  return command;
}

// On the outsider's own link, which carries nothing else.
Meter meter_of(const Transfer& transfer, const wan::Emulator& emulator) {
  return {fmt::format("TCP on the {} of site {}", transfer.upward ? "uplink" : "downlink", transfer.site),
          [&emulator, transfer] {
            return transfer.upward ? emulator.downlink_counters(transfer.outsider)
                                   : emulator.uplink_counters(transfer.outsider);
          }};
}

}  // namespace

absl::Status Interference::add_outsiders(wan::Topology& topology) const {
  const std::size_t sites = topology.sites.size();
  for (const auto& [from, to, megabits] : limited_paths) {
    if (std::max(from, to) >= sites) return absl::InvalidArgumentError("a limited path names no such site");
  }
  for (const Transfer& transfer : transfers_of(*this, sites)) {
    if (transfer.site >= sites) return absl::InvalidArgumentError("a TCP transfer names no such site");
    const Rate ample =
        std::max(topology.sites[transfer.site].uplink, topology.sites[transfer.site].downlink) * 4;
    topology.sites.push_back({ample, ample});
  }
  topology.one_way_delay = [sites, inside = topology.one_way_delay,
                            outside = from_seconds(tcp_round_trip_ms / 2e3)](std::size_t from,
                                                                             std::size_t to) {
    return std::max(from, to) < sites ? inside(from, to) : outside;
  };
  return absl::OkStatus();
}

absl::StatusOr<nlohmann::json> Interference::play(const scenario::Scenario& scenario, wan::Emulator& emulator,
                                                  Clock clock, const std::stop_token& stop) const {
  const std::vector<Transfer> transfers = transfers_of(*this, scenario.sites.size());
  std::vector<wan::Process> processes;
  std::vector<Meter> meters;
  for (const Transfer& transfer : transfers) {
    TALLYRUN_TRY(spawn(emulator.site(transfer.outsider), {"iperf3", "--server", "--version4"}, processes));
    while (!listens(processes.back()) && !processes.back().exit_code()) {
      if (!sleep_until(Instant::clock::now() + 10ms, stop)) return absl::CancelledError();
    }
  }

  if (!sleep_until(clock.zero + scenario.warmup, stop)) return absl::CancelledError();
  for (const Transfer& transfer : transfers) {
    TALLYRUN_TRY(spawn(emulator.site(transfer.site), client_of(transfer), processes));
    meters.push_back(meter_of(transfer, emulator));
  }
  for (const auto& [from, to, megabits] : limited_paths) {
    emulator.limit_path(from, to, Rate::megabits(megabits));
    meters.push_back({fmt::format("The path from {} to {}, limited to {:g} Mbit/s", from, to, megabits),
                      std::bind_front(&wan::Emulator::path_counters, &emulator, from, to)});
  }

  // On a slow machine, a short load may be over before a transfer has begun.
  const auto end = [&] {
    return scenario.load_end() + (std::ranges::all_of(meters, &Meter::has_counted) ? 0s : kPatience);
  };
  for (Duration time = scenario.warmup + 1s; time <= end(); time += 1s) {
    if (!sleep_until(clock.zero + time, stop)) return absl::CancelledError();
    for (Meter& meter : meters) meter.sample();
  }
  for (const auto& [from, to, megabits] : limited_paths) emulator.limit_path(from, to, kUnlimited);
  for (wan::Process& process : processes) {
    if (process.exit_code()) return absl::InternalError("iperf3 ended before its time");
  }
  nlohmann::json summaries = nlohmann::json::array();
  for (const Meter& meter : meters) summaries.push_back(meter.summary());
  return summaries;
}

}  // namespace tallyrun::lab
