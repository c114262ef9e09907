#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "api/diagnosis.h"
#include "api/page.h"
#include "api/wording.h"
#include "base/try.h"
#include "cli/put.h"
#include "cli/target.h"

namespace tallyrun::cli {
namespace {

struct Options {
  Target target;
  double wait_seconds = 0;
  bool watch = false, json = false;
};

// What the headings, the answers and the legend take of a screen.
constexpr std::size_t kOtherRows = 15;

std::string tinted(std::string text, api::Concern concern) {
  if (isatty(STDOUT_FILENO) == 0 || std::getenv("NO_COLOR") != nullptr) return text;
  constexpr std::array kColours{32, 33, 31};
  return fmt::format("\033[{}m{}\033[0m", kColours[static_cast<std::size_t>(concern)], text);
}

std::string use_text(double used, double capacity) {
  return capacity > 0 ? fmt::format("{} {:>3.0f}%", api::link_text(capacity), 100 * used / capacity) : "-";
}

// The members in the worst condition come first, so that a screen too short for all shows them.
std::string members_text(const v1::NodeStatus& status, std::size_t rows_max) {
  std::multimap<api::Condition, const v1::MemberStatus*, std::greater<>> members;
  std::size_t width = 6;
  for (const v1::MemberStatus& member : status.members()) {
    members.emplace(api::condition_of(member, status), &member);
    width = std::max(width, member.name().size());
  }
  constexpr auto kRow = "{:<{}}  {} {:>7} {:>16} {:>16} {:>10} {:>10} {:>6} {:>9} {:>9}  {}\n";
  std::string text = fmt::format(kRow, "MEMBER", width, "CONDITION  ", "RTT", "UPLINK USED", "DOWNLINK USED",
                                 "OFFERS", "FAIR RATE", "RELAYS", "BATCHES", "COMMITTED", "VERSION");
  std::size_t rows = 0;
  for (const auto& [condition, member] : members) {
    if (rows++ == rows_max) return text + fmt::format("and {} more\n", members.size() - rows_max);
    text += fmt::format(kRow, member->name(), width,
                        tinted(fmt::format("{:<11}", api::name_of(condition)), api::concern_of(condition)),
                        member->round_trip_seconds() > 0 ? api::time_text(member->round_trip_seconds()) : "-",
                        use_text(member->uplink_used_rate(), member->uplink_rate()),
                        use_text(member->downlink_used_rate(), member->downlink_rate()),
                        api::rate_text(member->demand_rate()), api::rate_text(member->fair_rate()),
                        member->relay_share() > 0 ? fmt::format("{:.0f}%", 100 * member->relay_share()) : "-",
                        std::max<std::uint64_t>(member->next_sequence(), 1) - 1,
                        std::max<std::uint64_t>(member->next_committed(), 1) - 1,
                        member->version().empty() ? "-" : member->version());
  }
  return text;
}

std::string former_members_text(const v1::NodeStatus& status) {
  std::string text;
  for (const v1::MemberStatus& former : status.former_members()) {
    if (former.has_end_sequence() && former.first_sequence() >= former.end_sequence()) continue;
    text += fmt::format("{} has left: {} batches are here, {}\n", former.name(),
                        std::max<std::uint64_t>(former.next_sequence(), 1) - 1,
                        former.has_end_sequence() ? fmt::format("of {} in all", former.end_sequence() - 1)
                                                  : "and its stream is not closed yet");
  }
  return text;
}

// Of members that are alive. The others' silence has been told already.
std::string paths_text(const v1::NodeStatus& status) {
  constexpr std::size_t kLinesMax = 3;
  std::string text;
  std::size_t count = 0;
  for (const v1::MemberStatus& member : status.members()) {
    if (!member.live() || member.path_unanswered_seconds() == 0 || ++count > kLinesMax) continue;
    text += fmt::format(
        "{} is running, but has answered at none of its addresses for {}; run `tallyrun doctor`\n",
        member.name(), api::time_text(member.path_unanswered_seconds()));
  }
  return count > kLinesMax ? text + fmt::format("and so have {} more\n", count - kLinesMax) : text;
}

// Only while this node's release has a higher level than the roster.
std::string feature_level_text(const v1::NodeStatus& status) {
  const auto self = std::ranges::find(status.members(), status.member(), &v1::MemberStatus::id);
  if (self == status.members().end() || self->feature_level() <= status.roster_feature_level()) return "";
  std::vector<std::string> awaited;
  for (const v1::MemberStatus& member : status.members()) {
    if (member.feature_level() < self->feature_level()) awaited.push_back(member.name());
    if (member.standby_feature_level() > 0 && member.standby_feature_level() < self->feature_level())
      awaited.push_back("the standby of " + member.name());
  }
  return fmt::format("The feature level is {}. Level {} awaits {}.\n", status.roster_feature_level(),
                     self->feature_level(), awaited.empty() ? "only the governors" : api::list_text(awaited));
}

std::string status_text(const v1::NodeStatus& before, const v1::NodeStatus& status, std::size_t rows_max) {
  const auto [goodput, backlog] = api::throughput_between(before, status);
  const api::Concern concern = api::is_healthy(status) ? api::Concern::kNone
                               : status.ready()        ? api::Concern::kWarning
                                                       : api::Concern::kAlarm;
  std::string text =
      fmt::format("{}: {}, up {}, roster {}\ngoodput {} of an optimum of {}{}\n\n", status.member_name(),
                  tinted(status.state(), concern), api::time_text(status.uptime_seconds()),
                  status.roster_version(), api::rate_text(goodput), api::rate_text(status.optimum_rate()),
                  backlog > 0 ? fmt::format(", and {} of backlog", api::rate_text(backlog)) : "");
  for (const api::Answer& answer : api::diagnose(status)) {
    text += fmt::format("{:<26} {}\n", answer.question, tinted(answer.text, answer.concern));
  }
  return text + paths_text(status) + former_members_text(status) + feature_level_text(status) + "\n" +
         members_text(status, rows_max);
}

// Goes on while the node is away, since that is when one watches.
[[noreturn]] void watch(const Options& options, const client::Node& node) {
  std::optional<v1::NodeStatus> before;
  for (;; std::this_thread::sleep_for(1s)) {
    winsize screen{};
    const bool terminal =
        !options.json && ioctl(STDOUT_FILENO, TIOCGWINSZ, &screen) == 0 && screen.ws_row > 0;
    const std::size_t rows =
        terminal ? std::max<std::size_t>(screen.ws_row, kOtherRows + 3) - kOtherRows : SIZE_MAX;
    const absl::StatusOr<v1::NodeStatus> status = node.status();
    if (terminal) put("\033[H\033[J");
    if (status.ok()) {
      put("{}\n",
          options.json ? api::to_json(*status) : status_text(before.value_or(*status), *status, rows));
      before = *status;
    } else {
      std::fflush(stdout);
      put(stderr, "{}\n", std::string{options.target.explain(status.status()).message()});
    }
    std::fflush(stdout);
  }
}

absl::Status wait_until_ready(const Options& options, const client::Node& node) {
  const Instant deadline = Instant::clock::now() + from_seconds(options.wait_seconds);
  for (;; std::this_thread::sleep_for(100ms)) {
    const absl::StatusOr<v1::NodeStatus> status = node.status(/*brief=*/true);
    if (status.ok() && api::is_healthy(*status)) return absl::OkStatus();
    if (Instant::clock::now() < deadline) continue;
    if (!status.ok()) return options.target.explain(status.status());
    return absl::UnavailableError(fmt::format("not ready ({}): {}", status->state(), status->detail()));
  }
}

absl::Status run_status(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect(3s);
  TALLYRUN_TRY(node);
  if (options.wait_seconds > 0) {
    TALLYRUN_TRY(wait_until_ready(options, *node));
  }
  if (options.watch) watch(options, *node);

  const absl::StatusOr<v1::NodeStatus> before = node->status();
  if (!before.ok()) return options.target.explain(before.status());
  if (options.json) {
    put("{}\n", api::to_json(*before));
    return absl::OkStatus();
  }
  std::this_thread::sleep_for(500ms);  // goodput takes two looks
  const absl::StatusOr<v1::NodeStatus> after = node->status();
  if (after.ok()) put("{}", status_text(*before, *after, SIZE_MAX));
  return options.target.explain(after.status());
}

}  // namespace

void add_status(Commands& commands) {
  auto [command, options] =
      commands.add("status", "Show who is current, who is slow, and what limits a node", run_status);
  command
      .add_option("--wait", options.wait_seconds,
                  "First wait until it saves and has caught up; fail after so many seconds")
      ->check(CLI::Range(0.0, 86400.0));
  command.add_flag("--watch", options.watch, "Again every second");
  command.add_flag("--json", options.json, "All that the node knows, as one JSON object");
  options.target.add_flags_for_one_node(command);
  options.target.add_flag_for_other_nodes(command);
}

}  // namespace tallyrun::cli
