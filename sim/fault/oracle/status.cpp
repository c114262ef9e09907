#include "custody/state/periods.h"
#include "sim/fault/oracle/progress.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

std::uint64_t number_after(std::string_view words, std::string_view text) {
  return std::stoull(std::string{text.substr(text.find(words) + words.size())});
}

}  // namespace

void Oracle::on_roster(MemberId member, std::shared_ptr<const ledger::Roster> roster) {
  const Moment now = world_.timeline.now();
  auto& held = record(member).rosters;
  if (!held.empty() && held.rbegin()->second == roster) return;
  held[now] = std::move(roster);
  for (const MemberId other : world_.members()) {
    const auto leaves_it_out = [&](const auto& entry) {
      const auto& rosters = entry.second.rosters;
      if (rosters.empty()) return false;
      const ledger::Roster& last = *rosters.rbegin()->second;
      return last.find(other) != nullptr ? last.find(other)->suspended
                                         : last.find_present_or_former(other) != nullptr;
    };
    Moment& until = record(other).left_out_until;
    until = std::ranges::any_of(records_, leaves_it_out) ? Moment::max() : std::min(until, now);
  }
}

void Oracle::on_notice(MemberId member, const custody::Notice& notice) {
  world_.trace.say(Detail::kFaults, "{} logs: {}", member, notice.text);
  world_.trace.count(fmt::format("notice: {}", notice.topic));
  for (const Machine& origin : world_.machines) {
    if (notice.topic == "jump" && notice.text.starts_with(fmt::format("the stream of {} ", origin.id())))
      record(member).jumps_told.insert(origin.id());
    const std::string_view text = notice.text;
    if (text.starts_with(fmt::format("the batches of {} before", origin.id())) &&
        notice.topic == custody::kFork)
      world_.commits.on_halt(member, origin.id());
    if (text.find(fmt::format(" of {} that a recovery of that member", origin.id())) == text.npos) continue;
    record(member).retractions.push_back(
        {origin.id(), number_after("batches ", text), number_after(" to ", text), world_.timeline.now()});
  }
  record(member).is_recovering |= notice.text.starts_with("the disk is empty, old or damaged");
  if (notice.topic == "start") on_settled(member, notice.text);
  record(member).has_complained |= notice.severity == custody::Notice::Severity::kError;
}

// Far above what the largest read takes, and far below what a document takes that stands for much more than
// its bytes.
void Oracle::on_work(MemberId member, std::uint64_t bytes) {
  constexpr std::uint64_t kBytesMax = 8 << 20;
  const std::uint64_t bytes_max =
      kBytesMax + 16 * world_.machine(member).settings().custody.block_bytes_max();
  world_.trace.expect(bytes <= bytes_max, "bounded work", "{} allocates {} bytes in one step", member, bytes);
}

// The text names the incarnation. It ends with the names of those who did not answer,
// or with the first few of them.
void Oracle::on_settled(MemberId member, std::string_view text) {
  Record& own = record(member);
  own.incarnation = number_after(" ", text);
  own.settled_at = world_.timeline.now();
  for (const auto& [peer, at] : own.waivers) own.waived_at[peer] = at;
  // A void roster that removes a member does what a waiver does.
  for (const ledger::Member& former : world_.machine(member).roster()->former_members) {
    if (!world_.registry.is_member(former.id)) continue;
    own.waived_at[former.id] = own.settled_at;
    own.back_in_time.erase(former.id);
  }
  adopt_settled_end(member);
  own.heard.clear();
  for (const ledger::Member& peer : world_.machine(member).roster()->members) {
    const bool named = text.ends_with(" " + peer.name) || text.find(" " + peer.name + ",") != text.npos;
    if (named || text.ends_with(" more")) {
      own.unheard_at[peer.id] = world_.timeline.now();
    } else {
      own.heard.insert(peer.id);
      if (!own.waivers.contains(peer.id)) own.counted_at[peer.id] = world_.timeline.now();
    }
  }
  // Those who were waived are not named. A node counts itself, also once it has been removed.
  const ledger::Roster& roster = *world_.machine(member).roster();
  const std::size_t members = roster.members.size() + (roster.find(member) ? 0 : 1);
  own.heard.insert(member);
  const bool needs_all = own.is_recovering || own.next_start == Record::Start::kNeedsAll ||
                         world_.machine(member).settings().custody.restart_needs_everyone;
  const bool has_heard_enough =
      needs_all ? own.heard.size() == members : 2 * own.heard.size() > members || text.ends_with(" more");
  world_.trace.expect(has_heard_enough, "a start hears enough", "{} says: {}", member, text);
  // A start that goes on without somebody has proven that its disk is the last.
  own.has_lacked_witnesses |=
      own.key_retired_at >= 0s || (own.heard.size() == members && lacks_witnesses(member));
  if (own.has_waived && !own.is_recovering && own.rewound_at > own.recovered_in)
    own.vouched_for_at = own.settled_at;
  own.next_start = Record::Start::kMayNeedAll;  // until it has stored this
  if (own.is_recovering && !own.has_waived) {
    const ledger::Tip end = stream_in(world_.machine(member).status().custody, member).tip;
    own.cutoffs.push_back(
        {own.incarnation, end.height, roster.version, world_.machine(member).started_at(), own.settled_at});
  }
  if (std::exchange(own.is_recovering, false)) own.recovered_in = world_.machine(member).started_at();
}

