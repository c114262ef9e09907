#include "api/diagnosis.h"

#include <fmt/format.h>

#include <map>

#include "api/wording.h"

namespace tallyrun::api {
namespace {

// In a larger network it is no news that two members have no direct path.
constexpr int kAllPairsMax = 100;

// Some bytes are always on their way, and word of a member's sync takes a while to come back.
double bytes_excused(double rate, const v1::NodeStatus& status) {
  return (1 << 20) + rate * (2 + 2 * status.round_trip_max_seconds());
}

double demand_carried(const v1::NodeStatus& status) {
  for (const v1::MemberStatus& member : status.members()) {
    if (member.id() == status.member()) return std::min(member.demand_rate(), status.allowed_rate());
  }
  return 0;
}

void add(Answer& answer, Concern concern, const std::string& sentence) {
  answer.text += (answer.text.empty() ? "" : " ") + sentence;
  answer.concern = std::max(answer.concern, concern);
}

using Groups = std::map<Condition, std::vector<std::string>>;

void name_group(Answer& answer, const Groups& groups, Condition condition, std::string_view heading) {
  if (const auto group = groups.find(condition); group != groups.end()) {
    add(answer, concern_of(condition), fmt::format("{}: {}.", heading, list_text(group->second)));
  }
}

Answer who_is_current(const v1::NodeStatus& status, const Groups& groups) {
  Answer answer{"Is everyone current?"};
  if (status.replicas_unwritable())
    add(answer, Concern::kAlarm,
        "This node cannot store the others' streams: that disk is full, stalled or has failed.");
  if (status.roster_conflict())
    add(answer, Concern::kAlarm, "Two rosters in force CONFLICT; the governors must give up one side.");
  name_group(answer, groups, Condition::kForked, "Halted for signing two histories");
  name_group(answer, groups, Condition::kInvalid, "Stopped at a block that is not valid");
  if (status.state() == "standby") {
    add(answer, Concern::kWarning, "This node stands by, and cannot tell.");
    return answer;
  }
  name_group(answer, groups, Condition::kStalled, "Stalled at this node");
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& it : *members) {
      if (it.frozen())
        add(answer, Concern::kWarning,
            fmt::format("The stream of {} is frozen until the voters set its boundary.", it.name()));
      if (it.damaged_bytes() > 0)
        add(answer, Concern::kWarning,
            fmt::format("Part of our copy of the stream of {} cannot be read.", it.name()));
      if (it.incomplete())
        add(answer, Concern::kAlarm, fmt::format("Nobody supplies the end of the stream of {}.", it.name()));
    }
  }
  std::vector<std::string> ahead;
  for (const v1::MemberStatus& it : status.members()) {
    if (it.trimmed_ahead()) ahead.push_back(it.name());
  }
  if (!ahead.empty()) {
    add(answer, Concern::kWarning,
        fmt::format("The others trim what this node or its consumers lack, of {}.", list_text(ahead)));
  }
  std::vector<std::string> outdated;
  for (const v1::MemberStatus& it : status.members()) {
    if (it.live() && it.id() != status.member() && !it.version().empty() &&
        it.feature_level() < status.roster_feature_level())
      outdated.push_back(it.name());
    if (it.standby_feature_level() > 0 && it.standby_feature_level() < status.roster_feature_level())
      outdated.push_back("the standby of " + it.name());
  }
  if (!outdated.empty()) {
    add(answer, Concern::kAlarm,
        fmt::format("On a release that cannot follow the roster: {}.", list_text(outdated)));
  }
  name_group(answer, groups, Condition::kSilent, "Silent");
  name_group(answer, groups, Condition::kNotStoring, "Storing no more of our stream");
  name_group(answer, groups, Condition::kAbsent, "Absent, for being too slow to wait for");
  name_group(answer, groups, Condition::kCatchingUp, "Catching up");
  name_group(answer, groups, Condition::kBehind, "This node is behind on");
  if (status.order().lacks_cuts()) add(answer, Concern::kWarning, "This node lacks cuts of the order.");
  const bool all = answer.text.empty();
  answer.text = all ? fmt::format("Yes, all {} members.", status.members_size()) : "No. " + answer.text;
  std::vector<std::string> suspended;
  for (const v1::MemberStatus& member : status.members()) {
    if (member.suspended()) suspended.push_back(member.name());
  }
  if (!suspended.empty())
    add(answer, Concern::kWarning,
        fmt::format("Suspended, so nothing is kept for: {}.", list_text(suspended)));
  if (!suspended.empty() && !status.ready())
    add(answer, Concern::kWarning, "But trimming waits for commits, and for nodes that are starting.");
  return answer;
}

Answer what_limits(const v1::NodeStatus& status) {
  Answer answer{"What limits us now?"};
  if (!status.ready()) {
    add(answer, Concern::kAlarm,
        fmt::format("This node saves nothing ({}). {}", status.state(), status.detail()));
    return answer;
  }
  const std::map<v1::Limit, std::string> causes{
      {v1::LIMIT_UPLINKS, "The members' uplinks together"},
      {v1::LIMIT_OWN_UPLINK, "This node's uplink"},
      {v1::LIMIT_DOWNLINK, "The downlink, disk or CPU of " + member_name(status, status.limiting_member())},
      {v1::LIMIT_OPERATOR, "This node's stream_rate_max"}};
  const auto cause = causes.find(status.limit());
  if (cause == causes.end()) return {answer.question, "Nothing: all that is offered here is carried."};
  add(answer, Concern::kWarning,
      fmt::format("{}. This member may send {}.", cause->second, rate_text(status.allowed_rate())));
  return answer;
}

