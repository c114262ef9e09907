#pragma once

#include "base/rate.h"

namespace tallyrun::measure {

// What a link did since the sample before.
struct LinkSample {
  Duration span;   // as seen where the bytes leave the link
  Duration queue;  // at the end of the span
  double bytes = 0;
  double datagrams_received = 0;
  double datagrams_lost = 0;
  bool lost_on_one_path = false;  // which may be that path's fault, or a sender's pretence

  Rate rate() const { return Rate::of(bytes, span); }
  double loss() const { return datagrams_lost / std::max(1.0, datagrams_received + datagrams_lost); }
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
};

}  // namespace tallyrun::measure
