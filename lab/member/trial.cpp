#include "lab/member/trial.h"

#include <fmt/format.h>

#include "base/try.h"
#include "lab/client/conversations.h"
#include "lab/judge/judge.h"
#include "lab/load/loop.h"
#include "lab/member/delays.h"
#include "lab/member/disk.h"
#include "lab/member/peers.h"
#include "lab/member/readers.h"
#include "lab/run/disk_usage.h"
#include "lab/run/overhead.h"
#include "lab/run/progress.h"
#include "lab/run/workspace.h"
#include "lab/run/yardstick.h"
#include "lab/wan/privileges.h"
#include "lab/wan/process.h"

namespace tallyrun::lab::member {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr Duration kPatience = 2min;      // with a start, and with a drain in which nothing moves
constexpr Duration kOvertimeMax = 10min;  // of `until_sampled`
constexpr Duration kDiskTrial = 30s;
constexpr std::size_t kBlockBytesMax = 1 << 20, kBatchOverheadMax = 80;
constexpr double kOfSlowDisk = 0.8;
constexpr Duration kTrimLag = 15s;     // at most, beyond the retention
constexpr double kEfficiency = 0.958;  // of full datagrams

// The streams differ as the members' do: by up to 150 to 20.
scenario::Scenario load_of(const Options& options, Rate total) {
  scenario::Scenario scenario{
      .seed = options.seed,
      .warmup = from_seconds(options.warmup_s),
      .measure = from_seconds(options.measure_s) + (options.until_sampled ? kOvertimeMax : 0s),
      .retention = from_seconds(options.retention_s),
      .sites = std::vector<scenario::Site>(options.members)};
  Random random{options.seed};
  Rate drawn;
  for (scenario::Site& site : scenario.sites) {
    site.batch_bytes = {std::min(options.batch_bytes.least, options.batch_bytes.most),
                        options.batch_bytes.most};
    if (&site != &scenario.sites[index_of(kNode)])
      drawn += site.offered = Rate::megabytes(20 + 130 * random.fraction());
  }
  for (scenario::Site& site : scenario.sites) site.offered = site.offered * (total / drawn);
  scenario.sites[index_of(kNode)].offered = Rate::megabytes(options.own_mb_s);
  return scenario;
}

absl::StatusOr<node::Layout> lay_out(const scenario::Scenario& scenario, Rate link,
                                     const Workspace& workspace) {
  absl::StatusOr<std::vector<node::MemberPlan>> plans = node::plan_on_loopback(scenario.sites.size());
  TALLYRUN_TRY(plans);
  node::Config& config = plans->at(index_of(kNode)).config;
  config.uplink = config.downlink = link;
  config.mtu = kMtu;
  config.origin_log = workspace.disk() / "origin";
  config.replicas = workspace.memory() / "replicas";
  return node::lay_out_network(workspace.disk() / "network", *plans, scenario.retention);
}

class Trial {
 public:
  // The `load` may last longer than it is measured.
  Trial(const scenario::Scenario& load, const Workspace& workspace, Peers& peers, wan::Process& node,
        const Options& options)
      : scenario_{load},
        measure_max_{load.measure},
        workspace_{workspace},
        peers_{peers},
        node_{node},
        on_disk_{options.on_disk},
        is_serving_{options.catching_up_mb_s > 0},
        readers_{load, options.subscriptions, options.tentative ? ReadMode::kTentative : ReadMode::kDefault,
                 options.library},
        producer_{load, index_of(kNode), history_} {
    scenario_.measure = from_seconds(options.measure_s);
  }

  absl::Status play(const sockaddr_in& api, const ledger::SigningKey& producer_key) {
    for (const Instant began = Instant::clock::now(); !peers_.are_ready();) {
      TALLYRUN_TRY(pass_until(Instant::clock::now() + 100ms));
      if (Instant::clock::now() > began + kPatience)
        return absl::DeadlineExceededError("the node did not start");
    }
    clock_.zero = Instant::clock::now() + 1s;
    Loop saving{clock_, 1ms};
    saving.add({open_tcp_socket(), api, submitting(index_of(kNode), QuickSigner{producer_key}, producer_)},
               [this](Moment now) { return producer_.advance(now); });
    readers_.start(api, clock_, {std::clamp<Duration>(scenario_.retention / 4, 250ms, 5s)});
    saving.start();
    peers_.begin_load(clock_.zero);

    TALLYRUN_TRY(watch_until(scenario_.warmup));
    first_ = read();
    TALLYRUN_TRY(watch_until(scenario_.load_end()));
    while (scenario_.measure < measure_max_ && !has_sampled_all()) {
      scenario_.measure = clock_.now() + 1s - scenario_.warmup;
      TALLYRUN_TRY(watch_until(scenario_.load_end()));
    }
    last_ = read();
    TALLYRUN_TRY(drain());
    readers_.stop(history_);
    peers_.stop();
    return absl::OkStatus();
  }

