// Decides when this node counts as behind, and how much of the live streams it can then afford.
//
// Normally a part of the downlink is enough to outrun them. But a member that reaches only one or two
// others gets no more than those can spare, and then the origins must slow down to that.
#pragma once

#include "base/rate.h"

namespace tallyrun::multicast {

class CatchUp {
 public:
  struct Standing {
    std::uint64_t backlog_bytes = 0;   // missing and overdue
    std::uint64_t received_bytes = 0;  // of all streams, since this node started
    std::uint64_t room_bytes = 0;      // for live chunks, which must be kept until the backlog is in
    bool muted = false;
    bool reaches_few = false;  // some members, but under half
  };

  void update(const Standing& standing, Rate intake, Duration horizon, Instant now);

  bool is_behind() const { return behind_; }
  // What is left of the intake for the live streams.
  Rate for_live(Rate intake, Rate repairs) const;

 private:
  struct Mark {
    Instant at;
    std::uint64_t backlog_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  bool behind_ = false;
  double live_share_ = 1;
  Mark mark_;
  Rate limit_ = kUnlimited;
};

}  // namespace tallyrun::multicast
