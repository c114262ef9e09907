#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace tallyrun::node {

// When the engine's thread next reads its socket. Waking costs more than handling a datagram, so while they
// keep coming they are left to gather. The kernel stamps their arrival, so no measurement suffers.
class Gathering {
 public:
  // How long the engine lets a datagram wait.
  struct Bounds {
    Duration in_heavy_traffic;
    Duration in_a_trickle;
  };

  // After a turn that read the socket.
  void on_read(std::size_t received, std::size_t sent, Bounds bounds, Instant now) {
    constexpr std::size_t kWorthATurn = 32;
    // A lone datagram is handled at once. Gathering begins with the second.
    const bool keeps_coming = received + sent > 0 && now - std::exchange(last_traffic_, now) < 3 * span_;
    span_ = span_ * kWorthATurn / std::max(received, kWorthATurn / 2);
    span_ = std::max(bounds.in_heavy_traffic, std::min(span_, bounds.in_a_trickle));
    if (keeps_coming) until_ = now + span_;
  }

  Duration span() const { return span_; }
  Instant until() const { return until_; }

 private:
  Duration span_{};
  Instant last_traffic_ = kLongAgo;
  Instant until_ = kLongAgo;
};

}  // namespace tallyrun::node
