// Which stream is the next to finish a block, when there is memory for only one.
//
// They take turns, so liars cannot pass the turn between themselves. A stream that has wasted its turn also
// lets the others go first for a while, so that most of the time goes to blocks that end.
//
// Nothing tells a slow origin from one that drags its feet, so a turn that others wait for has a term. A
// stream that outstays it rests for longer, with only the turns that nobody wants. Its next term is twice as
// long.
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
  void put_back(MemberId origin, Instant until) { places_[origin] = std::max(place_of(origin), until); }

  bool is_resting(MemberId origin, Instant now) const {
    return overstays_.contains(origin) && now < overstays_.at(origin).rests_until;
  }
  // How many times the first term its present one is.
  int terms_of(MemberId origin) const {
    return overstays_.contains(origin) ? overstays_.at(origin).terms : 1;
  }
  void on_overstayed(MemberId origin, Instant rests_until) {
    overstays_[origin] = {std::min(2 * terms_of(origin), kTermsMax), rests_until};
    put_back(origin, rests_until);
  }
  void on_block_ended(MemberId origin) {
    if (const auto found = overstays_.find(origin); found != overstays_.end()) found->second.terms = 1;
  }

  // Somebody must have asked.
  MemberId give(Instant now) {
    const MemberId next = std::ranges::min(asking_, {}, [&](MemberId origin) { return place_of(origin); });
    asking_.clear();
    put_back(next, now);
    return next;
  }

 private:
  static constexpr int kTermsMax = 256;
  struct Overstay {
    int terms = 1;
    Instant rests_until;
  };

  Instant place_of(MemberId origin) const { return places_.contains(origin) ? places_.at(origin) : kLongAgo; }

  std::set<MemberId> asking_;
  std::map<MemberId, Instant> places_;  // the earliest goes first
  std::map<MemberId, Overstay> overstays_;
};

}  // namespace tallyrun::multicast
