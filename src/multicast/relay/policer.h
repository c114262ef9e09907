// Gives each of a relay's clients a fair share of its queue.
//
// An honest origin slows down when it hears that the queue is long, so a burst passes untouched. A queue
// that stays long shows that somebody does not. Whoever then sends more than an equal share is policed for
// a while: its excess is refused, which keeps the queue short enough for the others to go on at their rates.
#pragma once

#include <map>

#include "base/ids.h"
#include "measure/meter.h"
#include "multicast/state/timing.h"

namespace tallyrun::multicast {

class Policer {
 public:
  // Lengths are in bytes.
  struct Queue {
    Rate capacity;
    double length = 0;
    double target = 0;  // what origins steer it to
    double room = 0;    // until it is full
  };

  bool admits(MemberId client, std::size_t bytes, const Queue& queue, const Timing& timing, Instant now);
  void on_queued(MemberId client, std::size_t bytes, Instant now);
  void on_left(MemberId client, std::size_t bytes);

  bool is_policed(MemberId client, Instant now) const;
  Rate relayed_for(MemberId client, Instant now) const;

 private:
  struct Client {
    double held = 0;
    measure::Meter offered{2s}, queued{2s};  // over several of its bursts
    Instant policed_until = kLongAgo;
  };

  std::map<MemberId, Client> clients_;
  std::size_t holders_ = 0;      // clients with bytes in the queue
  Instant short_at_ = kLongAgo;  // when the queue was last seen to be short
};

}  // namespace tallyrun::multicast
