// Chooses the three peers whose echoes measure our uplink. The nearest answer soonest.
//
// Three can lie together, and tell of a queue or of losses that are not there. So a fall to under half of
// what the uplink was believed to be is put to the next three, and so on, until more have seen it than may be
// lying. Honest ones see nothing, and stay, and the estimate climbs back.
#pragma once

#include <map>

#include "measure/capacity.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

class ProbePeers {
 public:
  static constexpr std::size_t kCount = 3;  // the fewest among which a majority can outvote one bad path

  explicit ProbePeers(const Context& context);

  // Once a heartbeat.
  void choose(const measure::Capacity& uplink, Instant now);
  const std::vector<MemberId>& chosen() const { return chosen_; }

 private:
  void question_fall(const measure::Capacity& uplink, Instant now);

  const Context& context_;
  std::vector<MemberId> chosen_;
  Rate believed_;
  Instant asked_at_ = kLongAgo;  // when the present three were first asked about this fall
  std::size_t witnesses_ = 0;    // of it
  std::map<MemberId, Instant> set_aside_until_;
};

}  // namespace tallyrun::multicast
