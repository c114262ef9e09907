// An origin saves only while a quorum of the voters has echoed a recent value of its counter. So one that is
// cut off, or that a later start has replaced, soon stops giving receipts. No commit depends on this.
#pragma once

#include <deque>

#include "base/member_map.h"
#include "base/time.h"

namespace tallyrun::custody {

class Lease {
 public:
  struct Rise {
    std::uint64_t counter = 0;
    Instant at = kLongAgo;
    std::size_t voters = 0;  // that have echoed it
  };

  // The counter was raised to `counter` just now.
  void on_raised(std::uint64_t counter, Instant now);
  void on_echo(MemberId voter, std::uint64_t counter);
  // It votes no more.
  void forget(MemberId member);

  // The latest rise that this many others have echoed.
  Rise renewal(std::size_t voters) const;

 private:
  std::deque<Rise> rises_;
  MemberMap<std::uint64_t> echoed_;
};

}  // namespace tallyrun::custody
