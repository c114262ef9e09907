// What the probes exchanged with one peer tell about the way there and back.
// The two clocks need not agree: only changes in a one-way delay are used.
#pragma once

#include <cstdint>
#include <optional>

#include "measure/recent_minimum.h"

namespace tallyrun::measure {

// Microseconds on somebody's monotonic clock, wrapping around.
using Tick = std::uint32_t;
// How far a moment may move on its way through ticks and back.
inline constexpr Duration kTickError = 2us;

struct Probe {
  // The last probe that came the other way, and the datagrams that came and were lost up to it.
  struct Echo {
    Tick sent = 0;
    Tick arrived = 0;
    std::uint32_t received = 0;
    std::uint32_t lost = 0;
  };
  Tick sent = 0;
  bool wants_echo = false;
  std::optional<Echo> echo;
};

// How one of our probes fared, and the datagrams since the probe before.
struct EchoedProbe {
  Instant sent;
  Duration queue;  // delay above the least ever seen on this way
  double received = 0;
  double lost = 0;
};

class Path {
 public:
  struct News {
    Duration queue_inbound;
    std::optional<EchoedProbe> outbound;
  };

  Probe probe(bool wants_echo, Instant now) const;
  void on_datagram(int missed, std::uint32_t count = 1);
  News on_probe(const Probe& probe, Instant arrived);

  bool measured() const { return round_trip_.known(); }
  // The first echoes come while a node is starting, and at its busiest.
  bool settled() const { return echoes_ > kEchoesOfStart; }
  Duration round_trip() const { return measured() ? round_trip_.value() : 0s; }
  // When we sent the newest probe that the peer has echoed: both ways worked after that.
  Instant confirmed() const { return confirmed_; }

 private:
  static constexpr std::uint64_t kEchoesOfStart = 3;

  class OneWay {
   public:
    Duration queue(Tick sent, Tick arrived, Instant now);
    // The last queue was at most this long. If it seemed longer, the two clocks have drifted apart.
    void bound(Duration queue_max, Instant now);

   private:
    std::optional<Tick> first_;
    RecentMinimum least_;
    Duration last_{};
    Instant bounded_at_ = kLongAgo;
  };

  std::optional<EchoedProbe> on_echo(const Probe::Echo& echo, Tick replied, Instant arrived);

  OneWay inbound_, outbound_;
  RecentMinimum round_trip_;
  Instant confirmed_ = kLongAgo;
  std::uint64_t echoes_ = 0;
  std::uint32_t received_ = 0, lost_ = 0;
  std::uint32_t lost_most_ = 0;  // of ours, that the peer has told of
  std::optional<Probe::Echo> to_echo_, last_echo_;
};

}  // namespace tallyrun::measure
