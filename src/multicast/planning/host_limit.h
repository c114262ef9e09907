// What a late host can afford to send, or to take in.
//
// A limit is a guess that the lateness comes of this traffic, and the guess is checked. If the host has long
// carried only a small part of what it did and is late all the same, the cause is elsewhere: as a rule,
// another program. Then the limit is taken back, and that much lateness no longer counts.
#pragma once

#include "base/rate.h"

namespace tallyrun::multicast {

class HostLimit {
 public:
  // What the host did in one heartbeat.
  struct Reading {
    Duration span;
    Duration standing;  // the wait that this limit is to cure; see measure::Lateness
    Rate offered, passed;
  };
  struct Tuning {
    Duration tolerated;
    Duration reaction;     // until the others have followed a limit
    Rate least, link;      // between which a limit lies
    bool is_bold = false;  // too high a limit shows at once, and costs little
  };
  void follow(const Reading& reading, const Tuning& tuning);

  Rate rate() const { return rate_; }

 private:
  void fall(const Reading& reading, const Tuning& tuning, double load);
  void climb(Duration span, double load, const Tuning& tuning);
  void check_guess(const Reading& reading, const Tuning& tuning, double load);
  void lift();

  Rate rate_ = kUnlimited;
  Duration standing_{}, late_for_{}, punctual_for_{};
  Rate passed_most_;          // while the host was late, since the limit came into force
  Duration standing_most_{};  // likewise
  Duration deep_for_{};       // far below that rate
  Duration ambient_{};        // the lateness that this limit has failed to cure
};

}  // namespace tallyrun::multicast
