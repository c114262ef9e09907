// Finds a link's capacity from the traffic on it, and follows it as it changes.
//
// While a queue stands on a link, what comes out of it is exactly its capacity. So we creep up until a
// short queue forms, read the capacity off, drain the queue, and start again just below. The longer no
// queue forms, the faster we climb.
#pragma once

#include <deque>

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
};

class Capacity {
 public:
  struct Tuning {
    Duration queue_tolerated;
    Duration reaction;    // from a change of rate() until a sample shows its effect
    double use_to_climb;  // a link that is used less than this says nothing about a higher rate
    double overshoot;     // how far above a sustainable rate a probe gets before its queue is seen
    bool bytes_include_lost;
  };

  // A hint of zero means "unknown".
  explicit Capacity(Rate hint);

  void on_sample(const LinkSample& sample, const Tuning& tuning, Instant now);

  // What to send now: a little around the capacity.
  Rate rate() const { return rate_; }
  // The capacity without the ripple of probing, for plans and for people.
  Rate steady() const;
  Instant congested_at() const { return congested_at_; }

 private:
  void watch_for_stall(Duration queue, const Tuning& tuning, Instant now);
  void end_draining();
  void climb(const LinkSample& sample, const Tuning& tuning);
  void take_aim(Duration queue, double loss, const Tuning& tuning, Instant now);
  bool queue_is_foreign() const;
  void on_standing_queue(bool overflowing, const Tuning& tuning, Instant now);
  void read_off(const LinkSample& busy, double loss, const Tuning& tuning, Instant now);
  void back_off(const LinkSample& busy, double loss, const Tuning& tuning, Instant now);

  Rate rate_;
  Rate measured_;
  Rate alone_;      // what the link carried before anyone else's traffic kept its queue full
  double aim_ = 1;  // the part of the capacity to restart from
  Instant aimed_at_ = kLongAgo;
  Instant overflowed_at_ = kLongAgo;
  Duration queue_at_aim_{};
  double climbed_;
  double loss_ambient_ = 0;
  std::deque<LinkSample> samples_;
  std::size_t busy_samples_ = 0;  // how many of the newest samples ended with a queue
  std::size_t lossy_samples_ = 0;
  bool draining_ = false;
  Instant draining_since_ = kLongAgo;
  Rate measured_before_;
  bool was_stall_ = false;
  Duration queue_last_{};
  Instant sampled_at_ = kLongAgo;
  Duration queue_peak_{}, yielded_{};
  Instant congested_at_ = kLongAgo;
  Instant halved_at_ = kLongAgo;
  Rate halved_from_;
};

}  // namespace tallyrun::measure
