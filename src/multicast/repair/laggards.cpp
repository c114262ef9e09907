#include "multicast/repair/laggards.h"

#include "plan/fair_rates.h"

namespace tallyrun::multicast {

namespace {

constexpr double kPartAtRisk = 0.5;  // in place of kLaggardsPart
// Beyond this part of the uplinks, the live streams' bursts queue at the relays.
constexpr double kUseWithoutQueues = 0.93;

std::size_t quorum_of(const Context& context) { return context.voters - context.voters / 3; }

std::uint64_t lag_behind_quorum(const Context& context, Instant now) {
  std::vector<std::uint64_t> ahead;
  for (const Peer& peer : context.peers) {
    if (peer.votes && context.is_live(peer, now) && peer.report.progress > context.report.progress)
      ahead.push_back(peer.report.progress - context.report.progress);
  }
  const std::size_t quorum = quorum_of(context);
  if (quorum == 0 || ahead.size() < quorum) return 0;
  const auto last = ahead.begin() + static_cast<std::ptrdiff_t>(quorum - 1);
  std::ranges::nth_element(ahead, last, std::greater{});
  return std::min(*last, kOffsetMax / Report::kProgressBytes) * Report::kProgressBytes;
}

// Others are out as well, and one more would stop all commits. A false alarm costs little, so a voter is out
// well before it counts as absent.
bool is_quorum_at_risk(const Context& context, Instant now) {
  const auto keeps_up = [&](const Peer& peer) {
    const bool is_silent = !peer.in_lull && now - peer.reported > context.timing.heartbeat * 5 / 2;
    return peer.votes && context.is_live(peer, now) && !peer.report.muted && !is_silent;
  };
  const auto level = static_cast<std::size_t>(std::ranges::count_if(context.peers, keeps_up));
  return context.peer(context.self()).votes && level <= quorum_of(context) && level + 1 < context.voters;
}

// It goes by the whole uplinks. The plan has only what repairs leave of them, so any split would fit it.
Rate supply_for(double part, const Context& context, Instant now) {
  std::vector<plan::Site> sites;
  Rate uplinks;
  double laggards = 1;
  const auto add = [&](const Report& report) {
    const Rate uplink = report.output_untried ? kUnlimited : report.uplink * context.efficiency();
    sites.push_back({uplink, report.intake, report.demand});
    uplinks += uplink;
  };
  add(context.report);
  for (const Peer& peer : context.peers) {
    if (!context.is_live(peer, now)) continue;
    add(peer.report);
    laggards += peer.report.muted ? 1 : 0;
  }
  if (sites.size() == 1) return kUnlimited;
  const Rate live = plan::optimum(sites);
  const Rate spare = uplinks * kUseWithoutQueues - live * static_cast<double>(sites.size() - 1);
  return live + std::max(spare, uplinks * part) / laggards;
}

}  // namespace

std::uint64_t progress_of(const Context& context, const Reassembler& reassembler, Offset own_end) {
  std::uint64_t progress = 0;
  for (const Peer& origin : context.peers) {
    const Offset end =
        origin.id == context.self() ? own_end : reassembler.stream(origin.id).inflow.accepted();
    progress += end / Report::kProgressBytes;
  }
  return progress;
}

Lag lag_of(const Context& context, Instant now) {
  const std::uint64_t bytes = lag_behind_quorum(context, now);
  if (bytes == 0) return {};
  const double part = is_quorum_at_risk(context, now) ? kPartAtRisk : kLaggardsPart;
  return {bytes, part, supply_for(part, context, now)};
}

}  // namespace tallyrun::multicast
