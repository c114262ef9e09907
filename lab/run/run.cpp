#include "lab/run/run.h"

#include <fmt/format.h>

#include <future>

#include "absl/cleanup/cleanup.h"
#include "base/try.h"
#include "lab/run/director.h"
#include "lab/run/disk_follower.h"
#include "lab/run/disk_usage.h"
#include "lab/run/observers.h"
#include "lab/run/overhead.h"
#include "lab/run/progress.h"
#include "lab/run/sleep.h"
#include "lab/run/stalls.h"
#include "lab/run/testbed.h"
#include "lab/run/yardstick.h"
#include "lab/wan/privileges.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {
namespace {

constexpr Duration kStartTimeMax = 3min;
// Without a warm-up, the load starts at most a second after the last process.
constexpr Duration kColdStartTime = 950ms;

template <typename Result>
bool is_ready(const std::future<Result>& future) {
  return future.wait_for(0s) == std::future_status::ready;
}

// The load of a run that waits for saves may have to go on for as long as its drain could.
scenario::Scenario with_overtime(scenario::Scenario scenario, const RunOptions& options) {
  if (options.saves_between > 0) scenario.measure += from_seconds(options.drain_s_max);
  return scenario;
}

class Run {
 public:
  Run(const scenario::Scenario& scenario, System& system, const Workspace& workspace, Testbed& testbed,
      const RunOptions& options, History& history)
      : scenario_{scenario},
        load_{with_overtime(scenario, options)},
        workspace_{workspace},
        on_disk_{options.on_disk},
        emulator_{*testbed.emulator},
        hosts_{testbed.hosts},
        patience_{from_seconds(options.patience_s)},
        drain_max_{from_seconds(options.drain_s_max)},
        interference_{options.interference},
        confinement_{options.confinement},
        stalls_{options.stalls},
        saves_between_{options.saves_between},
        saves_afterwards_{options.saves_afterwards},
        history_{history},
        observers_{scenario, system, testbed.endpoints, options.traced},
        clients_{load_, system, testbed.endpoints, history},
        excused_until_(hosts_.size(), Instant::clock::now()) {}

  // Nodes that take too long get their load anyway, and are judged by what they do with it.
  absl::Status start_nodes() {
    const Instant begun = Instant::clock::now();
    for (Host& host : hosts_) TALLYRUN_TRY(host.start());
    if (scenario_.warmup == 0s) {
      clock_.zero = Instant::clock::now() + kColdStartTime;
      return absl::OkStatus();
    }
    while (observers_.count_ready() < hosts_.size()) {
      for (Host& host : hosts_) {
        host.usage();  // which is when a host notices a death
        if (const auto death = host.death()) return absl::InternalError("a node " + *death);
      }
      if (Instant::clock::now() > begun + kStartTimeMax) break;
      TALLYRUN_TRY(sleep_until(Instant::clock::now() + 250ms));
    }
    fmt::print(stderr, "{} nodes are ready after {:.1f} s\n", observers_.count_ready(),
               to_seconds(Instant::clock::now() - begun));
    return absl::OkStatus();
  }

  absl::Status play() {
    lateness_before_ = emulator_.lateness();
    disks_.emplace(hosts_, clients_);
    // The clients need a moment to connect.
    if (scenario_.warmup > 0s) clock_.zero = Instant::clock::now() + 1500ms + 2ms * hosts_.size();
    clients_.start(clock_);

    std::stop_source stop;
    auto events = std::async(std::launch::async, [&] { return direct(stop.get_token()); });
    auto interfering = std::async(std::launch::async, [&] {
      return interference_.play(scenario_, emulator_, clock_, stop.get_token());
    });
    const auto confining = std::async(std::launch::async, [&] {
      if (confinement_)
        cores_had_ = confinement_->play(hosts_, clock_.zero + scenario_.warmup, stop.get_token());
    });
    const auto stalling = std::async(std::launch::async, [&] {
      play_stalls(stalls_, scenario_.seed, hosts_, clock_.zero, stop.get_token());
    });
    const absl::Cleanup stopper = [&] { stop.request_stop(); };

    wan::ask_to_be_punctual(wan::Urgency::kClients);
    Progress progress{scenario_, hosts_.size()};
    // Off the whole seconds, at which events tend to fall.
    for (Instant tick = clock_.zero + 500ms;; tick += 1s) {
      TALLYRUN_TRY(watch_second(tick, progress));
      if (events.valid() && is_ready(events)) {
        auto occurrences = events.get();
        TALLYRUN_TRY(occurrences);
        history_.events = *std::move(occurrences);
      }
      if (!events.valid() && is_ready(confining) && over(progress)) break;
    }
    const absl::StatusOr<nlohmann::json> notes = interfering.get();
    interference_notes_ = notes.value_or(nullptr);
    return notes.status();
  }