Answer who_is_slow(const v1::NodeStatus& status, const Groups& groups) {
  Answer answer{"Who is slow?"};
  if (status.limit() == v1::LIMIT_DOWNLINK) {
    add(answer, Concern::kWarning, member_name(status, status.limiting_member()) + " sets everyone's pace.");
  }
  std::vector<std::string> lacking, pinning;
  const double excused = bytes_excused(demand_carried(status), status);
  for (const v1::MemberStatus& member : status.members()) {
    if (static_cast<double>(member.own_bytes_unheld()) > excused) lacking.push_back(member.name());
  }
  if (!lacking.empty()) add(answer, Concern::kWarning, "Behind on our stream: " + list_text(lacking) + ".");
  name_group(answer, groups, Condition::kSuspect, "Seen to misbehave");
  name_group(answer, groups, Condition::kStrained, "Relaying poorly or asking too much");
  name_group(answer, groups, Condition::kCongested, "On a congested path");
  if (status.members_size() <= kAllPairsMax)
    name_group(answer, groups, Condition::kRelayed, "Reached only through others");

  for (const std::uint32_t member : status.pinned_by()) pinning.push_back(member_name(status, member));
  if (!pinning.empty()) {
    const std::string full =
        status.has_full_in_seconds() ? "; the disk is full in " + time_text(status.full_in_seconds()) : "";
    add(answer, Concern::kWarning, fmt::format("Our log is kept for {}{}.", list_text(pinning), full));
    if (std::ranges::count(status.pinned_by(), status.member()) > 0)
      add(answer, Concern::kWarning, "`tallyrun consumer list` shows what this node's consumers hold.");
  }
  if (answer.text.empty()) answer.text = "Nobody.";
  return answer;
}

Answer why_refused(const v1::NodeStatus& status) {
  Answer answer{"Why was my batch refused?"};
  std::vector<std::string> counts;
  for (const auto& [reason, count] :
       std::map<std::string, std::uint64_t>{status.refusals().begin(), status.refusals().end()}) {
    if (count > 0) counts.push_back(fmt::format("{} {}", count, reason));
  }
  answer.text = counts.empty() ? "None has been, since this node started."
                               : fmt::format("Last time: {}. So far: {}.", status.last_refusal(),
                                             fmt::join(counts, ", "));
  const bool room = status.ready() && status.limit() == v1::LIMIT_DEMAND;
  if (!counts.empty() && !room) answer.concern = Concern::kWarning;
  return answer;
}

}  // namespace

bool is_healthy(const v1::NodeStatus& status) {
  return status.ready() && status.catching_up_on().empty() && !status.order().lacks_cuts() &&
         std::ranges::count(status.not_committing(), status.member()) == 0;
}

Condition condition_of(const v1::MemberStatus& member, const v1::NodeStatus& status) {
  const bool self = member.id() == status.member();
  if (member.forked()) return Condition::kForked;
  if (member.invalid()) return Condition::kInvalid;
  if (member.stalled() || std::ranges::count(status.stalled_on(), member.id()) > 0)
    return Condition::kStalled;
  if (!self && !member.live()) return Condition::kSilent;
  if (member.not_storing()) return Condition::kNotStoring;
  if (member.absent()) return Condition::kAbsent;
  if (member.catching_up()) return Condition::kCatchingUp;
  if (static_cast<double>(member.bytes_behind()) > bytes_excused(member.fair_rate(), status) ||
      std::ranges::count(status.catching_up_on(), member.id()) > 0) {
    return Condition::kBehind;
  }
  if (member.altered_chunks() > 0 || member.malformed_datagrams() > 0) return Condition::kSuspect;
  if (member.strained() || member.policed()) return Condition::kStrained;
  if (member.path_congested()) return Condition::kCongested;
  return self || member.direct() ? Condition::kCurrent : Condition::kRelayed;
}

Concern concern_of(Condition condition) {
  if (condition >= Condition::kAbsent) return Concern::kAlarm;
  // In a large network most pairs have no need of a direct path.
  return condition > Condition::kRelayed ? Concern::kWarning : Concern::kNone;
}

std::string_view name_of(Condition condition) {
  constexpr std::array kNames{"current", "indirect",    "congested", "strained",    "suspect",
                              "behind",  "catching up", "absent",    "not storing", "silent",
                              "stalled", "invalid",     "forked"};
  return kNames[static_cast<std::size_t>(condition)];
}

std::array<Answer, 4> diagnose(const v1::NodeStatus& status) {
  Groups groups;
  for (const v1::MemberStatus& member : status.members())
    groups[condition_of(member, status)].push_back(member.name());
  for (const v1::MemberStatus& former : status.former_members()) {
    if (const Condition condition = condition_of(former, status); condition >= Condition::kStalled) {
      groups[condition].push_back(former.name());
    } else if (std::ranges::count(status.catching_up_on(), former.id()) > 0) {
      groups[Condition::kBehind].push_back(former.name());
    }
  }
  return {who_is_current(status, groups), what_limits(status), who_is_slow(status, groups),
          why_refused(status)};
}

Throughput throughput_between(const v1::NodeStatus& before, const v1::NodeStatus& after) {
  const auto total = [](const v1::NodeStatus& status) {
    double bytes = 0;
    for (const char* name : {"bytes_saved", "stream_bytes_received"}) {
      if (status.counters().contains(name)) bytes += static_cast<double>(status.counters().at(name));
    }
    return bytes;
  };
  const double seconds = after.uptime_seconds() - before.uptime_seconds();
  const double arrivals = seconds > 0 ? std::max(0.0, total(after) - total(before)) / seconds : 0;
  const double goodput = std::min(arrivals, after.optimum_rate());
  return {goodput, arrivals - goodput};
}

}  // namespace tallyrun::api
