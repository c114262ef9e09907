// The part of its uplink that a host can afford to use. While datagrams wait too long in its socket, it is
// short of CPU, and sends less. To the other members that is a narrower link, so the origins admit less.
// See journal/host-backpressure.md.
#pragma once

#include "base/time.h"

namespace tallyrun::measure {

class Throttle {
 public:
  struct Inputs {
    Duration wait_intended;   // for which the host lets datagrams gather, to save work
    Duration wait_tolerated;  // beyond that
    double uplink_use = 1;
    double part_needed = 0;  // whatever the wait
  };

  void on_datagram(Duration waited) {
    waited_ += waited;
    ++datagrams_;
  }
  void poll(const Inputs& inputs, Instant now);

  double part() const { return part_; }
  // The usual wait of a datagram, beyond what is intended.
  Duration wait() const { return wait_; }

 private:
  Instant due_ = kLongAgo;
  Duration waited_{};
  int datagrams_ = 0;
  Duration mean_before_{}, wait_{};
  double part_ = 1;
};

}  // namespace tallyrun::measure
