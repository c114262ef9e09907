#include "sim/flow/commands.h"

#include <fmt/format.h>

#include <charconv>

#include "scenario/parse.h"
#include "sim/flow/crew.h"
#include "sim/flow/draw.h"
#include "sim/flow/play.h"
#include "sim/flow/summary.h"
#include "sim/flow/table.h"
#include "sim/flow/trace.h"

namespace tallyrun::sim::flow {
namespace {

struct Request {
  std::vector<std::string> files;
  std::string seeds;
  std::optional<std::uint64_t> seed;
  double scale = 1;
  double load = 1;
  double cores = Options{}.cores;
  std::pair<double, double> halved_s;
  double crowded_ms = 0, stalls_ms = 0, period_ms = 100;
  std::set<std::size_t> late;
  std::size_t threads = std::max(1U, std::thread::hardware_concurrency() / 2);
  bool direct = false, tentative = false, json = false, trace = false, sites = false, print = false;
  bool wide = false, policed = false, ordered = false;
  std::vector<std::size_t> traced_sites;
};

scenario::Scenario adjust(scenario::Scenario scenario, const Request& request) {
  scenario.network.policed = request.policed;
  scenario.seed = request.seed.value_or(scenario.seed);
  for (scenario::Site& site : scenario.sites) site.offered = site.offered * request.load;
  for (scenario::Event& event : scenario.events) event.offered = event.offered * request.load;
  return scale(std::move(scenario), request.scale);
}

Options options_of(const Request& request, std::size_t threads) {
  if (request.stalls_ms >= request.period_ms)
    throw CLI::ValidationError{"--stalls", "must be shorter than --period"};
  return {.threads = threads,
          .relaying = !request.direct,
          .cores = request.cores,
          .halved_from = from_seconds(request.halved_s.first),
          .halved_until = from_seconds(request.halved_s.second),
          .crowded = from_seconds(request.crowded_ms / 1000),
          .stalls = {from_seconds(request.stalls_ms / 1000), from_seconds(request.period_ms / 1000)},
          .late = request.late,
          .reads_committed = !request.tentative,
          .is_ordered = request.ordered};
}

int play_one(const scenario::Scenario& scenario, const Request& request) {
  const Record record = play(scenario, options_of(request, request.threads));
  Figures figures = score(record);
  const auto show = [&](const std::string& key, const std::vector<Figures>& rows) {
    if (request.json) {
      figures[key] = rows;
    } else {
      fmt::print("{}\n{}\n", key, as_table(rows));
    }
  };
  if (request.trace) show("trace", trace_network(record));
  for (const std::size_t site : request.traced_sites) {
    if (site < record.sites.size()) show(fmt::format("site_{}", site), trace_site(record, site));
  }
  if (request.sites) show("by_site", compare_sites(record));
  fmt::print("{}", request.json ? figures.dump(2) + "\n" : as_list(figures));
  return figures["violations"] == 0 ? 0 : 1;
}

int play_many(const std::vector<scenario::Scenario>& scenarios, const Request& request) {
  const std::size_t at_once = std::min(request.threads, scenarios.size());
  const Options options = options_of(request, request.threads / at_once);
  std::vector<Figures> scores(scenarios.size());
  Crew{at_once, scenarios.size(),
       [&](std::size_t index, std::size_t) {
         const Record record = play(scenarios[index], options);
         scores[index] = score(record);
       }}
      .run_round();

  fmt::print("{}", request.json ? Figures(scores).dump(2) + "\n" : summarise(scenarios, scores));
  return std::ranges::all_of(scores, [](const Figures& it) { return it["violations"] == 0; }) ? 0 : 1;
}

int play_all(const std::vector<absl::StatusOr<scenario::Scenario>>& parsed, const Request& request) {
  std::vector<scenario::Scenario> scenarios;
  for (const absl::StatusOr<scenario::Scenario>& scenario : parsed) {
    if (!scenario.ok()) throw CLI::ValidationError{std::string{scenario.status().message()}};
    scenarios.push_back(adjust(*scenario, request));
  }
  return scenarios.size() == 1 ? play_one(scenarios.front(), request) : play_many(scenarios, request);
}

int play_files(const Request& request) {
  std::vector<absl::StatusOr<scenario::Scenario>> parsed;
  for (const std::string& file : request.files) parsed.push_back(scenario::read(file));
  return play_all(parsed, request);
}

std::uint64_t parse_seed(std::string_view text) {
  std::uint64_t seed = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seed);
  if (error != std::errc{} || end != text.end())
    throw CLI::ValidationError{"--seeds", "must be N or FIRST..LAST"};
  return seed;
}

int play_drawn(const Request& request) {
  const std::size_t dots = request.seeds.find("..");
  const std::uint64_t first = parse_seed(request.seeds.substr(0, dots));
  const std::uint64_t last = dots == std::string::npos ? first : parse_seed(request.seeds.substr(dots + 2));
  if (last < first) throw CLI::ValidationError{"--seeds", "must not run backwards"};
  std::vector<absl::StatusOr<scenario::Scenario>> parsed;
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    if (request.print) fmt::print("{}", draw_scenario(seed, request.wide));
    parsed.push_back(scenario::parse(draw_scenario(seed, request.wide)));
  }
  return request.print ? 0 : play_all(parsed, request);
}

