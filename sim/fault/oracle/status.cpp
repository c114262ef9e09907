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
  world_.trace.expect(world_.registry.on_enacted(roster), "one chain of rosters",
                      "{} follows a roster {} that has lost, or was never issued", member, roster->version);
  for (const ledger::Member* origin : roster->everybody()) world_.commits.check_boundary(origin->id);
  held[now] = std::move(roster);
  // Not only the members: a removal that the governors have signed may not be in force yet.
  for (const Machine& machine : world_.machines) {
    const MemberId other = machine.id();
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
    if (!text.starts_with(fmt::format("the stream of {} has gone on without", origin.id()))) continue;
    record(member).retractions.push_back(
        {origin.id(), number_after("batches ", text), number_after(" to ", text), world_.timeline.now()});
  }
  record(member).is_recovering |= notice.text.starts_with("the disk is empty, old or damaged");
  if (notice.text.starts_with("the log goes on from")) world_.trace.count("repair: a shortcut to a foothold");
  if (notice.topic == "start") on_settled(member);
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

void Oracle::on_settled(MemberId member) {
  Record& own = record(member);
  own.settled_at = world_.timeline.now();
  adopt_settled_end(member);
  if (std::exchange(own.is_recovering, false)) own.recovered_in = world_.machine(member).started_at();
}

void Oracle::inspect(Machine& machine) {
  Trace& trace = world_.trace;
  const MemberId member = machine.id();
  for (const custody::Notice& notice : machine.engine().take_notices()) on_notice(member, notice);
  const engine::Status status = machine.status();
  if (std::exchange(record(member).state, status.custody.state) != status.custody.state) {
    record(member).state_since = world_.timeline.now();
    trace.say(Detail::kFaults, "{} is {}: {}", member, name_of(status.custody.state), status.custody.detail);
    trace.count(fmt::format("state: {}", name_of(status.custody.state)));
  }
  if (Record& own = record(member); own.state == custody::State::kServing) {
    own.served_in_run = machine.run();
    own.served_at = own.settled_at;
  } else if (own.state <= custody::State::kRecovering) {
    own.served_in_run = 0;
  }
  if (status.custody.counters.jumps > 0) trace.count("repair: a jump to a checkpoint");
  if (status.custody.counters.blocks_mended > 0) trace.count("repair: a block mended");
  if (status.custody.counters.blocks_rejected > 0) trace.count("repair: a block rejected");
  if (status.multicast.counters.bytes_dropped_for_memory > 0) trace.count("repair: bytes dropped for memory");

  const custody::Periods periods{status.multicast.heartbeat_period, status.multicast.round_trip_max};
  record(member).lease_max = std::max(record(member).lease_max, periods.lease());

  // One that garbles its own counter has that echoed.
  if (const Record& own = record(member);
      status.custody.state == custody::State::kRecovering && !own.hostile) {
    // Evidence of what it lost may turn up late, from a member that was away or had hidden it.
    trace.expect(own.harmed_at > own.recovered_in || has_saved_beyond_boundary(member) ||
                     trace.unjudged(own.harmed_at >= 0s, "a second recovery from one loss"),
                 "no doubt without evidence", "{} doubts a disk that has come to no harm", member);
  }

  const engine::Settings& settings = machine.settings();
  trace.expect(
      status.multicast.memory_bytes <= settings.multicast.memory_bytes + settings.multicast.block_bytes_max,
      "bounded memory", "the multicast of {} has {} bytes", member, status.multicast.memory_bytes);
  trace.expect(
      status.custody.waiting_bytes <= settings.custody.memory_bytes + settings.custody.payload_bytes_max,
      "bounded memory", "{} bytes of batches wait at {}", status.custody.waiting_bytes, member);

  note_backlog(member, status.custody);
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
