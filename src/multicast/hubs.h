// A hub keeps a direct path to every member, and so can relay and carry posts. In a small network all
// members are hubs. In a large one, that would take a key exchange for every pair, so members elect
// themselves, large uplinks first, until there are enough.
#pragma once

#include "multicast/context.h"

namespace tallyrun::multicast {

inline bool is_small(const Group& group) { return group.members.size() <= 96; }

class HubElection {
 public:
  explicit HubElection(Context& context) : context_{context} {}

  // `load`: the sum of all streams' planned rates. A hub steps down if larger ones do well without it.
  bool is_hub(Rate load, Instant now);
  // Just elected, and still exchanging keys. What it relayed now, the rest would miss for a whole heartbeat.
  bool is_meeting(std::size_t live_peers, Instant now) const {
    return hub_ && now - elected_ < context_.timing.liveness() && context_.neighbours.size() < live_peers;
  }

 private:
  // The live members, this one included, and the sums of the others' uplinks.
  struct Census {
    double live = 1;
    Rate of_all, of_hubs, of_larger_hubs;
  };

  Census take_census(Instant now) const;
  bool is_needed(const Census& census, Rate load) const;
  bool is_surplus(const Census& census, Rate load) const;

  Context& context_;
  bool hub_ = false;
  Instant elected_ = kLongAgo;
  std::optional<Instant> turn_;
};

}  // namespace tallyrun::multicast
