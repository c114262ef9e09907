// What this node's copy of a block is worth as evidence that the block is older than a revocation.
//
// Only a renewal of its lease shows that a majority had no newer roster at a certain time: any other word of
// theirs may have waited in a socket while the node was paused. For three leases after that, an honest origin
// may still be saving under this roster. What the node takes later may be a thief's, so it says under which
// roster it took it, until a renewal shows that it has missed no revocation. That reservation
// is kept in the replicas' store, and gets there first: no crash or lost disk leaves a block without it.
#pragma once

#include <map>
#include <mutex>

#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class Vouching {
 public:
  explicit Vouching(const Context& context);

  // A majority had no newer roster at that time.
  void on_renewed(Instant at) { renewed_at_ = std::max(renewed_at_, at); }
  // From then on, a revocation that this node has not heard of may bind.
  Instant grace_ends_at() const;
  void on_taken(MemberId origin, std::uint64_t height, Instant now);
  // A job of the replicas' executor calls this before it appends blocks that have a reservation.
  absl::Status store();
  // The roster under which it took that block, if it cannot be sure that this was the latest. Otherwise zero.
  std::uint64_t reservation(MemberId origin, std::uint64_t height) const;
  // Whether a later roster than that has revoked a producer of the origin, or retired one of its keys.
  bool is_outdated(MemberId origin, std::uint64_t roster_version) const;
  void tick(Instant now);

 private:
  void reserve_all();
  void on_changed();
  void leave_trace();

  const Context& context_;
  bool has_trace_;
  std::map<MemberId, Reservation> reservations_;
  Instant renewed_at_ = kLongAgo;
  std::uint64_t roster_version_ = 0;  // as of the last tick
  bool is_storing_ = false;           // by a job of its own
  std::mutex mutex_;
  std::optional<Bytes> unstored_;  // under the mutex
};

}  // namespace tallyrun::custody