  void report(Json& json, Yardstick yardstick) {
    const double seconds = to_seconds(last_.at - first_.at);
    const auto megabytes = [&](std::uint64_t Reading::*total) {
      return static_cast<double>(last_.*total - first_.*total) / seconds / 1e6;
    };
    json["in_mb_s"] = megabytes(&Reading::delivered) - megabytes(&Reading::saved);
    json["in_batches_per_s"] = 1e6 * (megabytes(&Reading::batches_read) - megabytes(&Reading::batches_saved));
    json["intake_least_mb_s"] = intake_least_ / Rate::megabytes(1);
    json["saved_mb_s"] = megabytes(&Reading::saved);
    json["refused"] = producer_.progress().refused.load();
    json["out_mbit"] = 8 * megabytes(&Reading::wire_out);
    json["relayed_share"] = megabytes(&Reading::relayed) / megabytes(&Reading::first_hops) /
                            static_cast<double>(scenario_.sites.size() - 2);
    json["catching_up_mb_s"] = megabytes(&Reading::fetched);
    json["repaired_mb_s"] = megabytes(&Reading::repaired);
    json["node_cores"] = (last_.cpu_seconds - first_.cpu_seconds) / seconds;
    for (const auto& [name, used] : last_.by_thread)
      json["cores_by_thread"][name] = (used - first_.by_thread[name]) / seconds;
    json["peak_rss_mb"] = static_cast<double>(rss_peak_of(node_.id())) / 1e6;
    json["peak_stored_mb"] = static_cast<double>(stored_peak_) / 1e6;
    json["below_floors_mb"] = static_cast<double>(peers_.total(&Totals::below_floor_bytes)) / 1e6;
    json["own_blocks_below_floor"] = own_blocks_trimmed();
    json.update(judge_delays(scenario_, clock_, peers_, history_));
    for (const auto* complaints : {&std::as_const(history_).failures, &producer_.complaints()}) {
      json["violations"] = json["violations"].get<std::size_t>() + complaints->size();
      for (const Failure& failure : *complaints) json["complaints"].push_back(failure.what);
    }
    overhead_.account(yardstick);
    json.update(keys_of(yardstick));
  }

 private:
  using Totals = StandIn::Totals;

  struct Reading {
    Instant at;
    double cpu_seconds = 0;
    std::map<std::string, double> by_thread;
    std::uint64_t delivered = 0, wire_out = 0, first_hops = 0, relayed = 0, fetched = 0, repaired = 0;
    std::uint64_t saved = 0, batches_saved = 0, batches_read = 0, batches_made = 0;
  };

  Reading read() const {
    return {Instant::clock::now(),
            cpu_seconds_of(node_.id()),
            cpu_seconds_by_thread(node_.id()),
            readers_.bytes(),
            peers_.total(&Totals::wire_bytes_received),
            peers_.total(&Totals::first_hop_bytes),
            peers_.total(&Totals::relayed_bytes),
            peers_.total(&Totals::fetched_bytes),
            peers_.total(&Totals::repair_bytes_sent),
            producer_.progress().saved_bytes,
            producer_.progress().saved,
            readers_.batches(),
            peers_.batches_made()};
  }

  std::uint64_t own_blocks_trimmed() const { return peers_.stand_ins().front().totals().own_blocks_trimmed; }

  // Each figure has something to go by, of what was offered in the measured period.
  bool has_sampled_all() const {
    const Reading now = read();
    const auto gain = [&](std::uint64_t Reading::*total) { return now.*total - first_.*total; };
    const bool has_read = now.batches_read > first_.batches_made + now.batches_saved &&
                          gain(&Reading::delivered) > gain(&Reading::saved);
    const bool has_relayed = gain(&Reading::first_hops) > 0 && peers_.have_timed_relaying_since(first_.at);
    const bool has_trimmed = peers_.total(&Totals::below_floor_bytes) > 0 && own_blocks_trimmed() > 0;
    return has_read && has_relayed && has_trimmed && gain(&Reading::saved) > 0 &&
           (!is_serving_ || gain(&Reading::fetched) > 0);
  }

