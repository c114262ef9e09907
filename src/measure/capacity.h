// Finds a link's capacity from the traffic on it, and follows it as it changes.
//
// While a queue stands on a link, what comes out of it is exactly its capacity. So we creep up until a
// short queue forms, read the capacity off, drain the queue, and start again just below. The farther
// we get beyond that limit, the faster we climb. A link that drops in place of queueing is read off its
// losses, and tried more gently. A link that has fallen so far that nobody uses it is in time given another
// chance.
//
// An unknown link starts as in BBR: the rate is a multiple of what the link carries, until a queue forms.
#pragma once

#include "measure/cross_traffic.h"
#include "measure/jitter.h"
#include "measure/loss_spell.h"
#include "measure/loss_watch.h"
#include "measure/stall_watch.h"

namespace tallyrun::measure {

class Capacity {
 public:
  using Tuning = LinkTuning;

  // A hint of zero means "unknown".
  explicit Capacity(Rate hint);

  void on_sample(LinkSample sample, Tuning tuning, Instant now);

  // Nobody has told us the capacity, and no queue has shown it yet.
  bool is_starting() const { return starting_; }
  // While starting: try at least this.
  void suppose(Rate rate);

  // What to send now: a little around the capacity.
  Rate rate() const { return rate_; }
  // The capacity without the ripple of probing, for plans and for people.
  Rate steady() const;
  // How much of a delay may be no queue.
  Duration jitter() const { return jitter_.most(); }
  // The part of the datagrams that has lately been lost, on the link or beyond.
  double loss() const { return loss_watch_.loss(); }
  Instant congested_at() const { return congested_at_; }
  Instant overflowed_at() const { return std::max(overflowed_at_, collapse_.overflowed); }

  // A well-used link has lost much of its capacity, or a quiet one has been swamped, too fast for the usual
  // steering.
  struct Collapse {
    Instant noticed = kLongAgo;
    Instant overflowed = kLongAgo;  // when its buffer was first seen to
  };
  const Collapse& last_collapse() const { return collapse_; }

 private:
  // From an overload until its queue is gone.
  struct Drain {
    Instant since;
    Rate capacity_before, reading_before;
    bool was_starting;
    bool was_stall = false;
    bool is_collapse = false;
    LinkSample since_peak;  // its queue is the longest so far

    Rate at_peak;  // what the link carried then

    void follow(const LinkSample& sample);
    // A full link carries no more while its queue falls than while it rose.
    bool is_refuted() const;
  };

  LossWatch::Use use() const;
  bool was_well_used() const;
  bool is_hiccup(const Overload& overload, const Tuning& tuning) const;
  void back_off(const Overload& overload, const Tuning& tuning, Instant now);
  void watch_for_collapse(const Overload& overload, Instant now);
  Rate read_off(const Overload& overload, const Tuning& tuning, Instant now);
  void take_back();
  void restore(Rate capacity);
  void end_drain(const Tuning& tuning);
  void climb(const LinkSample& sample, const Tuning& tuning, Instant now);
  double growth(double reaction_seconds) const;
  void note_fall(Instant now);
  void drift_back(double seconds, Instant now);

  Jitter jitter_;
  OverloadDetector detector_;
  LossWatch loss_watch_;
  LossSpell loss_spell_;
  CrossTraffic cross_traffic_;
  StallWatch stall_watch_;

  Rate rate_;
  Rate measured_;
  bool starting_;
  double doubt_ = 0;    // the part by which `measured_` may be wrong
  bool drops_ = false;  // the link lost datagrams at a reading that confirmed the one before
  std::optional<Drain> drain_;
  Collapse collapse_;
  Instant congested_at_ = kLongAgo;
  Instant overflowed_at_ = kLongAgo;
  Instant fell_at_ = kLongAgo, first_fell_at_ = kLongAgo;  // in this spell of falls
  Rate fell_from_;
};

}  // namespace tallyrun::measure
