// The voters whose word counts now: those of one configuration or, during a handover, of several. As in
// Raft's joint consensus, whatever takes a quorum then takes one in each.
#pragma once

#include "quorum/configuration.h"

namespace tallyrun::quorum {

// A voter's place among the voters.
using Seat = std::size_t;

// The v voters of one configuration, but for those that are no members any more.
struct VoterSet {
  std::vector<Seat> seats;
  std::size_t quorum = 0;       // q
  std::size_t blocking = 0;     // v - q + 1: every quorum has one of them
  std::size_t weak_quorum = 0;  // one of them is honest

  template <typename Predicate>
  std::size_t count(Predicate holds) const {
    return static_cast<std::size_t>(std::ranges::count_if(seats, holds));
  }
};

struct JointConfiguration {
  ledger::Digest digest{};       // votes and answers count only under the one that they were given under
  std::vector<MemberId> voters;  // by seat, and by rising id
  std::vector<VoterSet> sets;    // the oldest first

  static JointConfiguration of(const Configuration& configuration);
  // A removed voter's seat stays empty. It lowers its set's quorum, as long as that still shares a sound
  // voter with every whole quorum of the set. If the governors have removed so many that no quorum is left,
  // it takes all that are. Those that a last resort has removed are `excused`: the rest need only be so many
  // that every quorum has one of them.
  static JointConfiguration of(std::span<const Configuration> configurations, const ledger::Digest& digest,
                               const std::set<MemberId>& removed, const std::set<MemberId>& excused = {});

  std::optional<Seat> seat_of(MemberId member) const;
};

}  // namespace tallyrun::quorum
