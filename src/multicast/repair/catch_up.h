// Decides when this node counts as behind, and how much of the live streams it can then afford.
//
// Normally a part of the downlink is enough to outrun them. But a member that reaches only one or two
// others gets no more than those can spare, and then the origins must slow down to that.
#pragma once

#include "base/rate.h"

namespace tallyrun::multicast {

class CatchUp {
 public:
  // However far a member is behind, it leaves this part of its intake to the live streams.
  static constexpr double kLiveShareMin = 0.35;
  // Live streams and repairs together fill this much of it.
  static constexpr double kUse = 0.95;
  struct Standing {
    std::uint64_t backlog_bytes = 0;   // missing and overdue
    std::uint64_t received_bytes = 0;  // of all streams, since this node started
    std::uint64_t room_bytes = 0;      // for live chunks, which must be kept until the backlog is in
    bool muted = false;
    bool reaches_few = false;  // some members, but under half
  };

  void update(const Standing& standing, Rate intake, Duration round_trip_max, Instant now);

  Instant updated() const { return updated_; }
  bool is_behind() const { return behind_; }
  // What is left of the intake for the live streams, beside the repairs that are being asked for.
  Rate for_live(Rate intake, Rate asking) const;

 private:
  struct Mark {
    Instant at;
    std::uint64_t backlog_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  bool behind_ = false;
  double live_share_ = 1;
  Rate urgency_;  // the rate at which the backlog must come, if the room is to last
  Instant updated_ = kLongAgo;
  Mark mark_;
  Rate limit_ = kUnlimited;
};

}  // namespace tallyrun::multicast
