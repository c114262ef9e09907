#include "plan/committee.h"

#include <algorithm>

#include "ledger/roster.h"
#include "quorum/counting.h"

namespace tallyrun::plan {
namespace {

// The search moves seats only among so many regions, and counts only their relays. That bounds its time.
constexpr std::size_t kRegionsSearched = 24;

// The regions that have sites, those with the most uplink first.
class Regions {
 public:
  // Of seats, for each of those.
  using Counts = std::vector<std::size_t>;

  Regions(std::span<const Site> sites, const Geography& geography) : sites_{sites}, geography_{geography} {
    regions_.resize(geography.round_trips.size());
    for (std::size_t site = 0; site < sites.size(); ++site) {
      Region& region = regions_[geography.region_of[site]];
      region.id = geography.region_of[site];
      region.uplinks += sites[site].uplink;
      region.sites.push_back(site);
    }
    std::erase_if(regions_, [](const Region& it) { return it.sites.empty(); });
    std::ranges::stable_sort(regions_, std::greater{}, &Region::uplinks);
    for (Region& region : regions_)
      std::ranges::stable_sort(region.sites, std::greater{},
                               [&](std::size_t it) { return sites[it].uplink; });
  }

  std::size_t size() const { return regions_.size(); }
  std::size_t sites_in(std::size_t region) const { return regions_[region].sites.size(); }
  // Of the site that gets the region's next seat.
  Rate next_uplink(const Counts& counts, std::size_t region) const {
    return sites_[regions_[region].sites[counts[region]]].uplink;
  }

  Counts count(const Seats& seats) const {
    Counts counts;
    for (const Region& region : regions_) {
      counts.push_back(
          std::ranges::count(seats, region.id, [&](std::size_t site) { return geography_.region_of[site]; }));
    }
    return counts;
  }

  // A voter sends to everybody, so each region's seats go to its largest uplinks.
  Seats fill(const Counts& counts) const {
    Seats seats;
    for (std::size_t region = 0; region < size(); ++region)
      std::ranges::copy(std::span{regions_[region].sites}.first(counts[region]), std::back_inserter(seats));
    std::ranges::sort(seats);
    return seats;
  }

  // The mean and the most, over the first so many regions' relays.
  std::pair<Duration, Duration> commit_times(const Counts& counts, std::size_t quorum,
                                             std::size_t relays) const {
    const auto counted = std::span{regions_}.first(std::min(relays, size()));
    Rate uplinks;
    for (const Region& relay : counted) uplinks += relay.uplinks;
    std::vector<std::size_t> voters;
    for (std::size_t region = 0; region < size(); ++region)
      voters.insert(voters.end(), counts[region], regions_[region].id);
    Duration mean{}, most{};
    for (const Region& relay : counted) {
      const Duration time = commit_time(relay.id, voters, quorum);
      mean += scaled(time, uplinks > Rate{} ? relay.uplinks / uplinks : 0);
      most = std::max(most, time);
    }
    return {mean, most};
  }

 private:
  struct Region {
    std::size_t id = 0;
    Rate uplinks;
    std::vector<std::size_t> sites;  // the largest uplink first
  };

  Duration commit_time(std::size_t relay, std::span<const std::size_t> voters, std::size_t quorum) const {
    const auto way = [&](std::size_t from, std::size_t to) { return geography_.round_trips[from][to] / 2; };
    Duration last{};
    std::vector<Duration> votes(voters.size());
    for (const Region& reader : regions_) {
      std::ranges::transform(voters, votes.begin(),
                             [&](std::size_t voter) { return way(relay, voter) + way(voter, reader.id); });
      last = std::max({last, way(relay, reader.id), quorum::reached_by(votes.size() - quorum + 1, votes)});
    }
    return last;
  }

  std::span<const Site> sites_;
  const Geography& geography_;
  std::vector<Region> regions_;
};

// Seats the largest uplinks, and then moves one seat at a time for as long as that shortens the mean commit.
class Search {
 public:
  Search(const Regions& regions, std::size_t seats, std::size_t quorum)
      : regions_{regions}, seats_{seats}, quorum_{quorum}, counts_(regions.size()) {}

  std::optional<Regions::Counts> run() {
    for (std::size_t seat = 0; seat < seats_; ++seat) {
      if (!seat_the_largest()) return std::nullopt;
    }
    while (move_a_seat()) continue;
    return counts_;
  }

 private:
  bool has_room(std::size_t region) const {
    return counts_[region] < std::min(seats_ - quorum_, regions_.sites_in(region));
  }

  bool seat_the_largest() {
    std::optional<std::size_t> best;
    const auto merit = [&](std::size_t it) {
      return std::pair{regions_.next_uplink(counts_, it), seats_ - counts_[it]};
    };
    for (std::size_t region = 0; region < regions_.size(); ++region) {
      if (has_room(region) && (!best || merit(*best) < merit(region))) best = region;
    }
    if (best) ++counts_[*best];
    return best.has_value();
  }

  bool move_a_seat() {
    const auto mean_of = [&](const Regions::Counts& it) {
      return regions_.commit_times(it, quorum_, kRegionsSearched).first;
    };
    const std::size_t searched = std::min(regions_.size(), kRegionsSearched);
    Regions::Counts best = counts_;
    Duration shortest = mean_of(best);
    for (std::size_t from = 0; from < searched; ++from) {
      for (std::size_t to = 0; to < searched && counts_[from] > 0; ++to) {
        if (!has_room(to)) continue;
        Regions::Counts moved = counts_;
        --moved[from], ++moved[to];
        if (const Duration mean = mean_of(moved); mean < shortest) best = moved, shortest = mean;
      }
    }
    return std::exchange(counts_, best) != best;
  }

  const Regions& regions_;
  std::size_t seats_, quorum_;
  Regions::Counts counts_;
};

}  // namespace

Appraisal appraise(const Seats& seats, std::span<const Site> sites, const Geography& geography,
                   ledger::QuorumShare share) {
  const Regions regions{sites, geography};
  const Regions::Counts counts = regions.count(seats);
  const std::size_t quorum = share.of(seats.size());
  const auto [mean, most] = regions.commit_times(counts, quorum, regions.size());
  return {.seats = seats.size(),
          .quorum = quorum,
          .away_max = seats.size() - quorum,
          .faulty_max = std::min(2 * quorum - seats.size() - 1, quorum::hostile_max(seats.size())),
          .seats_in_a_region_max = std::ranges::max(counts),
          .commit_mean = mean,
          .commit_max = most};
}

Seats propose_committee(std::size_t seats_max, std::span<const Site> sites, const Geography& geography,
                        ledger::QuorumShare share) {
  const Regions regions{sites, geography};
  for (std::size_t seats = std::min(seats_max, ledger::kVotersMax); seats >= ledger::kVotersMin; --seats) {
    if (const auto counts = Search{regions, seats, share.of(seats)}.run()) return regions.fill(*counts);
  }
  return {};
}

}  // namespace tallyrun::plan
