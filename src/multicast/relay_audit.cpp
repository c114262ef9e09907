#include "multicast/relay_audit.h"

namespace tallyrun::multicast {

void RelayAudit::Record::add(bool has_failed) {
  assigned = 0.9 * assigned + 1;
  failed = 0.9 * failed + (has_failed ? 1 : 0);
}

void RelayAudit::on_assigned(MemberId relay, Range range, Instant now) {
  if (!recent_.empty() && range.begin < recent_.back().range.end) return;
  recent_.push_back({relay, range, now});
}

void RelayAudit::on_request(MemberId from, Range range) {
  constexpr int kAssignmentsPerRequest = 64;
  if (context_.peer(from).report.catching_up) return;
  // One complainer may just be lying, or losing packets, unless there is nobody else to complain.
  const bool one_is_enough = context_.neighbours.size() <= 2;
  auto at = std::partition_point(recent_.begin(), recent_.end(),
                                 [&](auto& past) { return past.range.end <= range.begin; });
  for (int i = 0; i < kAssignmentsPerRequest && at != recent_.end() && at->range.begin < range.end;
       ++i, ++at) {
    at->failed |= one_is_enough || (at->complainer && at->complainer != from);
    at->complainer = from;
  }
}

void RelayAudit::poll(Instant now) {
  for (; !recent_.empty() && now - recent_.front().at > 5 * context_.timing.horizon; recent_.pop_front()) {
    judge(recent_.front(), now);
  }
}

void RelayAudit::judge(const Assignment& assignment, Instant now) {
  Record& record = records_[assignment.relay];
  record.add(assignment.failed);
  if (assignment.relay == context_.self() || record.failed < 3 || record.failed < 0.6 * record.assigned)
    return;

  // If the other ways fail too, the trouble is not this relay's.
  Record others;
  for (const auto& [relay, other] : records_) {
    if (relay == assignment.relay) continue;
    others.assigned += other.assigned;
    others.failed += other.failed;
  }
  if (others.failed >= 0.25 * others.assigned) return;

  Peer& relay = context_.peer(assignment.relay);
  relay.misconduct.withheld_chunks += static_cast<std::uint64_t>(record.failed);
  relay.misconduct.overstates_capacity |= relay.report.terms && relay.report.terms->pressure < 0.5;
  relay.misconduct.unused_until = now + 30 * context_.timing.horizon;
  record = {};
}

}  // namespace tallyrun::multicast
