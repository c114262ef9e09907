// Among many members, somebody's host or link is always in trouble, and origins that followed the narrowest
// receiver at once would always be slow. So a few receivers count as taking in nearly what they usually do.
// They fall behind meanwhile, and catch up later. Trouble that lasts becomes the usual, and slows the
// origins. See journal/where-the-time-goes.md.
#pragma once

#include <span>

#include "base/member_map.h"
#include "multicast/state/context.h"
#include "plan/fair_rates.h"

namespace tallyrun::multicast {

class Dips {
 public:
  explicit Dips(const Context& context, Instant now) : context_{context}, updated_at_{now} {}

  // The live members, each with its intake as its downlink. Raises those that have dipped.
  void bridge(std::span<const MemberId> members, std::span<plan::Site> sites, Instant now);

 private:
  Rate kept_up_with(std::span<const MemberId> members, std::span<const plan::Site> sites) const;

  const Context& context_;
  MemberMap<Rate> usual_;  // a mean that begins at zero
  Instant updated_at_;
};

}  // namespace tallyrun::multicast
