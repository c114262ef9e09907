#pragma once

#include <bitset>

#include "base/ids.h"
#include "base/rate.h"

namespace tallyrun::measure {

// Loss on this scale is never chance.
inline constexpr double kLossHeavy = 0.15;

// Counts of datagrams.
struct Losses {
  double received = 0, lost = 0;
  std::bitset<64> paths;  // that lost any, by member; in a large network, members share a bit

  // `more_lost` is negative for datagrams that were only overtaken.
  void add(MemberId peer, double more_received, double more_lost) {
    received += more_received;
    lost += more_lost;
    if (more_lost > 0) paths.set(index_of(peer) % paths.size());
  }
};

// What a link did since the sample before.
struct LinkSample {
  Duration span;   // as seen where the bytes leave the link
  Duration queue;  // at the end of the span
  double bytes = 0;
  double datagrams_received = 0;
  double datagrams_lost = 0;
  // Of an uplink, those two count only the probe peers' paths. This is far more, but up to a heartbeat older.
  Losses all_paths;
  Duration time_lost{};    // in which a late host left its uplink without work
  Duration passed_over{};  // the time since the last that no sample speaks for

  void append(const LinkSample& next) {
    span += next.span;
    queue = next.queue;
    bytes += next.bytes;
    datagrams_received += next.datagrams_received;
    datagrams_lost += next.datagrams_lost;
  }
  Rate rate() const { return Rate::of(bytes, span); }
  double loss() const { return datagrams_lost / std::max(1.0, datagrams_received + datagrams_lost); }
};

// A stretch of time in which a link was given more than it carries.
struct Overload {
  LinkSample stretch;
  double loss = 0;      // beyond the ambient; zero if there was only a queue
  bool choked = false;  // the link carries much less than it did a moment ago
};

// How closely a link can be watched and steered.
struct LinkTuning {
  Duration queue_tolerated;
  Duration reaction;    // from a change of our rate until a sample shows its effect
  double use_to_climb;  // a link that is used less than this says nothing about a higher rate
  double startup_gain;  // an unknown link is tried at this many times its use
  bool bytes_include_lost;
  bool may_be_shallow = false;            // the buffer may hold no more than the tolerated queue
  Duration jitter_max = Duration::max();  // on a busy link; more is the queueing of bursts
  Duration queue_elsewhere{};             // so long a one may stand on all the senders' uplinks at once
  std::size_t paths_to_convince = 0;      // loss on fewer may be their fault, or their members' pretence
  double loss_other_way = 1;              // of all that goes the opposite way over the same paths
};

}  // namespace tallyrun::measure
