// Lets received blocks and votes gather, and hands them over together, as a network card coalesces its
// interrupts. Most of what they cost is paid once for each hand-over: waking the threads that write, sync and
// deliver, and fetching their code and state into the cache. Many blocks also fill the vector lanes that
// check them. After a quiet spell nothing waits. See journal/small-rates.md.
#pragma once

#include "multicast/interface/events.h"

namespace tallyrun::multicast {

class Coalescer {
 public:
  // What waits stays in `pending`, where a candidate can still be voided.
  explicit Coalescer(Actions& pending) : pending_{pending} {}

  // The blocks of that sync may commit now, so the votes go with them, and a subscriber wakes once for both.
  void on_sync_ended() { awaits_sync_ = false, votes_due_ = kLongAgo; }
  [[nodiscard]] Actions take_due(const Pace& pace, Instant now);
  Instant next_deadline() const;

 private:
  Actions& pending_;
  Instant blocks_due_ = kLongAgo, votes_due_ = kLongAgo;
  bool awaits_sync_ = false;  // otherwise votes have nothing to wait for
};

}  // namespace tallyrun::multicast
