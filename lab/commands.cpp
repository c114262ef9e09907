#include "lab/commands.h"

#include <fmt/format.h>

#include <fstream>

#include "lab/history/file.h"
#include "lab/history/merge.h"
#include "lab/html/html.h"
#include "lab/judge/judge.h"
#include "lab/load/connection.h"
#include "lab/member/trial.h"
#include "lab/nats/nats.h"
#include "lab/remote/drive.h"
#include "lab/remote/host.h"
#include "lab/remote/time_service.h"
#include "lab/run/run.h"
#include "lab/run/tallyrun_system.h"
#include "scenario/parse.h"

namespace tallyrun::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCoalescedHelp = "The most datagrams that reach a node in one read";
constexpr const char* kSavesAfterwardsHelp = "Further batches that each node must save in the drain";
const CLI::Range kCoalescedRange{std::size_t{1}, scenario::kCoalescedMax};

struct Arguments {
  fs::path scenario, history, json, html, faults, program;
  Setup setup;
  RunOptions run;
  DriveOptions drive;
  member::Options member;
  member::Options member_on_disk{
      .on_disk = true, .catching_up_mb_s = 250, .warmup_s = 30, .measure_s = 300, .retention_s = 20};
  std::vector<std::string> histories, hosts;
  double nats_link_use = kNatsLinkUse;
  std::optional<ledger::FeatureLevel> feature_level;
  std::optional<fs::path> upgrade;
  int port = 7400;
  bool emulated = false, open_apis = false;
  std::string name;
  std::string listen = "0.0.0.0:7399";
};

using Result = absl::StatusOr<ExitCode>;

Result passed_if(const absl::Status& status) { return status.ok() ? Result{kPassed} : status; }

std::string text_of(const fs::path& file) {
  std::ifstream stream{file};
  return {std::istreambuf_iterator<char>{stream}, {}};
}

absl::Status write_text(const fs::path& file, const std::string& text) {
  if (file.empty() || std::ofstream{file} << text << std::flush) return absl::OkStatus();
  return absl::InternalError("cannot write " + file.string());
}

Result present(const History& history, const Arguments& arguments) {
  absl::Status status =
      arguments.history.empty() ? absl::OkStatus() : write_history(arguments.history, history);
  const auto report = judge(history);
  if (!report.ok()) return report.status();
  fmt::print("{}", verdict(*report));
  status.Update(write_text(arguments.json, to_json(*report)));
  if (!arguments.html.empty()) status.Update(write_text(arguments.html, to_html(*report)));
  return report->violations.count() > 0 ? kViolated : passed_if(status);
}

fs::path node_program(const Arguments& arguments) {
  return arguments.program.empty() ? fs::read_symlink("/proc/self/exe").replace_filename("tallyrun")
                                   : arguments.program;
}

std::unique_ptr<System> system_for(const Arguments& arguments) {
  if (arguments.setup.system == "nats") return make_nats(arguments.nats_link_use);
  return std::make_unique<TallyrunSystem>(
      TallyrunSystem::Options{node_program(arguments), arguments.setup.system != "direct",
                              arguments.feature_level, arguments.setup.ordered, arguments.upgrade});
}

template <member::Options Arguments::*Chosen>
Result do_member(const Arguments& arguments) {
  const auto report = member::run_trial(node_program(arguments), arguments.*Chosen);
  if (!report.ok()) return report.status();
  fmt::print("{}", member::verdict(*report));
  const absl::Status written = write_text(arguments.json, report->dump(1) + "\n");
  return report->at("violations") > 0 ? kViolated : passed_if(written);
}

Result do_run(const Arguments& arguments) {
  if (const Setup& setup = arguments.setup; setup.system == "nats" && (setup.tentative || setup.certificates))
    return absl::InvalidArgumentError("NATS has no commits and no certificates");
  const auto history = run(arguments.setup, *system_for(arguments), arguments.run);
  return history.ok() ? present(*history, arguments) : history.status();
}

Result do_check(const Arguments& arguments) {
  std::vector<History> parts;
  for (const std::string& file : arguments.histories) {
    auto part = read_history(file);
    if (!part.ok()) return part.status();
    parts.push_back(*std::move(part));
  }
  const auto history = merge(std::move(parts), text_of(arguments.faults));
  return history.ok() ? present(*history, arguments) : history.status();
}

