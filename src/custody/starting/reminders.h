// When a starting node repeats its claim to those who have not answered. What is sent to it before it has
// the sender's keys is lost, and among a thousand members the next heartbeat is seconds away.
#pragma once

#include "custody/state/periods.h"

namespace tallyrun::custody {

class Reminders {
 public:
  // Somebody has been heard, so the claim is on its way. Only the first call counts.
  void begin(const Periods& periods, Instant now) {
    if (ends_at_ != kNever) return;
    sent_at_ = now;
    ends_at_ = now + periods.exchange();
    look_again(periods, now);
  }

  Instant next_deadline() const { return due_; }
  // Whether to remind them now. The more are silent, the longer it waits: they may only be busy.
  bool take_turn(std::size_t silent, std::size_t peers, const Periods& periods, Instant now) {
    look_again(periods, now);
    if (2 * (now - sent_at_) * peers < periods.heartbeat * silent) return false;
    sent_at_ = now;
    return true;
  }

 private:
  // A key exchange takes three round trips.
  void look_again(const Periods& periods, Instant now) {
    const Duration pause = 3 * periods.round_trip;
    due_ = pause < periods.heartbeat && now < ends_at_ ? now + pause : kNever;
  }

  Instant sent_at_, due_ = kNever, ends_at_ = kNever;
};

}  // namespace tallyrun::custody
