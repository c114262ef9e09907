#include "quorum/joint.h"

namespace tallyrun::quorum {
namespace {

// Of those that are left of these voters. The newest voters have fewer than two of their quorums share.
std::size_t faulty_max(const Configuration& configuration, const Configuration& newest,
                       const std::set<MemberId>& removed) {
  const auto votes_no_more = [&](MemberId voter) {
    return !removed.contains(voter) && !std::ranges::binary_search(newest.voters, voter);
  };
  return 2 * newest.quorum - newest.voters.size() - 1 +
         std::ranges::count_if(configuration.voters, votes_no_more);
}

}  // namespace

JointConfiguration JointConfiguration::of(const Configuration& configuration) {
  return of({&configuration, 1}, configuration.digest(), {});
}

JointConfiguration JointConfiguration::of(std::span<const Configuration> configurations,
                                          const ledger::Digest& digest, const std::set<MemberId>& removed,
                                          const std::set<MemberId>& excused) {
  std::set<MemberId> voters;
  for (const Configuration& configuration : configurations)
    std::ranges::set_difference(configuration.voters, removed, std::inserter(voters, voters.end()));
  JointConfiguration joint{digest, {voters.begin(), voters.end()}};
  for (const Configuration& configuration : configurations) {
    std::vector<Seat> seats;
    for (const MemberId voter : configuration.voters) {
      if (const std::optional<Seat> seat = joint.seat_of(voter)) seats.push_back(*seat);
    }
    const std::size_t left = seats.size(), blocking = configuration.voters.size() - configuration.quorum + 1;
    if (left == 0) continue;
    std::size_t quorum = configuration.quorum;
    const std::size_t safe = blocking + faulty_max(configuration, configurations.back(), removed);
    for (const MemberId voter : configuration.voters)
      quorum -= quorum > safe && removed.contains(voter) && !excused.contains(voter) ? 1 : 0;
    for (const MemberId voter : configuration.voters)
      quorum -= quorum > blocking && excused.contains(voter) ? 1 : 0;
    joint.sets.push_back(
        {std::move(seats), std::min(quorum, left), std::min(blocking, left), configuration.weak_quorum()});
  }
  return joint;
}

std::optional<Seat> JointConfiguration::seat_of(MemberId member) const {
  const auto found = std::ranges::lower_bound(voters, member);
  if (found == voters.end() || *found != member) return std::nullopt;
  return static_cast<Seat>(found - voters.begin());
}

}  // namespace tallyrun::quorum