Result do_layout(const Arguments& arguments) {
  const auto write = arguments.emulated ? lay_out_emulated : lay_out;
  return passed_if(write(arguments.setup, arguments.hosts, arguments.port, arguments.drive.network));
}

Result do_host(const Arguments& arguments) {
  return passed_if(
      host_sites(arguments.setup, {node_program(arguments), arguments.drive.network, arguments.hosts,
                                   arguments.name, arguments.port, arguments.open_apis}));
}

Result do_drive(const Arguments& arguments) {
  const auto history = drive(arguments.setup, arguments.drive);
  return passed_if(history.ok() ? write_history(arguments.history, *history) : history.status());
}

Result do_clock(const Arguments& arguments) {
  const auto address = resolve(arguments.listen);
  return passed_if(address.ok() ? tell_time(*address) : address.status());
}

absl::Status load_scenario(Arguments& arguments) {
  if (arguments.scenario.empty()) return absl::OkStatus();
  arguments.setup.scenario_text = text_of(arguments.scenario);
  return scenario::parse(arguments.setup.scenario_text, arguments.scenario.native()).status();
}

void add_scenario_options(CLI::App& command, Arguments& arguments) {
  Setup& setup = arguments.setup;
  command.add_option("scenario", arguments.scenario, "See scenarios/FORMAT.md")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("--seed", setup.seed, "In place of the scenario's");
  command.add_option("--scale", setup.scale, "Multiplies all rates and batch sizes")
      ->check(CLI::PositiveNumber);
  command.add_option("--load-factor", setup.load_factor, "Multiplies the offered load")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--warmup", setup.warmup_s, "Seconds, in place of the scenario's")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--measure", setup.measure_s, "Seconds, in place of the scenario's")
      ->check(CLI::PositiveNumber);
}

void add_client_options(CLI::App& command, Setup& setup) {
  command.add_flag("--tentative", setup.tentative,
                   "Adds at each site a subscriber that reads before the commit");
  command.add_flag("--certificates", setup.certificates,
                   "Asks for the certificates of a sample of the batches");
}

void add_report_options(CLI::App& command, Arguments& arguments) {
  command.add_option("--json", arguments.json, "Writes the report");
  command.add_option("--html", arguments.html, "Writes the report as a page with plots");
  command.add_option("--history", arguments.history, "Saves the history, for `check`");
}

void add_interference_options(CLI::App& command, Interference& interference) {
  command
      .add_option("--tcp-uplink", interference.tcp_uplinks, "Sites whose uplink an iperf3 transfer shares")
      ->delimiter(',');
  command.add_option("--tcp-downlink", interference.tcp_downlinks, "Sites whose downlink one shares")
      ->delimiter(',');
  command.add_option("--tcp-rtt-ms", interference.tcp_round_trip_ms, "The round trip of those transfers")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--limit-path", interference.limited_paths, "FROM,TO,MBIT: congests that path in the core")
      ->delimiter(',');
}