  void conclude() {
    clients_.stop();
    for (std::size_t site = 0; site < hosts_.size(); ++site) {
      examine(site);
      hosts_[site].kill();
    }
    for (const std::size_t site : overdue_)
      history_.sites[site].failures.push_back({clock_.now(), "did not save between two events"});
    disks_->conclude(clock_, history_);
    const wan::Lateness lateness = emulator_.lateness();
    history_.emulator = {lateness.packets - lateness_before_.packets,
                         lateness.over_10ms - lateness_before_.over_10ms};
    overhead_.account(history_.yardstick);
    history_.notes =
        nlohmann::json{
            {"nodes_claim", observers_.claims()}, {"lab", own_notes()}, {"interference", interference_notes_}}
            .dump();
  }

 private:
  absl::StatusOr<std::vector<Occurrence>> direct(const std::stop_token& stop) {
    const Director::Interlude interlude = [&] { await_saves(stop); };
    auto occurrences =
        Director{scenario_, emulator_, hosts_}.play(clock_, saves_between_ > 0 ? interlude : nullptr, stop);
    if (saves_between_ > 0) clients_.end_load();
    clients_.owe(saves_afterwards_, std::max(clock_.now(), moment_of(scenario_.load_end())));
    return occurrences;
  }

  void await_saves(const std::stop_token& stop) {
    if (!overdue_.empty()) return;
    clients_.owe(saves_between_, clock_.now());
    do {
      overdue_ = clients_.sites_that_owe();
    } while (!overdue_.empty() && !is_out_of_time() && sleep_until(Instant::clock::now() + 10ms, stop));
  }

  bool is_out_of_time() const { return clock_.now() > scenario_.load_end() + drain_max_; }

  // Looks at the nodes at `tick`, and at their costs half a second later: on the whole second, where the
  // scored period is most likely to begin and end.
  absl::Status watch_second(Instant tick, Progress& progress) {
    TALLYRUN_TRY(sleep_until(tick));
    TALLYRUN_TRY(workspace_.check_room());
    observers_.poll(clock_, history_);
    for (std::size_t site = 0; site < hosts_.size(); ++site) examine(site);
    progress.note(clock_.now(), clients_.totals());
    if (on_disk_) evict_older_than(workspace_.disk(), 2s);

    TALLYRUN_TRY(sleep_until(tick + 500ms));
    const double nodes_seconds = record_usage();
    overhead_.note(scenario_, nodes_seconds, clock_.now());
    return absl::OkStatus();
  }

  void examine(std::size_t site) {
    const auto fail = [&](std::string what) {
      history_.sites[site].failures.push_back({clock_.now(), std::move(what)});
    };
    if (const auto death = hosts_[site].death()) {
      fmt::print(stderr, "site {} {}\n", site, *death);
      fail(*death);
    }
    const Instant now = Instant::clock::now();
    if (!hosts_[site].undisturbed()) excused_until_[site] = now;
    if (observers_.silent_for(site, excused_until_[site]) > patience_) {
      fail(fmt::format("hung: it did not answer for {:.0f} s", to_seconds(patience_)));
      excused_until_[site] = now;
    }
  }

