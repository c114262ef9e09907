// Whether one peer's heartbeats may be rare (streams/lull.h). They may between two members that neither relay
// nor vote, once those have talked for a while, and for as long as neither waits for anything.
#pragma once

#include "multicast/state/context.h"

namespace tallyrun::multicast {

class Lull {
 public:
  // One of the two has started anew.
  void end() { calm_since_ = kNever; }

  // To be asked in every round.
  bool holds(const Context& context, const Peer& peer, Instant now) {
    const auto is_ordinary = [](const Peer& member, const Report& report) {
      return !member.votes && !report.is_hub() && !report.overdue && !report.stranded;
    };
    const bool is_calm = peer.hears_us && context.is_live(peer, now) && is_ordinary(peer, peer.report) &&
                         is_ordinary(context.peer(context.self()), context.report);
    calm_since_ = is_calm ? std::min(calm_since_, now) : kNever;
    // A start takes about eight heartbeats to settle and to earn its lease.
    return context.timing.lull() >= context.timing.heartbeat &&
           calm_since_ < now - 2 * context.timing.liveness();
  }

  void on_told(const Report& report) { told_ = {report.demand, report.intake, report.place}; }
  // Whether the peer's plan would notice. A quiet stream's demand leaps with each batch, which does not
  // count.
  bool is_news(const Report& report, std::size_t members) const {
    const auto differs = [](Rate one, Rate other, Rate trifle) {
      constexpr double kNoticeable = 1.25;
      return std::max(one, other) > std::min(one, other) * kNoticeable + trifle;
    };
    return differs(report.demand, told_.demand, report.downlink / static_cast<double>(members)) ||
           differs(report.intake, told_.intake, {}) || report.place != told_.place;
  }

 private:
  struct Told {
    Rate demand, intake;
    std::optional<Place> place;
  };

  Instant calm_since_ = kNever;
  Told told_;
};

}  // namespace tallyrun::multicast