void add_run_options(CLI::App& command, Arguments& arguments) {
  RunOptions& options = arguments.run;
  add_scenario_options(command, arguments);
  add_report_options(command, arguments);
  add_client_options(command, arguments.setup);
  add_interference_options(command, options.interference);
  command.add_option("--coalesced", arguments.setup.coalesced_max, kCoalescedHelp)->check(kCoalescedRange);
  const auto confine = [&options](const std::tuple<int, double, double>& given) {
    const auto [cores, at_s, for_s] = given;
    options.confinement = {std::max(cores, 1), from_seconds(at_s), from_seconds(for_s)};
  };
  command
      .add_option_function<std::tuple<int, double, double>>(
          "--confine", confine, "CORES,AT_S,FOR_S: leaves all nodes only so many cores for a while")
      ->delimiter(',');
  command
      .add_option_function<double>(
          "--stalls", [&options](double ms) { options.stalls.length = from_seconds(ms / 1000); },
          "Stops each node for so many milliseconds in every 100, at random")
      ->check(CLI::Range(0, 99));
  command
      .add_option("--nats-link-use", arguments.nats_link_use,
                  "The part of its links that NATS is paced to; 0: unpaced")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--system", arguments.setup.system, "What to test")
      ->check(CLI::IsMember({"tallyrun", "direct", "nats"}));
  command.add_option("--program", arguments.program, "The node's program; default: beside this one");
  command
      .add_option("--feature-level", arguments.feature_level,
                  "That of --program, if it is an earlier release")
      ->check(CLI::Range(ledger::kFeatureLevel));
  command.add_option("--upgrade-to", arguments.upgrade, "The program of a node that has been restarted")
      ->check(CLI::ExistingFile);
  command.add_flag("--ordered", arguments.setup.ordered,
                   "Turns the one order on, and has the subscribers read that");
  command.add_option("--directory", options.directory, "A real disk for the origin logs")
      ->check(CLI::ExistingDirectory);
  command.add_flag("--on-disk", options.on_disk, "The replicas go there too, and soon leave the page cache");
  command.add_option("--keep", options.keep, "A folder in which to leave the nodes' logs");
  command.add_option("--trace", options.traced, "Sites whose whole status is reported each second")
      ->delimiter(',');
  command.add_option("--patience", options.patience_s,
                     "Seconds of silence that end the drain, or mean a hang");
  command.add_option("--drain", options.drain_s_max, "Seconds after which the drain ends in any case");
  command.add_option("--saves-between", options.saves_between,
                     "Batches that each node must save between two events; the second waits");
  command.add_option("--saves-afterwards", options.saves_afterwards, kSavesAfterwardsHelp);
  // Shows that the lab catches a node that does not sync; there is no figure. Off, since every run then
  // fails. For testing the lab itself: journal/lab-durability.md.
  command.add_flag("--ignore-syncs", options.ignore_syncs, "Plants a bug: the nodes' syncs do nothing");
}