  bool is_drained() const {
    if (peers_.is_making() || !producer_.progress().finished) return false;
    const std::uint64_t saved = producer_.progress().saved;
    return readers_.batches() >= peers_.batches_made() + saved &&
           peers_.commons().replica.tip().next_sequence >= kFirstSequence + saved;
  }

  absl::Status drain() {
    peers_.end_load();
    producer_.end_load();
    std::uint64_t batches = 0;
    for (Instant moved = Instant::clock::now(); !is_drained() && Instant::clock::now() < moved + kPatience;) {
      TALLYRUN_TRY(pass_until(Instant::clock::now() + 100ms));
      const std::uint64_t before = std::exchange(batches, readers_.batches());
      if (batches != before) moved = Instant::clock::now();
    }
    // For whatever should not come at all.
    return pass_until(Instant::clock::now() + 3s);
  }

  absl::Status pass_until(Instant instant) {
    TALLYRUN_TRY(sleep_until(instant));
    if (const std::optional<int> code = node_.exit_code())
      return absl::InternalError(fmt::format("the node died with code {}; see --log", *code));
    return workspace_.check_room();
  }

  absl::Status watch_until(Duration end) {
    constexpr int kSecondsPerLine = 5;
    for (int second = 1; clock_.now() < moment_of(end); ++second) {
      const std::uint64_t stored = allocated_bytes({&workspace_.memory(), 1}, node_.id());
      const std::uint64_t delivered = readers_.bytes();
      stored_peak_ = std::max(stored_peak_, stored);
      if (scenario_.scores(clock_.now()))
        intake_least_ = std::min(intake_least_, peers_.commons().backpressure.intake());
      if (on_disk_) evict_older_than(workspace_.memory(), scenario_.retention / 2);
      const Instant began = Instant::clock::now();
      TALLYRUN_TRY(pass_until(std::min(began + 1s, clock_.zero + end)));
      if (second % kSecondsPerLine != 0) continue;
      fmt::print(
          stderr, "{:5.0f} s  read {:.0f} MB/s, with {:.0f} MB stored\n", to_seconds(clock_.now()),
          static_cast<double>(readers_.bytes() - delivered) / 1e6 / to_seconds(Instant::clock::now() - began),
          static_cast<double>(stored) / 1e6);
    }
    overhead_.note(scenario_, cpu_seconds_of(node_.id()), std::max<Duration>(clock_.now(), end));
    return absl::OkStatus();
  }

  scenario::Scenario scenario_;  // as it is measured
  const Duration measure_max_;
  const Workspace& workspace_;
  Peers& peers_;
  wan::Process& node_;
  const bool on_disk_, is_serving_;
  Clock clock_;
  SiteHistory history_;
  Readers readers_;
  Producer producer_;
  Overhead overhead_;
  Reading first_, last_;
  std::uint64_t stored_peak_ = 0;
  Rate intake_least_ = kUnlimited;
};

}  // namespace

