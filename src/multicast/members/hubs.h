// A hub keeps a direct path to every member, and so can relay and carry control messages. In a small network
// all members are hubs. In a large one, that would take a key exchange for every pair, so members elect
// themselves, large uplinks first, until there are enough. But an uplink is only a member's word, so a few
// are hubs by lot, whatever the others say of themselves.
//
// A member whose answers stay overdue searches: it is a hub for so long, and tries every path that it has.
#pragma once

#include "base/random.h"
#include "multicast/members/bridge.h"

namespace tallyrun::multicast {

inline bool is_small(const Context& context) {
  return context.group.members.size() <= context.settings.all_hubs_up_to;
}

class HubElection {
 public:
  HubElection(const Context& context, Random& random) : context_{context}, random_{random} {}

  // `load`: the sum of all streams' planned rates. A hub steps down if larger ones do well without it.
  // Unless it `may_meet` everyone, a member steps in only where there are too few hubs to do without it.
  bool is_hub(Rate load, bool may_meet, Instant now);
  bool is_stranded() const { return bridge_.stranded(); }
  // Just elected or only searching, and still exchanging keys. It must not relay yet, since it would not
  // reach everybody.
  bool is_meeting(Instant now) const {
    if (!hub_) return searches_;
    return now - elected_ < context_.timing.liveness() &&
           context_.neighbours.size() + 1 < context_.group.members.size();
  }

 private:
  // The live members, this one included, and the sums of the others' uplinks.
  struct Census {
    double live = 1;
    std::size_t hubs = 0, hubs_reached = 0, larger_hubs = 0, hubs_unstranded = 0;
    Rate of_all, of_hubs, of_larger_hubs;
  };

  bool is_elected(Rate load, bool may_meet, Instant now);
  Rate enough() const;
  std::size_t fewest() const;
  Duration step_at(Rate uplink) const;
  bool is_drawn() const;
  Census take_census(Instant now) const;
  bool has_larger_hubs_to_spare(const Census& census) const;
  bool is_outclassed(const Census& census) const;
  bool is_needed(const Census& census, Rate load, bool may_meet, Instant now) const;
  bool is_surplus(const Census& census, Rate load) const;

  const Context& context_;
  Random& random_;
  Bridge bridge_;
  bool hub_ = false, searches_ = false;
  Instant overdue_since_ = kNever;
  Instant elected_ = kLongAgo;
  std::optional<Instant> turn_;
  Instant probation_ends_ = kLongAgo;
};

}  // namespace tallyrun::multicast
