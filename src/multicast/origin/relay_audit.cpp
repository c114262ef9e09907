#include "multicast/origin/relay_audit.h"

namespace tallyrun::multicast {
namespace {

// A relay withholds if most of its recent chunks failed, and few of the other relays' did.
constexpr double kFailuresMin = 3;
constexpr double kFailedOfGuilty = 0.6;
constexpr double kFailedOfOthersMax = 0.25;
constexpr double kHandedBackMany = 0.4;

// An origin is starved while it is granted less than this part of its plan.
constexpr double kStarved = 0.2;

constexpr double kRecordKept = 0.9;    // with each assignment, so that a record is of the last ten or so
constexpr double kShortfallSpan = 20;  // assignments
constexpr double kPressureOfRoom = 0.5;

bool claims_room(const Peer& relay) {
  return relay.report.is_hub() && relay.report.terms->pressure < kPressureOfRoom;
}

}  // namespace

void RelayAudit::Record::add(bool has_failed) {
  assigned = kRecordKept * assigned + 1;
  failed = kRecordKept * failed + (has_failed ? 1 : 0);
}

std::deque<RelayAudit::Assignment>::iterator RelayAudit::first_within(Range range) {
  return std::partition_point(recent_.begin(), recent_.end(),
                              [&](auto& past) { return past.range.end <= range.begin; });
}

void RelayAudit::on_assigned(MemberId relay, Range range, Instant now) {
  if (!recent_.empty() && range.begin < recent_.back().range.end) {
    if (const auto past = first_within(range); past->range.begin < range.end) past->handed_back = true;
    return;
  }
  recent_.push_back({relay, range, now});
}

void RelayAudit::on_request(MemberId from, Range range) {
  constexpr int kAssignmentsPerRequest = 64;
  if (context_.peer(from).report.catching_up) return;
  // One complainer may just be lying, or losing packets, unless there is nobody else to complain.
  const bool one_is_enough = context_.neighbours.size() <= 2;
  auto at = first_within(range);
  for (int i = 0; i < kAssignmentsPerRequest && at != recent_.end() && at->range.begin < range.end;
       ++i, ++at) {
    at->failed |= one_is_enough || (at->complainer && at->complainer != from);
    at->complainer = from;
    complained_at_[at->relay][from] = at->at;
  }
}

void RelayAudit::poll(Instant now) {
  for (; !recent_.empty() && now - recent_.front().at > context_.timing.complaint_wait();
       recent_.pop_front()) {
    judge(recent_.front(), now);
    judge_capacity(recent_.front(), now);
  }
}

// A stall or a burst of loss hands chunks back too, but only for a moment.
void RelayAudit::judge_capacity(const Assignment& assignment, Instant now) {
  Shortfall& shortfall = shortfalls_[assignment.relay];
  shortfall.handed_back += ((assignment.handed_back ? 1 : 0) - shortfall.handed_back) / kShortfallSpan;
  const Peer& relay = context_.peer(assignment.relay);
  if (shortfall.handed_back < kHandedBackMany || !claims_room(relay)) return;
  if (assignment.at - shortfall.until > context_.timing.spell_gap()) shortfall.since = assignment.at;
  shortfall.until = assignment.at;
  if (shortfall.until - shortfall.since > context_.timing.probation())
    conduct_.of(relay.id).on_overstated(now);
}

void RelayAudit::judge(const Assignment& assignment, Instant now) {
  Record& record = records_[assignment.relay];
  record.add(assignment.failed);
  if (assignment.relay == context_.self() || record.failed < kFailuresMin ||
      record.failed < kFailedOfGuilty * record.assigned)
    return;

  // Few ask the origin for any one chunk, since the others get it from those. But over many, all do.
  std::map<MemberId, Instant>& complainers = complained_at_[assignment.relay];
  std::erase_if(complainers, [&](const auto& it) { return now - it.second > context_.timing.probation(); });
  if (complainers.size() <= context_.hostile_neighbours_max()) return;

  // If the other ways fail too, the trouble is not this relay's.
  Record others;
  for (const auto& [relay, other] : records_) {
    if (relay == assignment.relay) continue;
    others.assigned += other.assigned;
    others.failed += other.failed;
  }
  if (others.failed >= kFailedOfOthersMax * others.assigned) return;

  Misconduct& misconduct = conduct_.of(assignment.relay);
  misconduct.on_withheld(static_cast<std::uint64_t>(record.failed), now);
  if (claims_room(context_.peer(assignment.relay))) misconduct.on_overstated(now);
  shun(assignment.relay, context_.timing.probation(), now);
  record = {};
}

void RelayAudit::on_grants(Rate granted, Rate planned, std::optional<MemberId> shortest, Instant now) {
  const Timing& timing = context_.timing;
  const Duration passed =
      std::clamp<Duration>(now - std::min(now, std::exchange(granted_at_, now)), 0s, timing.heartbeat);
  // Starving counts for more than its absence, so that a pause now and then does not hide it.
  starved_for_ = granted < planned * kStarved ? starved_for_ + passed
                                              : std::max<Duration>(starved_for_ - passed / 2, 0s);
  if (starved_for_ < timing.liveness() + timing.standing_queue() || !shortest) return;
  conduct_.of(*shortest).on_overstated(now);
  // Long enough that all who may be hostile can take their turn, and most of the time is still ours.
  const auto turns = static_cast<Duration::rep>(context_.group.members.size());
  shun(*shortest, timing.sanction() + turns * std::exchange(starved_for_, 0s), now);
}

// An honest relay can seem to fail. So no more relays are left out at once than may be hostile.
void RelayAudit::shun(MemberId relay, Duration span, Instant now) {
  conduct_.of(relay).shun_until(now + span);
  std::erase(shunned_, relay);
  shunned_.push_back(relay);
  for (; shunned_.size() > std::max<std::size_t>(1, context_.group.hostile_max()); shunned_.pop_front())
    conduct_.of(shunned_.front()).shun_until(now);
}

}  // namespace tallyrun::multicast
