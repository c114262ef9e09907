#include "multicast/origin/relay_audit.h"

#include <utility>

namespace tallyrun::multicast {
namespace {

// A relay withholds if most of its recent chunks failed, and few of the other relays' did.
constexpr double kFailuresMin = 3;
constexpr double kFailedOfGuilty = 0.6;
constexpr double kFailedOfOthersMax = 0.25;
// Each new trial of a withholder holds the stream up for seconds, so it is shunned for ever longer.
constexpr int kRelapseFactor = 4;
constexpr Duration kTermMax = 10min;
constexpr double kHandedBackMany = 0.4;

constexpr double kRecordKept = 0.9;    // with each assignment, so that a record is of the last ten or so
constexpr double kShortfallSpan = 20;  // assignments
constexpr double kLoadOfRoom = 0.5;

bool claims_room(const Peer& relay) {
  return relay.report.is_hub() && relay.report.terms->load < kLoadOfRoom;
}

}  // namespace

void RelayAudit::Record::add(bool has_failed, Instant assigned_at) {
  // What it was given before it was last shunned is no relapse.
  if (assigned_at < term_ends) return;
  assigned = kRecordKept * assigned + 1;
  failed = kRecordKept * failed + (has_failed ? 1 : 0);
  if (failed < kFailedOfGuilty * assigned) {
    failing_from = kNever;
  } else if (has_failed) {
    failing_from = std::min(failing_from, assigned_at);
  }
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
  auto at = first_within(range);
  for (int i = 0; i < kAssignmentsPerRequest && at != recent_.end() && at->range.begin < range.end;
       ++i, ++at) {
    if (at->handed_back) continue;
    Record& record = records_[at->relay];
    record.complained_at[from] = at->at;
    if (std::exchange(at->failed, true)) continue;
    record.add(true, at->at);
    record.failing_until = polled_at_;
  }
}

// Nobody gets past a withheld chunk until somebody has asked us for it, but those who are behind ask late. So
// a chunk counts for its relay only once an honest member holds it.
Range RelayAudit::poll(Instant now) {
  polled_at_ = now;
  const Offset held = context_.vouched(&Peer::held_end, now);
  const auto is_decided = [&](const Assignment& it) {
    return now - it.at >
           (it.range.end <= held ? context_.timing.complaint_wait() : context_.timing.probation());
  };
  Range withheld;
  for (auto& [relay, record] : records_) {
    if (withheld.empty() && judge(relay, record, now)) withheld = span_given_to(relay);
  }
  for (; !recent_.empty() && is_decided(recent_.front()); recent_.pop_front()) {
    if (!recent_.front().failed) records_[recent_.front().relay].add(false, recent_.front().at);
    judge_capacity(recent_.front(), now);
  }
  return withheld;
}

Range RelayAudit::span_given_to(MemberId relay) const {
  Range span;
  for (const Assignment& it : recent_) {
    if (it.relay == relay) span = {span.empty() ? it.range.begin : span.begin, it.range.end};
  }
  return span;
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

// Few ask us for any one chunk, since the others get it from those. But over many chunks, all do.
bool RelayAudit::is_vouched_for(const Record& record, Instant now) const {
  const auto is_recent = [&](const auto& it) { return now - it.second < 2 * context_.timing.probation(); };
  return std::cmp_greater(std::ranges::count_if(record.complained_at, is_recent),
                          context_.hostile_neighbours_max());
}

bool RelayAudit::judge(MemberId relay, Record& record, Instant now) {
  // When a relay's queue leaps, receivers ask for all that is in it before they hear why. That passes.
  const bool lasts = record.failing_until - context_.timing.complaint_wait() >= record.failing_from;
  if (relay == context_.self() || record.failed < kFailuresMin || !lasts || !is_vouched_for(record, now))
    return false;

  // If the other ways fail too, the trouble is not this relay's.
  Record others;
  for (const auto& [id, other] : records_) {
    if (id == relay) continue;
    others.assigned += other.assigned;
    others.failed += is_vouched_for(other, now) ? other.failed : 0;
  }
  if (others.failed >= kFailedOfOthersMax * others.assigned) return false;

  Misconduct& misconduct = conduct_.of(relay);
  misconduct.on_withheld(static_cast<std::uint64_t>(record.failed), now);
  if (claims_room(context_.peer(relay))) misconduct.on_overstated(now);
  const Duration longer = kRelapseFactor * record.term;
  record.term = now - record.term_ends < longer ? std::min(longer, kTermMax) : context_.timing.probation();
  record.term_ends = now + record.term;
  record.assigned = record.failed = 0;
  record.failing_from = kNever;
  shun(relay, record.term, now);
  return true;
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
