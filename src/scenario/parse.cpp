#include "scenario/parse.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/read.h"
#include "base/toml_cost.h"
#include "base/try.h"
#include "scenario/fields.h"

namespace tallyrun::scenario {
namespace {

constexpr Bounds kAny{};
constexpr Bounds kPositive{.least = 1e-6};
constexpr Bounds kTime{.most = 1e7};
constexpr Bounds kSpan{.least = 1e-6, .most = 1e7};
constexpr Bounds kMtu{576, 65535, true};
constexpr Bounds kPercent{.most = 100};
// An event can name every site with a word.
constexpr std::size_t kSitesOfEventsMax = 4 << 20;

Duration seconds(double count) { return Duration{std::llround(count * 1e9)}; }
Duration milliseconds(double count) { return seconds(count / 1e3); }

Network parse_network(Fields fields) {
  Network network{
      .mtu = static_cast<std::size_t>(fields.number("mtu", kMtu, 1500)),
      .buffer = milliseconds(fields.number("buffer_ms", kTime, 50)),
      .loss = fields.number("loss_percent", kPercent, 0) / 100,
      .loss_burst = fields.number("loss_burst", {.least = 1}, 1),
      .jitter = milliseconds(fields.number("jitter_ms", kTime, 0)),
      .jitter_in_order = fields.flag("jitter_in_order"),
      .coalesced_max =
          static_cast<std::size_t>(fields.number("coalesced_max", {1, kCoalescedMax, true}, kCoalescedMax)),
      .regions = fields.texts("regions"),
  };
  bool square = true;
  for (const std::vector<double>& row : fields.matrix("rtt_ms", kTime)) {
    square = square && row.size() == network.regions.size();
    std::ranges::transform(row, std::back_inserter(network.round_trips.emplace_back()), milliseconds);
  }
  if (!square || network.round_trips.size() != network.regions.size()) {
    fields.complain("rtt_ms", "must have one row and one column for each region");
  }
  fields.finish();
  return network;
}

SizeRange parse_batch_bytes(Fields& fields) {
  const std::vector<double> pair = fields.numbers("batch_bytes", {.least = 1, .whole = true});
  if (pair.size() != 2 || pair[0] > pair[1]) {
    fields.complain("batch_bytes", "must be [smallest, largest]");
    return {1, 1};
  }
  return {static_cast<std::size_t>(pair[0]), static_cast<std::size_t>(pair[1])};
}

std::optional<SizeRange> parse_load(Fields fields, Scenario& scenario) {
  const auto batch_bytes = fields.has("batch_bytes") ? parse_batch_bytes(fields) : std::optional<SizeRange>{};
  scenario.deadline = seconds(fields.number("deadline_s", kSpan, 2));
  scenario.burst_on = seconds(fields.number("burst_on_s", kTime, 0));
  scenario.burst_off = seconds(fields.number("burst_off_s", kTime, 0));
  if (scenario.burst_off > 0s && scenario.burst_on == 0s) fields.complain("burst_off_s", "needs burst_on_s");
  fields.finish();
  return batch_bytes;
}

void parse_group(Fields fields, std::optional<SizeRange> batch_bytes, Scenario& scenario) {
  const std::vector<std::string>& regions = scenario.network.regions;
  const auto region = std::ranges::find(regions, fields.text("region"));
  if (region == regions.end()) fields.complain("region", "is not one of the network's regions");
  const double uplink = fields.number("uplink_mbit", kPositive);
  const double downlink = fields.number("downlink_mbit", kPositive);
  const Site site{
      .region = static_cast<std::size_t>(region - regions.begin()),
      .uplink = Rate::megabits(uplink),
      .downlink = Rate::megabits(downlink),
      .offered = Rate::megabytes(fields.number("offered_mb_s", kAny)),
      .weight = fields.number("weight", kPositive, 1),
      .declared_uplink = Rate::megabits(fields.number("declared_uplink_mbit", kAny, uplink)),
      .declared_downlink = Rate::megabits(fields.number("declared_downlink_mbit", kAny, downlink)),
      .batch_bytes = batch_bytes && !fields.has("batch_bytes") ? *batch_bytes : parse_batch_bytes(fields),
      .mtu = static_cast<std::size_t>(fields.number("mtu", kMtu, static_cast<double>(scenario.network.mtu))),
  };
  const auto room = static_cast<double>(kSitesMax - scenario.sites.size());
  const auto count = static_cast<std::size_t>(fields.number("count", {0, room, true}, std::min(1.0, room)));
  scenario.sites.insert(scenario.sites.end(), count, site);
  fields.finish();
}

Action parse_action(Fields& fields) {
  const std::string name = fields.text("do");
  std::vector<std::string_view> names;
  for (int index = 0; index <= static_cast<int>(Action::kSlowDisk); ++index) {
    if (names.emplace_back(name_of(static_cast<Action>(index))) == name) return static_cast<Action>(index);
  }
  fields.complain("do", fmt::format("must be one of: {}", fmt::join(names, ", ")));
  return {};
}

std::vector<std::size_t> parse_sites(Fields& fields, std::string_view key, std::size_t site_count) {
  const std::vector<double> numbers = fields.numbers(key, {0, static_cast<double>(site_count) - 1, true});
  const std::set<double> distinct{numbers.begin(), numbers.end()};
  if (numbers.empty() || distinct.size() != numbers.size())
    fields.complain(key, "must name sites, each once");
  return {numbers.begin(), numbers.end()};
}

void parse_set_link(Fields& fields, Event& event) {
  if (const double rate = fields.number("uplink_mbit", kPositive, 0)) event.uplink = Rate::megabits(rate);
  if (const double rate = fields.number("downlink_mbit", kPositive, 0)) event.downlink = Rate::megabits(rate);
  if (!event.uplink && !event.downlink) fields.complain("do", "needs uplink_mbit or downlink_mbit");
}

void parse_set_path(Fields& fields, Event& event) {
  if (fields.has("extra_rtt_ms")) event.extra_round_trip = milliseconds(fields.number("extra_rtt_ms", kTime));
  if (fields.has("loss_percent")) event.loss = fields.number("loss_percent", kPercent) / 100;
  if (fields.has("jitter_ms")) event.jitter = milliseconds(fields.number("jitter_ms", kTime));
  if (fields.has("rate_mbit")) event.path_rate = Rate::megabits(fields.number("rate_mbit", kPositive));
  if (!event.extra_round_trip && !event.loss && !event.jitter && !event.path_rate)
    fields.complain("do", "needs extra_rtt_ms, loss_percent, jitter_ms or rate_mbit");
}

void parse_from(Fields& fields, std::size_t site_count, Event& event) {
  if (fields.has("from")) {
    event.from = parse_sites(fields, "from", site_count);
    return;
  }
  for (std::size_t site = 0; site < site_count; ++site) {
    if (std::ranges::find(event.sites, site) == event.sites.end()) event.from.push_back(site);
  }
}

void parse_failover(Fields& fields, const Scenario& scenario, Event& event) {
  if (std::ranges::any_of(event.sites, std::bind_front(&Scenario::fails_over, &scenario)))
    fields.complain("sites", "can fail over only once");
  if (!fields.has("return_s")) return;
  event.return_at = event.begin + seconds(fields.number("return_s", kTime));
  if (event.return_at <= event.end || event.return_at > scenario.load_end())
    fields.complain("return_s", "must be more than for_s, and within measure_s");
}

Event parse_event(Fields fields, const Scenario& scenario) {
  Event event{.action = parse_action(fields)};
  event.begin = scenario.warmup + seconds(fields.number("at_s", kTime));
  if (event.begin > scenario.load_end()) fields.complain("at_s", "must be within measure_s");
  event.end = std::min(scenario.load_end(), event.begin + seconds(fields.number("for_s", kTime, kTime.most)));
  event.sites = parse_sites(fields, "sites", scenario.sites.size());
  if (event.action == Action::kRollback) event.age = seconds(fields.number("age_s", kTime));
  if (event.action == Action::kFailover) parse_failover(fields, scenario, event);
  if (event.action == Action::kSetLink) parse_set_link(fields, event);
  if (event.action == Action::kSetLoad) event.offered = Rate::megabytes(fields.number("offered_mb_s", kAny));
  if (event.action == Action::kCut) event.one_way = fields.flag("one_way");
  if (event.action == Action::kSetPath) parse_set_path(fields, event);
  if (event.action == Action::kCut || event.action == Action::kSetPath)
    parse_from(fields, scenario.sites.size(), event);
  if (event.action == Action::kSlowDisk) event.sync_delay = milliseconds(fields.number("sync_ms", kTime));
  fields.finish();
  return event;
}

Scenario parse_scenario(const toml::table& root, absl::Status& verdict) {
  Fields fields{root, verdict};
  Scenario scenario{
      .name = fields.text("name"),
      .seed = static_cast<std::uint64_t>(fields.number("seed", {0, 0x1p53, true}, 1)),
      .warmup = seconds(fields.number("warmup_s", kTime)),
      .measure = seconds(fields.number("measure_s", kSpan)),
      .retention =
          std::chrono::round<std::chrono::milliseconds>(seconds(fields.number("retention_s", kTime, 10))),
      .network = parse_network({fields.table("network"), verdict}),
  };
  const std::optional<SizeRange> batch_bytes = parse_load({fields.table("load"), verdict}, scenario);
  for (const toml::table* group : fields.tables("sites"))
    parse_group({*group, verdict}, batch_bytes, scenario);
  if (scenario.sites.size() < 2) fields.complain("sites", "must describe at least two sites");
  for (const toml::table* event : fields.tables("events")) {
    if (scenario.events.size() * scenario.sites.size() > kSitesOfEventsMax) {
      fields.complain("events", "are too many for so many sites");
      break;
    }
    scenario.events.push_back(parse_event({*event, verdict}, scenario));
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::begin);
  fields.finish();
  return scenario;
}

}  // namespace

absl::StatusOr<Scenario> parse(std::string_view text, std::string_view file_name) {
  TALLYRUN_TRY(check_toml_cost(text, file_name));
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", file_name, error.source().begin.line, error.description()));
  }
  absl::Status verdict;
  Scenario scenario = parse_scenario(root, verdict);
  if (verdict.ok()) return scenario;
  return absl::InvalidArgumentError(fmt::format("{}:{}", file_name, std::string{verdict.message()}));
}

absl::StatusOr<Scenario> read(const std::filesystem::path& file) {
  const absl::StatusOr<std::string> text = read_file(file);
  if (!text.ok()) return absl::NotFoundError(fmt::format("{}: cannot be read", file.string()));
  return parse(*text, file.string());
}

}  // namespace tallyrun::scenario
