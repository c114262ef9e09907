#include "lab/scoring/distance_floor.h"

#include <algorithm>
#include <map>
#include <set>

#include "ledger/quorum_share.h"
#include "scenario/voters.h"

namespace tallyrun::scoring {
namespace {

using scenario::Scenario;

// A site's region, and whether it votes.
using Kind = std::pair<std::size_t, bool>;

// Sites that are all alike.
struct Group {
  Kind kind;
  std::vector<std::size_t> sites;
  double sent = 0, relayed_max = 0;  // in MB/s of streams
};

// By the origin's group, and then by the relay's.
using Times = std::vector<std::vector<Duration>>;

std::vector<Group> groups_of(const Scenario& scenario, std::span<const std::size_t> voters) {
  const std::vector<plan::Site> sites = scenario.plan_at(scenario.warmup);
  const std::vector<Rate> rates = plan::fair_rates(sites);
  std::map<std::tuple<Kind, Rate, Rate>, Group> alike;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    const Kind kind{scenario.sites[site].region, std::ranges::binary_search(voters, site)};
    Group& group = alike.try_emplace({kind, sites[site].uplink, rates[site]}, Group{kind}).first->second;
    group.sites.push_back(site);
    group.sent += rates[site] / Rate::megabytes(1);
    group.relayed_max += sites[site].uplink / Rate::megabytes(1) / static_cast<double>(sites.size() - 1);
  }
  std::vector<Group> groups;
  for (auto& [key, group] : alike) groups.push_back(std::move(group));
  return groups;
}

Duration time_to_commit(const Scenario& scenario, std::span<const Group> groups,
                        std::span<const std::size_t> voters, std::size_t origin, std::size_t relay) {
  const auto way = [&](std::size_t from, std::size_t to) {
    return from == to ? 0s : scenario.round_trip(from, to) / 2;
  };
  const auto stored = [&](std::size_t site) {
    return site == origin ? 0s : way(origin, relay) + way(relay, site);
  };
  const std::size_t deciding = ledger::QuorumShare{}.of(voters.size()) - 1;
  Duration last{};
  std::vector<Duration> votes;
  for (const Group& readers : groups) {
    const std::size_t reader = readers.sites.back();  // an origin or a relay is the first of its group
    if (reader == origin) continue;
    votes.clear();
    for (const std::size_t voter : voters) votes.push_back(stored(voter) + way(voter, reader));
    std::ranges::nth_element(votes, votes.begin() + static_cast<std::ptrdiff_t>(deciding));
    last = std::max({last, stored(reader), votes[deciding]});
  }
  return last;
}

Times times_of(const Scenario& scenario, std::span<const Group> groups, std::span<const std::size_t> voters) {
  std::map<std::tuple<Kind, Kind, bool>, Duration> known;
  Times times;
  for (const Group& origins : groups) {
    std::vector<Duration>& row = times.emplace_back();
    for (const Group& relays : groups) {
      const auto [time, is_new] = known.try_emplace({origins.kind, relays.kind, &origins == &relays});
      if (is_new)
        time->second = time_to_commit(scenario, groups, voters, origins.sites.front(), relays.sites.front());
      row.push_back(time->second);
    }
  }
  return times;
}

// A maximum flow from the origins to the relays that serve them within a limit, which may only rise.
class Assignment {
 public:
  Assignment(std::span<const Group> groups, const Times& times)
      : times_{times}, flows_(groups.size(), std::vector<double>(groups.size())) {
    for (const Group& group : groups) {
      unsent_.push_back(group.sent);
      room_.push_back(group.relayed_max);
    }
  }

  double carried_within(Duration limit) {
    limit_ = limit;
    is_tried_.assign(room_.size(), false);
    for (std::size_t origin = 0; origin < unsent_.size(); ++origin) {
      while (unsent_[origin] > kNothing) {
        const double moved = push(origin, unsent_[origin]);
        if (moved == 0) break;
        unsent_[origin] -= moved;
        carried_ += moved;
        is_tried_.assign(room_.size(), false);
      }
    }
    return carried_;
  }

 private:
  static constexpr double kNothing = 1e-12;

  static double take(double& from, double rate) {
    from -= rate;
    return rate;
  }

  double push(std::size_t origin, double rate) {
    for (std::size_t relay = 0; relay < room_.size(); ++relay) {
      if (is_tried_[relay] || times_[origin][relay] > limit_) continue;
      is_tried_[relay] = true;
      const double moved = make_room(relay, rate);
      flows_[relay][origin] += moved;
      if (moved > 0) return moved;
    }
    return 0;
  }

  double make_room(std::size_t relay, double rate) {
    if (room_[relay] > kNothing) return take(room_[relay], std::min(rate, room_[relay]));
    for (std::size_t other = 0; other < unsent_.size(); ++other) {
      double& flow = flows_[relay][other];
      if (const double moved = flow > kNothing ? push(other, std::min(rate, flow)) : 0; moved > 0)
        return take(flow, moved);
    }
    return 0;
  }

  const Times& times_;
  Duration limit_{};
  std::vector<std::vector<double>> flows_;  // by relay, and then by origin
  std::vector<double> unsent_, room_;
  std::vector<bool> is_tried_;
  double carried_ = 0;
};

}  // namespace

DistanceFloor distance_floor(const Scenario& scenario) {
  const std::vector<std::size_t> voters = voters_of(scenario);
  const std::vector<Group> groups = groups_of(scenario, voters);
  const Times times = times_of(scenario, groups, voters);
  std::set<Duration> limits;
  for (const std::vector<Duration>& row : times) limits.insert(row.begin(), row.end());
  double sent = 0;
  for (const Group& group : groups) sent += group.sent;
  Assignment assignment{groups, times};
  auto limit = limits.begin();
  const auto next_quantile = [&](double part) {
    while (*limit != *limits.rbegin() && assignment.carried_within(*limit) < part * sent) ++limit;
    return *limit;
  };
  return {.p50 = next_quantile(0.5), .p99 = next_quantile(0.99)};
}

}  // namespace tallyrun::scoring