void add_common_options(CLI::App& command, Request& request) {
  command.add_option("--scale", request.scale, "Multiply all rates and batch sizes")
      ->check(CLI::PositiveNumber);
  command.add_option("--load", request.load, "Multiply the offered load")->check(CLI::PositiveNumber);
  command.add_option("--cores", request.cores, "Let all nodes share a machine of so many cores")
      ->check(CLI::PositiveNumber);
  command.add_option("--halved", request.halved_s, "From and until which second it has half of them");
  command
      .add_option("--crowded", request.crowded_ms, "The mean wait for a core, in ms, due to other programs")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--stalls", request.stalls_ms,
                  "Stop each node for so many milliseconds in every period, at random")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--period", request.period_ms, "Of the stalls, in ms; default 100")
      ->check(CLI::PositiveNumber);
  command.add_option("--late", request.late, "Stop only the nodes of these sites")->delimiter(',');
  command.add_option("--threads", request.threads, "Changes the speed, never the result")
      ->check(CLI::PositiveNumber);
  // Gains only a baseline. Off, since in the lab's `five-continents` the worst origin then had 0.16 of its
  // share, and not 0.92 (docs/benchmarks.md). For judging what relays bring: journal/shallow-trees.md.
  command.add_flag("--direct", request.direct, "Turn relaying off");
  // Gains links that show no queue. Off, since scenarios and the lab have buffers. For judging a change to
  // the link estimate: journal/remembering-a-limit.md.
  command.add_flag("--policed", request.policed, "Make each link a token bucket as deep as its buffer");
  command.add_flag("--tentative", request.tentative, "Score subscribers that do not wait for commits");
  command.add_flag("--ordered", request.ordered, "Turn the one order on, and score its readers");
  command.add_flag("--json", request.json, "Print JSON");
  command.add_flag("--trace", request.trace, "For a single run: a line for each second");
  command.add_flag("--sites", request.sites, "For a single run: a line for each site");
  command.add_option("--site", request.traced_sites,
                     "For a single run: a line for each second of these sites");
}

}  // namespace

void add_commands(CLI::App& app, int& exit_code) {
  const auto request = std::make_shared<Request>();

  CLI::App& files =
      *app.add_subcommand("scenario", "Scores the multicast on scenario files, packet by packet");
  files.add_option("files", request->files, "One for all figures, or several for a table")->required();
  files.add_option("--seed", request->seed, "In place of the file's");
  add_common_options(files, *request);
  files.callback([request, &exit_code] { exit_code = play_files(*request); });

  CLI::App& drawn = *app.add_subcommand("random", "Scores the multicast on networks drawn at random");
  drawn.add_option("--seeds", request->seeds, "N for all figures, or FIRST..LAST for a table")->required();
  drawn.add_flag("--print", request->print, "Print the scenario file instead of playing it");
  // Gains large networks and outages. Off, since those take minutes, and a seed then draws another network.
  // For judging a change to the control system: journal/queues-as-prices.md.
  drawn.add_flag("--wide", request->wide, "Draw up to 300 sites, and outages");
  add_common_options(drawn, *request);
  drawn.callback([request, &exit_code] { exit_code = play_drawn(*request); });
}

}  // namespace tallyrun::sim::flow