absl::StatusOr<Json> run_trial(const fs::path& program, const Options& options) {
  if (options.block_batches > 1 &&
      options.block_batches * (options.batch_bytes.most + kBatchOverheadMax) > kBlockBytesMax)
    return absl::InvalidArgumentError(
        "a block of several batches holds 1 MiB at most; see --block-batches and --batch-most");
  TALLYRUN_TRY(wan::gain_network_privileges());
  Yardstick yardstick;
  measure_machine(yardstick);
  catch_interrupts();
  Json report{{"members", options.members},
              {"seed", options.seed},
              {"measure_s", options.measure_s},
              {"link_mbit", options.link_mbit},
              {"block_batches", options.block_batches},
              {"coalesced_max", options.coalesced_max}};
  Rate in = Rate::megabytes(options.in_mb_s);
  if (options.on_disk) {
    const absl::StatusOr<Writing> disk =
        measure_writing(options.directory, in.bytes_in(from_seconds(options.retention_s) + kTrimLag / 3),
                        std::min<Duration>(kDiskTrial, from_seconds(options.measure_s / 10)));
    TALLYRUN_TRY(disk);
    report["disk_mb_s"] = disk->rate / Rate::megabytes(1);
    report["disk_pause_max_ms"] = ratio(disk->pause_max, 1ms);
    in = std::min(in, disk->rate * kOfSlowDisk);
  }
  report["offered_mb_s"] = in / Rate::megabytes(1);

  const scenario::Scenario scenario = load_of(options, in);
  const Duration kept = std::min(scenario.retention + kTrimLag, scenario.load_end());
  const auto workspace =
      Workspace::create({.replica_bytes = in.bytes_in(kept),
                         .origin_log_bytes = Rate::megabytes(options.own_mb_s).bytes_in(kept),
                         .may_use_memory = !options.on_disk,
                         .growth = kUnlimited},
                        options.directory);
  TALLYRUN_TRY(workspace);
  report["storage"] =
      is_memory_backed((*workspace)->memory()) ? "in memory-backed files" : "on the real disk";
  const Rate link = Rate::megabits(options.link_mbit);
  const absl::StatusOr<node::Layout> layout = lay_out(scenario, link, **workspace);
  TALLYRUN_TRY(layout);
  const node::LaidOutMember& real = layout->members[index_of(kNode)];
  const absl::StatusOr<sockaddr_in> api = resolve(real.config.api_listen);
  TALLYRUN_TRY(api);
  const absl::StatusOr<ledger::SigningKey> producer_key = ledger::read_key_file(real.producer_key);
  TALLYRUN_TRY(producer_key);

  const Rate first_hops =
      Rate::megabits(options.out_mbit) * kEfficiency / static_cast<double>(options.members - 2);
  const auto peers = Peers::start(scenario, *layout,
                                  {link, first_hops, Rate::megabytes(options.catching_up_mb_s),
                                   options.block_batches, options.coalesced_max});
  TALLYRUN_TRY(peers);
  absl::StatusOr<wan::Process> node = wan::Process::spawn(
      {.arguments = {program, "node", "--config", real.config_file}, .output = options.log});
  TALLYRUN_TRY(node);
  (*workspace)->warm_memory();
  Trial trial{scenario, **workspace, **peers, *node, options};
  TALLYRUN_TRY(trial.play(*api, *producer_key));
  trial.report(report, yardstick);
  return report;
}

std::string verdict(const Json& report) {
  std::string text = fmt::format("one real member of {}, among stand-ins; replicas {}\n",
                                 report["members"].get<int>(), report["storage"].get<std::string>());
  const auto line = [&]<typename... Keys>(std::string_view form, Keys... keys) {
    text += fmt::format(fmt::runtime(form), report.value(keys, double{NAN})...);
  };
  if (report.contains("disk_mb_s"))
    line("  the disk  writes {:.0f} MB/s by itself, and its longest pause was {:.0f} ms\n", "disk_mb_s",
         "disk_pause_max_ms");
  line("  in        {:.0f} of {:.0f} MB/s read by the subscriber; {:.1f} MB/s had to be sent again\n",
       "in_mb_s", "offered_mb_s", "repaired_mb_s");
  line("            {:.0f} batches a second; the node allowed the origins {:.0f} MB/s at least\n",
       "in_batches_per_s", "intake_least_mb_s");
  line("  its own   {:.1f} MB/s saved, and {:.0f} batches refused; saving takes p50 {:.1f}, p99 {:.1f} ms\n",
       "saved_mb_s", "refused", "save_p50_ms", "save_p99_ms");
  line(
      "  out       {:.0f} Mbit/s: {:.3f} of the copies to relay, and {:.0f} MB/s to a member that catches "
      "up\n",
      "out_mbit", "relayed_share", "catching_up_mb_s");
  line("  delivery  adds p50 {:.1f}, p99 {:.1f}, max {:.0f} ms; the longest pause was {:.0f} ms\n",
       "delivery_p50_ms", "delivery_p99_ms", "delivery_max_ms", "pause_max_ms");
  line("  relaying  adds p50 {:.1f}, p99 {:.1f}, max {:.0f} ms\n", "relay_p50_ms", "relay_p99_ms",
       "relay_max_ms");
  line("  costs     {:.2f} cores, {:.0f} MB of memory, {:.0f} MB stored at most\n", "node_cores",
       "peak_rss_mb", "peak_stored_mb");
  line("  cores     {:.1f} for the lab, {:.1f} others, {:.1f} stolen, {:.1f} idle\n", "lab_cores",
       "others_cores", "stolen_cores", "idle_cores");
  line("  machine   checks {:.0f} signatures and copies {:.1f} GB a second\n", "signature_checks_per_s",
       "memory_copy_gb_s");
  return text + (report["violations"] == 0 ? "No violations.\n"
                                           : fmt::format("{} VIOLATIONS: {}, and complaints {}\n",
                                                         report["violations"].get<std::size_t>(),
                                                         report["violations_by_kind"].dump(),
                                                         report.value("complaints", Json::array()).dump()));
}

}  // namespace tallyrun::lab::member
