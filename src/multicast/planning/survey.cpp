#include "multicast/planning/survey.h"

#include "multicast/members/heartbeats.h"

namespace tallyrun::multicast {
namespace {

// Among peers that are about as near, each node prefers different ones, so that none gets all the asking.
void find_neighbours(Context& context, Instant now) {
  std::vector<std::pair<Duration, MemberId>> ranked;
  for (const Peer& peer : context.peers) {
    if (!context.is_direct(peer, now)) continue;
    Random taste{index_of(context.self()) << 16 | index_of(peer.id)};
    ranked.emplace_back(peer.path.round_trip() + taste.up_to(context.timing.round_trip_max / 50), peer.id);
  }
  std::sort(ranked.begin(), ranked.end());
  context.neighbours.clear();
  context.report.round_trip_farthest = {};
  for (const auto& [rank, id] : ranked) {
    context.neighbours.push_back(id);
    // One slow echo would stretch every member's timers for a minute.
    const measure::Path& path = context.peer(id).path;
    const Duration believed =
        path.settled() ? path.round_trip() : std::min(path.round_trip(), context.timing.round_trip_max);
    context.report.round_trip_farthest = std::max(context.report.round_trip_farthest, believed);
  }
}

// The longest of the live members' figures. Those that may be false count up to `plausible(the next
// longest)`.
template <typename Figure, typename Plausible>
Duration longest_credible(const Context& context, Instant now, Figure figure, Plausible plausible) {
  std::vector<Duration> figures(context.group.hostile_max() + 1);
  for (const Peer& peer : context.peers) {
    if (context.is_live(peer, now)) figures.push_back(figure(peer));
  }
  const auto honest = figures.begin() + static_cast<std::ptrdiff_t>(context.group.hostile_max());
  std::ranges::nth_element(figures, honest, std::greater{});
  return std::min(std::ranges::max(figures), plausible(*honest));
}

// A hub should reach everyone, and any other member the hubs.
bool reaches_few(const Context& context, Instant now) {
  const auto expected = std::count_if(context.peers.begin(), context.peers.end(), [&](const Peer& peer) {
    return (context.report.terms || peer.report.terms) && context.is_live(peer, now);
  });
  return !context.neighbours.empty() && 2 * std::ssize(context.neighbours) <= expected;
}

}  // namespace

void survey_network(Context& context, Instant now) {
  find_neighbours(context, now);
  context.reaches_few = reaches_few(context, now);
  const Duration own = context.report.round_trip_farthest;
  // Two members are seldom farther apart than by way of this node.
  const Duration largest =
      std::max(own, longest_credible(
                        context, now, [](const Peer& peer) { return peer.report.round_trip_farthest; },
                        [&](Duration sure) { return std::max(sure, 2 * own); }));
  Rate link_smallest = std::min(context.report.uplink, context.report.downlink);
  for (const Peer& peer : context.peers) {
    if (!context.is_live(peer, now)) continue;

    link_smallest = std::min({link_smallest, peer.report.uplink, peer.report.downlink});
  }
  // Far members are the last to answer, so the largest round trip rises at once and sinks slowly.
  Timing& timing = context.timing;
  timing.round_trip_max = std::clamp(std::max(largest, scaled(timing.round_trip_max, 0.9)),
                                     Timing::kRoundTripMin, Timing::kRoundTripMax);
  timing.heartbeat = heartbeat_period(context.group.members.size(), link_smallest);
}

Duration chunk_patience(const Context& context, Instant now) {
  const auto wait_at = [&](const Peer& relay) {
    return relay.relay_queue + (relay.report.terms ? context.timing.grace(relay.report.lateness) : 0s);
  };
  const Duration queue_longest = longest_credible(
      context, now, wait_at, [&](Duration sure) { return sure + 2 * context.timing.round_trip_max; });
  return context.timing.round_trip_max + std::min(queue_longest, 8 * context.timing.round_trip_max);
}

}  // namespace tallyrun::multicast
