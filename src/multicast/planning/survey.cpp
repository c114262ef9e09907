#include "multicast/planning/survey.h"

#include "multicast/members/heartbeats.h"

namespace tallyrun::multicast {
namespace {

// Among peers that are about as near, each node prefers different ones, so that none gets all the asking.
void find_neighbours(const Context& context, NetworkSurvey& survey, Instant now) {
  std::vector<std::pair<Duration, MemberId>> ranked;
  ranked.reserve(context.group.members.size());
  for (const Peer& peer : context.peers) {
    if (!context.is_direct(peer, now)) continue;
    ranked.emplace_back(
        peer.path.round_trip() + tie_break(context.self(), peer.id, context.timing.equally_near()), peer.id);
  }
  std::sort(ranked.begin(), ranked.end());
  survey.neighbours.reserve(ranked.size());
  for (const auto& [rank, id] : ranked) {
    survey.neighbours.push_back(id);
    // One slow echo would stretch every member's timers for a minute.
    const measure::Path& path = context.peer(id).path;
    const Duration believed =
        path.settled() ? path.round_trip() : std::min(path.round_trip(), context.timing.round_trip_max);
    survey.round_trip_farthest = std::max(survey.round_trip_farthest, believed);
  }
}

// The longest of the live members' figures. Those that may be false count up to `plausible(the vouched one)`.
template <typename Figure, typename Plausible>
Duration longest_credible(const Context& context, Instant now, Figure figure, Plausible plausible) {
  Duration longest{};
  for (const Peer& peer : context.peers) {
    if (context.is_live(peer, now)) longest = std::max(longest, figure(peer));
  }
  return std::min(longest, plausible(context.vouched(figure, now)));
}

// A hub should reach everyone, and any other member the hubs.
bool reaches_few(const Context& context, const std::vector<MemberId>& neighbours, Instant now) {
  const auto expected = std::count_if(context.peers.begin(), context.peers.end(), [&](const Peer& peer) {
    return (context.report.is_hub() || peer.report.is_hub()) && context.is_live(peer, now);
  });
  return !neighbours.empty() && 2 * std::ssize(neighbours) <= expected;
}

std::size_t median_datagram_bytes(const Context& context, const std::vector<MemberId>& neighbours) {
  std::vector<std::size_t> sizes;
  sizes.reserve(neighbours.size() + 1);
  sizes.push_back(context.datagram_bytes_safe);
  for (const MemberId id : neighbours) sizes.push_back(context.datagram_bytes_to(id));
  std::ranges::nth_element(sizes, sizes.begin() + std::ssize(sizes) / 2);
  return sizes[sizes.size() / 2];
}

template <typename Figure>
Duration median_of_hubs(const Context& context, Instant now, Duration own, Figure figure) {
  std::vector<Duration> figures;
  figures.reserve(context.group.members.size());
  figures.push_back(own);
  for (const Peer& peer : context.peers) {
    if (peer.report.is_hub() && context.is_live(peer, now))
      figures.push_back(std::invoke(figure, peer.report));
  }
  const auto median = figures.begin() + (std::ssize(figures) - 1) / 2;
  std::ranges::nth_element(figures, median);
  return *median;
}

}  // namespace

Duration tie_break(MemberId one, MemberId other, Duration most) {
  constexpr int kMemberBits = 16;
  return Random{index_of(one) << kMemberBits | index_of(other)}.up_to(most);
}

NetworkSurvey survey_network(const Context& context, Instant now) {
  NetworkSurvey survey;
  find_neighbours(context, survey, now);
  survey.reaches_few = reaches_few(context, survey.neighbours, now);
  survey.datagram_bytes = median_datagram_bytes(context, survey.neighbours);
  survey.lateness_of_hubs = median_of_hubs(context, now, context.timing.host.lateness, &Report::lateness);
  const auto step = [&](const Report& report) {
    return report.uplink.time_for(static_cast<double>(survey.datagram_bytes * context.group.members.size()));
  };
  survey.step_of_hubs = median_of_hubs(context, now, step(context.report), step);
  const Duration own = survey.round_trip_farthest;
  // Two members are seldom farther apart than by way of this node.
  const Duration largest =
      std::max(own, longest_credible(
                        context, now, [](const Peer& peer) { return peer.report.round_trip_farthest; },
                        [&](Duration sure) { return std::max(sure, 2 * own); }));
  Rate link_smallest = std::min(context.report.uplink, context.report.downlink);
  for (const Peer& peer : context.peers) {
    if (context.is_live(peer, now))
      link_smallest = std::min({link_smallest, peer.report.uplink, peer.report.downlink});
  }
  // Far members are the last to answer, so the largest round trip rises at once and sinks slowly.
  constexpr double kSinking = 0.9;
  survey.round_trip_max = std::clamp(std::max(largest, scaled(context.timing.round_trip_max, kSinking)),
                                     Timing::kRoundTripMin, Timing::kRoundTripMax);
  survey.heartbeat = heartbeat_period(context.group.members.size(), link_smallest);
  return survey;
}

Duration chunk_patience(const Context& context, Instant now) {
  const auto wait_at = [&](const Peer& relay) {
    return relay.relay_queue + (relay.report.is_hub() ? context.timing.grace(relay.report.lateness) : 0s);
  };
  const Duration queue_longest = longest_credible(
      context, now, wait_at, [&](Duration sure) { return sure + context.timing.queue_spread(); });
  return context.timing.round_trip_max + std::min(queue_longest, context.timing.relay_queue_max());
}

}  // namespace tallyrun::multicast