  // Returns all nodes' CPU time.
  double record_usage() {
    double cpu_seconds = 0;
    for (std::size_t site = 0; site < hosts_.size(); ++site) {
      Usage usage = hosts_[site].usage();
      usage.at = clock_.now();
      usage.uplink_bytes = emulator_.uplink_counters(site).bytes;
      usage.downlink_bytes = emulator_.downlink_counters(site).bytes;
      history_.sites[site].usage.push_back(usage);
      cpu_seconds += usage.cpu_seconds;
    }
    return cpu_seconds;
  }

  // A drained network is watched a little longer, for whatever should not come at all.
  bool over(const Progress& progress) const {
    const Duration wait = clients_.drained() ? 1s + 2 * scenario_.round_trip_max() : patience_;
    return progress.quiet_for() > wait || is_out_of_time();
  }

  nlohmann::json own_notes() const {
    nlohmann::json notes = overhead_.to_json();
    notes["client_thread_busy_max"] = clients_.busy_share_max();
    if (confinement_) notes["cores_of_nodes"] = cores_had_;
    notes["emulator_late_ms_max"] = to_seconds(emulator_.lateness().worst) * 1e3;
    for (std::size_t site = 0; site < hosts_.size(); ++site) {
      notes["uplink_drops"].push_back(emulator_.uplink_counters(site).dropped);
      notes["downlink_drops"].push_back(emulator_.downlink_counters(site).dropped);
    }
    return notes;
  }

  const scenario::Scenario& scenario_;
  const scenario::Scenario load_;
  const Workspace& workspace_;
  const bool on_disk_;
  wan::Emulator& emulator_;
  std::deque<Host>& hosts_;
  const Duration patience_, drain_max_;
  const Interference& interference_;
  const std::optional<Confinement> confinement_;
  const scenario::Stalls stalls_;
  const std::size_t saves_between_, saves_afterwards_;
  std::vector<std::size_t> overdue_;  // sites that an event has waited for in vain
  Confinement::Cores cores_had_;
  nlohmann::json interference_notes_;
  History& history_;
  Observers observers_;
  Clients clients_;
  Clock clock_;
  std::vector<Instant> excused_until_;  // from answering
  wan::Lateness lateness_before_;
  Overhead overhead_;
  std::optional<DiskFollower> disks_;
};

}  // namespace

absl::StatusOr<History> run(Setup setup, System& system, const RunOptions& options) {
  const auto scenario = scenario_of(setup);
  TALLYRUN_TRY(scenario);
  TALLYRUN_TRY(wan::gain_network_privileges());
  Yardstick yardstick;
  measure_machine(yardstick);
  catch_interrupts();
  wan::divide_cores(scenario->sites.size());
  Workspace::Needs needs = Workspace::needs_of(*scenario);
  needs.may_use_memory = !options.on_disk;
  const auto workspace = Workspace::create(needs, options.directory);
  TALLYRUN_TRY(workspace);

  const std::filesystem::path logs = options.keep.empty() ? (*workspace)->disk() / "logs" : options.keep;
  std::error_code error;
  std::filesystem::create_directories(logs, error);
  Testbed testbed;
  TALLYRUN_TRY(build_testbed(*scenario, system, **workspace,
                             {logs, options.ignore_syncs, options.interference}, testbed));
  setup.storage = system.storage();
  fmt::print(stderr, "{}: {} sites; {}\n", scenario->name, scenario->sites.size(), setup.storage);

  History history{.setup = std::move(setup), .roster = system.roster(), .yardstick = yardstick};
  history.sites.resize(scenario->sites.size());
  Run run{*scenario, system, **workspace, testbed, options, history};
  // Memory is warmed as late as possible, but a cold start leaves no time for it once the nodes run.
  if (scenario->warmup == 0s) (*workspace)->warm_memory();
  TALLYRUN_TRY(run.start_nodes());
  if (scenario->warmup > 0s) (*workspace)->warm_memory();
  TALLYRUN_TRY(run.play());
  run.conclude();
  return history;
}

}  // namespace tallyrun::lab
