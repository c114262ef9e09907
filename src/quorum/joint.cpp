#include "quorum/joint.h"

namespace tallyrun::quorum {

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
