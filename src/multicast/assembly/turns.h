// Which stream is the next to finish a block, when there is memory for only one.
//
// They take turns, so liars cannot pass the turn between themselves. A stream that has wasted its turn also
// lets the others go first for a while, so that most of the time goes to blocks that end.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::multicast {

class Turns {
 public:
  // Holds until the next turn is given.
  void ask(MemberId origin) { asking_.insert(origin); }
  void put_back(MemberId origin, Instant until) { places_[origin] = until; }

  // Somebody must have asked.
  MemberId give(Instant now) {
    const MemberId next = std::ranges::min(asking_, {}, [&](MemberId origin) { return place_of(origin); });
    asking_.clear();
    put_back(next, now);
    return next;
  }

 private:
  Instant place_of(MemberId origin) const { return places_.contains(origin) ? places_.at(origin) : kLongAgo; }

  std::set<MemberId> asking_;
  std::map<MemberId, Instant> places_;  // the earliest goes first
};

}  // namespace tallyrun::multicast