// A waiver is no excuse if its member has been back for a second, with time to speak, before the next save.
void Oracle::end_waivers(Machine& machine, const multicast::Status& status) {
  Record& own = record(machine.id());
  const Moment now = world_.timeline.now();
  for (const multicast::MemberStatus& other : status.members) {
    const auto away = own.away_at.find(other.id);
    if (away == own.away_at.end()) continue;
    if (!other.live || record(other.id).disturbed_until > away->second) away->second = now;
    if (now - away->second > 1s) own.back_in_time.insert(other.id);
  }
}

void Oracle::inspect(Machine& machine) {
  Trace& trace = world_.trace;
  const MemberId member = machine.id();
  const engine::Status status = machine.status();
  if (std::exchange(record(member).state, status.custody.state) != status.custody.state) {
    record(member).state_since = world_.timeline.now();
    trace.say(Detail::kFaults, "{} is {}: {}", member, name_of(status.custody.state), status.custody.detail);
    trace.count(fmt::format("state: {}", name_of(status.custody.state)));
  }
  if (Record& own = record(member);
      own.state == custody::State::kServing && !own.is_stopping && own.harmed_at < machine.started_at())
    own.next_start = Record::Start::kNeedsMajority;
  end_waivers(machine, status.multicast);
  if (status.custody.counters.jumps > 0) trace.count("repair: a jump to a checkpoint");
  if (status.custody.counters.blocks_mended > 0) trace.count("repair: a block mended");
  if (status.custody.counters.blocks_rejected > 0) trace.count("repair: a block rejected");
  if (status.multicast.counters.bytes_dropped_for_memory > 0) trace.count("repair: bytes dropped for memory");

  const custody::Periods periods{status.multicast.heartbeat_period, status.multicast.round_trip_max};
  record(member).lease_max = std::max(record(member).lease_max, periods.lease());

  if (const Record& own = record(member);
      status.custody.state == custody::State::kRecovering && !own.has_lied) {
    // Evidence of what it lost may turn up late, from a member that was waived or had hidden it.
    trace.expect(own.harmed_at > own.recovered_in ||
                     trace.unjudged(own.harmed_at >= 0s, "a second recovery from one loss"),
                 "no doubt without evidence", "{} doubts a disk that has come to no harm", member);
  }
  trace.expect(world_.registry.has_issued(*machine.roster()), "no forgery",
               "{} holds a roster {} that was never issued", member, machine.roster()->version);

  const engine::Settings& settings = machine.settings();
  trace.expect(
      status.multicast.memory_bytes <= settings.multicast.memory_bytes + settings.multicast.block_bytes_max,
      "bounded memory", "the multicast of {} has {} bytes", member, status.multicast.memory_bytes);
  trace.expect(
      status.custody.waiting_bytes <= settings.custody.memory_bytes + settings.custody.payload_bytes_max,
      "bounded memory", "{} bytes of batches wait at {}", status.custody.waiting_bytes, member);

  for (const custody::StreamStatus& told : status.custody.streams) {
    // A liar's node may be given what was forged in a liar's name.
    if (record(told.origin).has_lied && record(member).has_lied) continue;
    // One that has left may hold a history that the others have since lost and replaced.
    const Stream& stream = world_.chronicle.stream(told.origin);
    trace.expect(!told.forked || stream.may_fork() ||
                     record(member).halted_at_commits.contains(told.origin) ||
                     trace.unjudged(!world_.registry.is_member(member) && stream.has_branches(),
                                    "the history of a removed member"),
                 "no false alarm", "{} says that {} has forked", member, told.origin);
    check_extent(member, told);
  }
  for (const multicast::MemberStatus& accused : status.multicast.members) check_accusations(member, accused);
}

// Slowness can look like withholding, so only the charges that need proof must never fall on the honest.
void Oracle::check_accusations(MemberId accuser, const multicast::MemberStatus& accused) {
  const bool proven = accused.altered_chunks > 0 || accused.malformed_datagrams > 0;
  const bool suspected =
      accused.withheld_chunks > 0 || accused.excess_requests > 0 || accused.overstates_capacity;
  if (record(accused.id).hostile) {
    record(accused.id).was_named |= proven || suspected;
    return;
  }
  world_.trace.expect(!proven, "no false alarm", "{} accuses the honest {}", accuser, accused.id);
}

}  // namespace tallyrun::sim::fault
