// Fills an idle uplink, so that undeclared links show their size although a slow receiver keeps the traffic
// low. Letting the origins go would show it too, but leave that receiver far behind.
#pragma once

#include "multicast/planning/planner.h"
#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

class Padder {
 public:
  Padder(const Context& context, const Plan& plan) : context_{context}, plan_{plan} {}

  Instant train_due() const { return plan_.padding > Rate{} ? pacer_.clear_at() : kNever; }

  // For each neighbour in turn, unless its downlink is busy.
  std::optional<Train> next_train(Instant now) {
    if (now < train_due()) return std::nullopt;
    const Duration span = context_.timing.turn_usual();
    pacer_.set_rate(plan_.padding, span, now);
    const double wanted = std::min(plan_.padding, context_.report.uplink).bytes_in(span);
    const std::size_t size = context_.datagram_bytes_safe, bytes = Context::datagrams_for(wanted, size) * size;
    pacer_.charge(static_cast<double>(bytes), now);
    for (std::size_t tried = 0; tried < context_.neighbours.size(); ++tried) {
      const Peer& peer = context_.peer(context_.neighbours[++turn_ % context_.neighbours.size()]);
      if (peer.report.downlink_used < peer.report.downlink / 2 && peer.report.intake > plan_.padding / 2)
        return Train{peer.id, Slice::adopt(Bytes(bytes)), size};
    }
    return std::nullopt;
  }

 private:
  const Context& context_;
  const Plan& plan_;
  Pacer pacer_;
  std::size_t turn_ = 0;
};

}  // namespace tallyrun::multicast
