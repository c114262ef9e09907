#include "sim/flow/observer.h"

#include <cmath>

namespace tallyrun::sim::flow {
namespace {

Tally tally_of(const multicast::Counters& counters) {
  Tally tally;
  tally.add(kControlBytes, counters.control_bytes_sent);
  tally.add(kRepairBytes, counters.repair_bytes_sent);
  tally.add(kDuplicateBytes, counters.duplicate_bytes);
  tally.add(kRepairRequests, counters.repair_requests);
  tally.add(kReroutedBytes, counters.rerouted_bytes);
  tally.add(kStalledRelays, counters.stalled_relays);
  tally.add(kDroppedForMemory, counters.bytes_dropped_for_memory);
  tally.add(kStaleRelayBytes, counters.stale_relay_bytes);
  return tally;
}

}  // namespace

// A status costs time for every member, so a large network is looked at less often.
Observer::Observer(std::size_t site, std::size_t site_count)
    : site_{site}, glance_period_{3ms * static_cast<int>(site_count)}, relay_shares_(site_count) {}

void Observer::glance(const Node& node, Duration now) {
  if (now < next_glance_) return;
  next_glance_ = now + glance_period_;
  memory_peak_ = std::max(memory_peak_, node.multicast.status(node.at(now)).memory_bytes);
}

void Observer::before_crash(const Node& node, Duration now) {
  earlier_runs_ = earlier_runs_ + tally_of(node.multicast.status(node.at(now)).counters);
}

void Observer::complete(Sample& sample, const Node* node, Duration now) {
  sample.tally = sample.tally + earlier_runs_;
  sample.memory_peak = std::exchange(memory_peak_, 0);
  if (!node) return;
  const multicast::Status status = node->multicast.status(node->at(now));
  sample.tally = sample.tally + tally_of(status.counters);
  sample.memory_peak = std::max(sample.memory_peak, status.memory_bytes);
  sample.claims = claims_of(status);
}

Claims Observer::claims_of(const multicast::Status& status) {
  Claims claims{.optimum = status.optimum,
                .allowance = status.allowance,
                .limit = status.limit,
                .relay_queue = status.relay_queue};
  for (const multicast::MemberStatus& member : status.members) {
    if (index_of(member.id) == site_) claims.self = member;
    if (member.relay_share > 0) ++claims.relays;
    const double before = std::exchange(relay_shares_[index_of(member.id)], member.relay_share);
    claims.plan_moved += std::abs(member.relay_share - before) / 2;
  }
  return claims;
}

}  // namespace tallyrun::sim::flow
