// What the emulator counts. Everything is cumulative, and an offloaded packet counts as its segments.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tallyrun::lab::wan {

struct LinkCounters {
  std::uint64_t bytes = 0;  // Of whole IP packets that the queue took.
  std::uint64_t packets = 0;
  std::uint64_t dropped = 0;  // Packets that found the queue full.
};

// Of the datagrams from other hosts. One that is overtaken counts as lost too.
struct TrunkCounters {
  std::uint64_t received = 0;
  std::uint64_t lost = 0;
};

// How well the emulator kept its schedule. A packet counts once when it is read and once when it is written.
struct Lateness {
  std::uint64_t packets = 0;
  std::uint64_t over_1ms = 0;
  std::uint64_t over_10ms = 0;
  Duration worst{};

  void add(Duration late, std::uint64_t count) {
    *this += {count, late > 1ms ? count : 0, late > 10ms ? count : 0, late};
  }
  void operator+=(const Lateness& more) {
    packets += more.packets;
    over_1ms += more.over_1ms;
    over_10ms += more.over_10ms;
    worst = std::max(worst, more.worst);
  }
};

}  // namespace tallyrun::lab::wan
