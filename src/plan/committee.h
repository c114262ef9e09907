// Which members should vote, if not all do. A commit waits for the votes of a quorum, so a few voters that
// lie between the large relays and the farthest readers shorten it, and fewer votes leave more room for data.
// But few voters bear few faults. So this is only a proposal, and one that outlives the loss of any region.
#pragma once

#include "ledger/quorum_share.h"
#include "plan/fair_rates.h"

namespace tallyrun::plan {

struct Geography {
  std::vector<std::size_t> region_of;              // by site
  std::vector<std::vector<Duration>> round_trips;  // by region; zero where unknown
};

// Sites, in order.
using Seats = std::vector<std::size_t>;

struct Appraisal {
  std::size_t seats = 0, quorum = 0;
  std::size_t away_max = 0, faulty_max = 0;
  std::size_t seats_in_a_region_max = 0;
  // By distance alone, from a relay to the commit at the last member. The mean goes by the relays' uplinks.
  Duration commit_mean{}, commit_max{};

  bool survives_any_region() const { return seats_in_a_region_max <= away_max; }
};

Appraisal appraise(const Seats& seats, std::span<const Site> sites, const Geography& geography,
                   ledger::QuorumShare share);

// As many seats as can survive the loss of any region, up to `seats_max`. None, if not even four can.
Seats propose_committee(std::size_t seats_max, std::span<const Site> sites, const Geography& geography,
                        ledger::QuorumShare share);

}  // namespace tallyrun::plan
