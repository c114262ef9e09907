#include "multicast/planning/planner.h"

#include <numeric>

namespace tallyrun::multicast {
namespace {

// At these loads the uplinks count as full, and a downlink as tight: sooner, as it has only its buffer.
constexpr double kUplinkFull = 0.97;
constexpr double kDownlinkTight = 0.9;

constexpr double kAll = 0.99;  // allows for the rounding of rates in reports
// An isolated origin uses one part in this many of its uplink, for all the copies that it may have to send
// itself.
constexpr std::size_t kIsolatedDivisor = 4;
constexpr std::size_t kNeighboursEnough = 16;  // in a larger network, one more changes the plan little

}  // namespace

Planner::Network Planner::live_network(Instant now) const {
  Network network;
  const auto add = [&](const Peer& peer, const Report& report) {
    network.members.push_back(peer.id);
    network.sites.push_back({report.output, report.intake, report.demand, peer.weight});
    network.sites.back().fetches = report.muted;
    network.at_best.push_back({report.output_untried ? kUnlimited : report.output,
                               report.intake_untried ? kUnlimited : report.intake, report.demand});
    // A backlog or a collapse passes, but a slow host stays slow.
    if (report.intake_limit == IntakeLimit::kBacklog || report.intake_limit == IntakeLimit::kCollapse)
      network.sites.back().downlink_healed = report.downlink * context_.efficiency();
    if (report.intake_limit != IntakeLimit::kLink)
      network.hampered.emplace_back(network.sites.size() - 1, report.downlink * context_.efficiency());
  };
  add(context_.peer(context_.self()), context_.report);
  for (const Peer& peer : context_.peers) {
    if (context_.is_live(peer, now)) add(peer, peer.report);
  }
  return network;
}

void Planner::solve(Instant now) {
  Network network = live_network(now);
  const std::size_t live = network.sites.size();
  plan_.copies = std::max<std::size_t>(
      1, std::ranges::count(std::span{network.sites}.subspan(1), false, &plan::Site::fetches));
  for (plan::Site& site : network.sites) site.demand = std::min(site.demand, stream_max(site));
  for (plan::Site& site : network.at_best) site.demand = std::min(site.demand, stream_max(site));

  apply_floor(network, now);
  plan_.unhindered = floor_.unhindered();
  plan_.padding = floor_.padding();
  const Rate floor = std::min(floor_.rate(), plan_.unhindered * ReceiverFloor::kPart);
  lineup_.apply(network.members, network.sites, floor, now);
  plan_.turn = lineup_.turn();
  plan_.large_blocks = lineup_.size();
  const Rate own_max = restrain_hampered(network);
  find_bottlenecks(network);
  share_out(network);
  find_squeeze(network);
  find_headroom(network.sites, own_max);
  discount_idle_demands(std::move(network));
  if (plan_.squeezed_to) plan_.ceiling = std::min(plan_.ceiling, std::max(*plan_.squeezed_to, plan_.rate));
  hold_back_if_isolated(now);
  name_limit();
  plan_.relay_capacity = live == 1 ? kUnlimited : relay_capacity();
}

// Leaves each site with the downlink that the live streams must fit.
void Planner::apply_floor(Network& network, Instant now) {
  floor_.update({network.members, network.sites, network.at_best}, plan_.limit == Limit::kDownlink,
                context_.group, context_.timing, now);
  for (std::size_t i = 0; i < network.sites.size(); ++i) {
    Rate& downlink = network.sites[i].downlink;
    downlink = floor_.is_absent(network.members[i]) ? kUnlimited : std::max(downlink, floor_.rate());
  }
}

// Members that only say that they want a share can take ours down to the floor, and no further.
void Planner::discount_idle_demands(Network network) {
  const Rate least = network.sites[0].demand * ReceiverFloor::kPart;
  if (plan_.rate >= least) return;
  std::vector<std::pair<Rate, std::size_t>> unshown;
  for (std::size_t i = 1; i < network.sites.size(); ++i)
    unshown.emplace_back(network.sites[i].demand - floor_.demand_shown(network.members[i]), i);
  std::ranges::sort(unshown, std::greater{});
  unshown.resize(std::min(unshown.size(), context_.group.hostile_max()));
  for (const auto& [excess, i] : unshown) {
    if (excess > Rate{}) network.sites[i].demand = floor_.demand_shown(network.members[i]);
  }
  plan_.rate = std::clamp(plan::guarded_rates(network.sites)[0], plan_.rate, least);
  plan_.allowance = std::max(plan_.allowance, plan_.rate);
  plan_.ceiling = std::max(plan_.ceiling, plan_.rate);
}

Rate Planner::stream_max(const plan::Site& site) const {
  return context_.settings.relaying ? site.uplink : site.uplink / static_cast<double>(plan_.copies);
}

// The others slow down for a hampered member, which leaves room on the uplinks. Its own stream must not grow
// into that room, since it needs it for repairs. So it keeps the rate that it would have if it were healthy.
// Returns the most that we ourselves may send.
Rate Planner::restrain_hampered(Network& network) const {
  const Rate own_max = std::min(stream_max(network.sites[0]), context_.settings.stream_rate_max);
  if (network.hampered.empty()) return own_max;
  std::vector<plan::Site> healed = network.sites;
  for (const auto& [site, downlink] : network.hampered)
    healed[site].downlink = std::max(healed[site].downlink, downlink);
  const std::vector<Rate> fair = plan::guarded_rates(healed);
  for (const auto& [site, downlink] : network.hampered) network.sites[site].demand = fair[site];
  if (network.hampered.front().first != 0) return own_max;
  healed[0].demand = own_max;
  return plan::guarded_rates(healed)[0];
}

void Planner::find_bottlenecks(const Network& network) {
  Rate output_total;
  for (const plan::Site& site : network.sites) output_total += site.uplink;
  plan_.output_each = std::max(output_total / static_cast<double>(plan_.copies), kTrickle);

  plan_.intake_least = kUnlimited;
  plan_.checks_least = context_.report.checks;
  for (std::size_t i = 1; i < network.sites.size(); ++i) {
    plan_.checks_least = std::min(plan_.checks_least, context_.peer(network.members[i]).report.checks);
    if (network.sites[i].downlink >= plan_.intake_least) continue;
    plan_.intake_least = network.sites[i].downlink;
    plan_.limiting_member = network.members[i];
  }
}

void Planner::share_out(const Network& network) {
  const std::vector<Rate> fair = plan::guarded_rates(network.sites);
  plan_.fair_rates.assign(context_.peers.size(), Rate{});
  for (std::size_t i = 0; i < fair.size(); ++i) plan_.fair_rates[index_of(network.members[i])] = fair[i];
  plan_.total = std::accumulate(fair.begin(), fair.end(), Rate{});
  plan_.rate = fair[0];
  plan_.intake_free = kUnlimited;
  for (std::size_t i = 1; i < fair.size(); ++i)
    plan_.intake_free = std::min(plan_.intake_free, network.sites[i].downlink - (plan_.total - fair[i]));
}

// A member does not download its own stream. So where several downlinks are full, the optimum gives those
// members all that they ask for, and the other origins share what is left. Headers and headroom would then
// all come out of that small rest. So a member with a full downlink gives up that part too, down to the
// others' rate.
void Planner::find_squeeze(const Network& network) {
  const auto rate_of = [&](std::size_t i) { return plan_.fair_rates[index_of(network.members[i])]; };
  const auto load_of = [&](std::size_t i) { return (plan_.total - rate_of(i)) / network.sites[i].downlink; };
  plan_.squeezed_to.reset();
  if (load_of(0) < kDownlinkTight) return;

  bool another_is_full = false;
  std::optional<Rate> level;
  for (std::size_t i = 1; i < network.sites.size(); ++i) {
    const plan::Site& site = network.sites[i];
    if (load_of(i) > kAll) {
      another_is_full = true;
    } else if (rate_of(i) < site.demand * kAll && site.weight > 0) {
      level = std::max(level.value_or(kTrickle), rate_of(i) * (network.sites[0].weight / site.weight));
    }
  }
  if (another_is_full) plan_.squeezed_to = level;
}

// The allowance is our rate if we wanted all that we can send. The ceiling is the same, but with unlimited
// uplinks at the others: the relays' queues enforce that limit better than the plan can.
void Planner::find_headroom(std::vector<plan::Site> sites, Rate own_max) {
  sites[0].demand = own_max;
  plan_.allowance = std::max(plan::guarded_rates(sites)[0], kTrickle);
  for (std::size_t i = 1; i < sites.size(); ++i) sites[i].uplink = kUnlimited;
  plan_.ceiling = std::max(plan::guarded_rates(sites)[0], plan_.allowance);
  if (context_.group.members.size() == 1) plan_.allowance = plan_.ceiling = context_.settings.stream_rate_max;
}

// While this node is starting or cut off, it admits little. Later it may have to send all of that to each of
// the others itself, on top of its live stream.
void Planner::hold_back_if_isolated(Instant now) {
  const std::size_t others = context_.group.members.size() - 1;
  // The far members' keys come last, and in a small network each of them is much of the plan.
  const bool starting = now - started_ < context_.timing.first_meetings() &&
                        context_.neighbours.size() < std::min(others, kNeighboursEnough);
  if (context_.hears_enough(now) && !starting) return;

  plan_.isolated_at = now;
  const Rate affordable =
      std::max(context_.report.output / static_cast<double>(kIsolatedDivisor * others), kTrickle);
  plan_.ceiling = std::min(plan_.ceiling, affordable);
  plan_.allowance = std::min(plan_.allowance, plan_.ceiling);
}

// Each byte of our own stream takes one copy of our uplink, whoever makes the other copies.
// If no neighbour offers to relay, there are no first hops, and our own relay must carry the stream.
Rate Planner::relay_capacity() const {
  const Rate output = context_.report.output;
  const auto copies = static_cast<double>(plan_.copies);
  const bool relays = context_.settings.relaying && plan_.copies > 1;
  const bool is_helped = std::ranges::any_of(
      context_.neighbours, [&](MemberId id) { return context_.peer(id).report.offers_to_relay(); });
  const Rate beside_first_hops = relays ? (output - plan_.rate) / (copies - 1) : Rate{};
  return std::max({beside_first_hops, relays && is_helped ? Rate{} : output / copies, kTrickle});
}

void Planner::name_limit() {
  const Report& own = context_.report;
  const bool uplinks_full = plan_.total > plan_.output_each * kUplinkFull;
  const bool downlink_tight = plan_.total > plan_.intake_least * kDownlinkTight;
  plan_.downlink_overflows = downlink_tight && context_.peer(plan_.limiting_member).report.sees_loss;
  plan_.contended = uplinks_full || downlink_tight;
  if (plan_.allowance >= own.demand) {
    plan_.limit = Limit::kDemand;
  } else if (plan_.allowance >= context_.settings.stream_rate_max * kAll) {
    plan_.limit = Limit::kOperator;
  } else if (plan_.allowance >= own.output * kUplinkFull || !context_.settings.relaying) {
    plan_.limit = Limit::kOwnUplink;
  } else {
    plan_.limit = uplinks_full ? Limit::kUplinks : Limit::kDownlink;
  }
}

}  // namespace tallyrun::multicast
