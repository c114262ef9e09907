#pragma once

#include <deque>

#include "base/member_map.h"
#include "base/time.h"

namespace tallyrun::custody {

// An origin saves only while a majority has synced a recent value of its counter. So one that is
// cut off soon stops, and the peers can tell a copy of its disk that is older than a lease by its counter.
class Lease {
 public:
  struct Rise {
    std::uint64_t counter = 0;
    Instant at = kLongAgo;
    std::size_t peers = 0;  // that have synced it
  };

  // The counter was raised to `counter` just now.
  void on_raised(std::uint64_t counter, Instant now);
  void on_synced(MemberId peer, std::uint64_t counter);
  // A member that was removed will not answer a start, so what it has synced no longer counts.
  void forget(MemberId peer);
  // The latest rise that this many peers have synced.
  Rise renewal(std::size_t peers) const;

 private:
  std::deque<Rise> rises_;
  MemberMap<std::uint64_t> synced_;
};

}  // namespace tallyrun::custody
