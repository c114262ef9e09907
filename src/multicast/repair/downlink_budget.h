// Divides this node's downlink between the live streams, which the origins push, and repairs, which it pulls.
// It reports the live rate, and the origins slow down to it. That rate is the least that four things allow:
//
//   link      its measured capacity
//   host      what its disk and CPU can take, says planning/host_controller.h
//   backlog   missing bytes, which must come before the live bytes behind them fill the memory
//   collapse  a sudden fall of the link, after which a round trip of data is still coming at the old rate
//
// Repairs get what the live streams will leave. A node that cannot keep even those mutes the relays, and
// fetches everything. So does a laggard (laggards.h), which leaves the origins nearly all of its link.
// See journal/sharing-a-downlink.md.
#pragma once

#include <deque>

#include "measure/meter.h"
#include "multicast/repair/laggards.h"
#include "multicast/state/timing.h"
#include "multicast/wire/report.h"

namespace tallyrun::multicast {

class DownlinkBudget {
 public:
  // Rates count stream bytes.
  struct Inputs {
    Rate link, host = kUnlimited;
    Instant collapsed = kLongAgo, congested = kLongAgo;  // when the link last was
    Rate planned, planned_own;                           // for all origins, and for this node's own stream
    Rate floor;              // below which the origins would count this node as absent
    Rate asking;             // for repairs, lately
    Duration answer_time{};  // of the nearest holder
  };
  struct Backlog {
    std::uint64_t bytes = 0;  // missing and overdue
    Lag lag;
    bool has_just_returned = false;  // and may not know yet what is missing
    std::uint64_t room_bytes = 0;    // for live chunks, which must be kept until those are in
    bool outgrows_memory = false;
    bool below_floor = false;
    bool reaches_few = false;                             // some members, but under half
    std::uint64_t received_bytes = 0, dropped_bytes = 0;  // since the start: new ones, and for want of memory
  };
  struct Decision {
    Rate live, repairs;
    IntakeLimit reason = IntakeLimit::kLink;  // for the live rate
    bool behind = false, muted = false;
    bool flooded = false;   // the relays should only announce what they would have sent
    bool losing = false;    // a gap is a loss, and not a chunk on a slower way
    bool left_out = false;  // likewise, since the relays are not sending to this node yet
    bool urgent = false;    // this differs so much from the last that it cannot wait for a heartbeat
  };

  void on_live_bytes(std::size_t bytes) { live_bytes_ += bytes; }

  // Whenever it is due. `intake`: what the link and the host allow.
  void judge_backlog(const Backlog& backlog, Rate intake, const Timing& timing, Instant now);
  Instant backlog_due(const Timing& timing) const { return judged_at_ + timing.backlog_check(); }
  // At every poll.
  const Decision& decide(const Inputs& inputs, const Timing& timing, Instant now);
  const Decision& decision() const { return decision_; }

 private:
  struct Invitation {
    Rate rate;
    Instant at;
  };

  bool fetches_all() const { return muted_ || backlog_.reaches_few; }
  double live_part_catching_up() const;
  void judge_holders(Rate intake, bool was_behind, const Timing& timing, Instant now);
  Rate live_beside_backlog(Rate intake, Rate asking, const Timing& timing) const;
  Rate live_expected(const Inputs& inputs, const Timing& timing, Instant now);

  Decision decision_;

  Backlog backlog_;
  Instant judged_at_ = kLongAgo, lagged_at_ = kLongAgo;
  bool behind_ = false, muted_ = false, is_laggard_ = false;
  // What it really gets while it fetches all, as measured since the mark.
  Rate supply_limit_ = kUnlimited;
  Backlog mark_;
  Instant marked_at_;

  std::deque<Invitation> invitations_;
  measure::Meter live_{300ms};
  std::uint64_t live_bytes_ = 0;
  Rate live_told_;  // the highest live rate since the last urgent decision
  Instant urgent_at_ = kLongAgo;
};

}  // namespace tallyrun::multicast