void add_member_options(CLI::App& command, Arguments& arguments, member::Options& options) {
  const auto add = [&](const char* name, auto& value, const char* purpose) {
    return command.add_option(name, value, purpose)->capture_default_str();
  };
  add("--members", options.members, "With the real one")->check(CLI::Range(4, 96));
  add("--link", options.link_mbit, "Mbit/s of every uplink and downlink")->check(CLI::Range(1.0, 400'000.0));
  add("--in", options.in_mb_s, "MB/s of the others' streams together")->check(CLI::PositiveNumber);
  add("--own", options.own_mb_s, "MB/s of the node's own stream")->check(CLI::NonNegativeNumber);
  add("--out", options.out_mbit, "Mbit/s to which relaying fills the node's uplink, with headers")
      ->check(CLI::PositiveNumber);
  add("--catching-up", options.catching_up_mb_s, "MB/s of old batches that one peer fetches besides")
      ->check(CLI::NonNegativeNumber);
  add("--batch-least", options.batch_bytes.least, "Bytes")->check(CLI::PositiveNumber);
  add("--batch-most", options.batch_bytes.most, "Bytes")->check(CLI::Range(1, 4 << 20));
  add("--block-batches", options.block_batches, "Batches in each of the others' blocks")
      ->check(CLI::Range(1, 16'384));
  add("--coalesced", options.coalesced_max, kCoalescedHelp)->check(kCoalescedRange);
  add("--subscriptions", options.subscriptions, "Between which the ledger divides the streams")
      ->check(CLI::Range(1, 16));
  command.add_flag("--tentative", options.tentative, "Read without waiting for the votes");
  command.add_flag("--library", options.library, "Read through the C++ library, not the lab's own client");
  add("--warmup", options.warmup_s, "Seconds")->check(CLI::NonNegativeNumber);
  add("--measure", options.measure_s, "Seconds")->check(CLI::PositiveNumber);
  command.add_flag("--until-sampled", options.until_sampled,
                   "Measures on until the node has read, saved, relayed, served and trimmed");
  add("--retention", options.retention_s, "Seconds")->check(CLI::PositiveNumber);
  add("--seed", options.seed, "Of the load");
  add("--directory", options.directory, "A real disk")->check(CLI::ExistingDirectory);
  add("--log", options.log, "A file for the node's log");
  command.add_option("--program", arguments.program, "The node's program; default: beside this one");
  command.add_option("--json", arguments.json, "Writes the report");
}

void add_host_options(CLI::App& command, Arguments& arguments) {
  add_scenario_options(command, arguments);
  command.add_option("--network", arguments.drive.network, "What `layout --emulated` wrote")->required();
  command.add_option("--hosts", arguments.hosts, "As `layout` was given them")->required()->delimiter(',');
  command.add_option("--name", arguments.name, "This host, among them")->required();
  command.add_option("--port", arguments.port, "UDP, between the hosts")->check(CLI::Range(1, 65535));
  command.add_option("--program", arguments.program, "The node's program; default: beside this one");
  // Lets the clients outlive this host; there is no figure. Off, since whoever reaches the host can then use
  // its nodes. For a host that is to lose power: journal/separate-machines.md.
  command.add_flag("--open-apis", arguments.open_apis, "Lets anybody use the nodes at this host's address");
}

void add_drive_options(CLI::App& command, Arguments& arguments) {
  DriveOptions& options = arguments.drive;
  add_scenario_options(command, arguments);
  add_client_options(command, arguments.setup);
  command.add_option("--network", options.network, "What `layout` wrote")->required();
  command.add_option("--sites", options.sites, "Whose clients run here")->required()->delimiter(',');
  command.add_option("--start", options.start, "Unix time at which the load begins; the same everywhere")
      ->required();
  command.add_option("--history", arguments.history, "Where to write this part of the history")->required();
  command.add_option("--apis", options.apis, "HOST:PORT for each site, if not its own loopback")
      ->delimiter(',');
  auto* clock =
      command.add_option("--clock", options.clock, "HOST:PORT of `clock`; default: this machine's own");
  command.add_option("--clock-error", options.clock_error_ms, "Its error in ms, if you know it")
      ->excludes(clock);
  command.add_option("--patience", options.patience_s, "Seconds of silence that end the drain");
  command.add_option("--saves-afterwards", options.saves_afterwards, kSavesAfterwardsHelp);
}

}  // namespace

void add_commands(CLI::App& program, ExitCode& code) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* purpose,
                       Result (*action)(const Arguments&)) -> CLI::App& {
    return *program.add_subcommand(name, purpose)->callback([arguments, action, &code] {
      const absl::Status loaded = load_scenario(*arguments);
      const Result result = loaded.ok() ? action(*arguments) : loaded;
      if (!result.ok()) fmt::print(stderr, "tallyrun-lab: {}\n", std::string{result.status().message()});
      code = result.value_or(kCouldNotRun);
    });
  };
  add_run_options(add("run", "Plays a scenario on this machine", do_run), *arguments);

  add_member_options(add("member", "What one real member needs at full rate, among stand-ins",
                         do_member<&Arguments::member>),
                     *arguments, arguments->member);
  add_member_options(add("member-on-disk", "The same for five minutes on a disk, with a member catching up",
                         do_member<&Arguments::member_on_disk>),
                     *arguments, arguments->member_on_disk);

  CLI::App& check = add("check", "Judges a saved history, or the parts of one", do_check);
  check.add_option("histories", arguments->histories)->required();
  check.add_option("--faults", arguments->faults, "[[events]] that were injected from outside")
      ->check(CLI::ExistingFile);
  add_report_options(check, *arguments);

  CLI::App& layout = add("layout", "Several machines: writes keys and configurations", do_layout);
  add_scenario_options(layout, *arguments);
  layout.add_option("--network", arguments->drive.network, "The folder to write")->required();
  layout.add_option("--hosts", arguments->hosts, "Sites are dealt out to them in turn")
      ->required()
      ->delimiter(',');
  layout.add_option("--port", arguments->port, "The first; each site of a host takes two")
      ->check(CLI::Range(1, 65534));
  layout.add_flag("--emulated", arguments->emulated, "For `host`; prints each host's sites");

  add_host_options(add("host", "Several machines: runs some nodes on emulated links", do_host), *arguments);
  add_drive_options(add("drive", "Several machines: runs the clients of some sites", do_drive), *arguments);
  add("clock", "Several machines: tells the time until Ctrl-C", do_clock)
      .add_option("--listen", arguments->listen, "UDP");
}

}  // namespace tallyrun::lab
