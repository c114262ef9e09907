// The least that a peer must say to the node's custody: it renews the node's lease, and signs the same
// watermarks and floors as the node has.
#pragma once

#include "custody/talking/message.h"
#include "lab/member/stream.h"
#include "ledger/watermarks.h"

namespace tallyrun::lab::member {

class Custodian {
 public:
  Custodian(const ledger::Roster& roster, const Stream& own, MemberId self)
      : roster_{roster}, own_{own}, self_{self} {}

  // Once a heartbeat. `held`: of the node's stream.
  Bytes note(const ledger::Tip& held, Instant now);
  // Both return the replies.
  std::vector<Bytes> on_note(ByteView bytes);
  std::vector<Bytes> on_message(ByteView bytes);

  // The node counts this peer's stream as begun, and has itself settled.
  bool is_ready() const { return heard_ && heard_->echo.epoch == kIncarnation && heard_->settled; }
  Offset floor() const { return floors_.list.of(self_).tip.offset; }
  std::uint64_t blocks_trimmed_by_node() const { return heard_ ? heard_->floor : 0; }  // of its own stream
  // Where the oldest part of the stream begins that the node must still hold for a while.
  Offset oldest_kept() const { return waypoints_.empty() ? 0 : waypoints_.front().offset; }

 private:
  struct Waypoint {
    Offset offset = 0;
    Instant at;
  };
  // One of the node's lists, signed again.
  template <typename List>
  struct Echo {
    List list;
    Bytes encoded, arriving;
    std::uint64_t arriving_version = 0;
  };

  template <typename List>
  void take(Echo<List>& echo, const custody::Fragment& fragment);
  std::vector<Bytes> fragments_for(const custody::FragmentRequest& request) const;

  const ledger::Roster& roster_;
  const Stream& own_;
  const MemberId self_;
  std::optional<custody::Note> heard_;
  std::deque<Waypoint> waypoints_;  // within the retention
  Echo<ledger::Watermarks> watermarks_;
  Echo<ledger::FloorList> floors_;
};

}  // namespace tallyrun::lab::member
