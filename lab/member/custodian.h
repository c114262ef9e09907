// The least that a peer must say to the node's custody: it renews the node's lease,
// releases and signs every proposal, and proposes the floors of its own stream. Once the node has signed
// one, it signs for all the other voters.
#pragma once

#include "custody/talking/message.h"
#include "lab/member/stream.h"
#include "ledger/floor.h"

namespace tallyrun::lab::member {

class Custodian {
 public:
  // `streams`: by member, with the keys. The node's is null.
  Custodian(const ledger::Roster& roster, std::span<const std::unique_ptr<Stream>> streams, MemberId self)
      : roster_{roster}, streams_{streams}, own_{*streams[index_of(self)]} {}

  // Once a heartbeat. `held`: of the node's stream.
  Bytes note(const ledger::Tip& held, Instant now);
  // Both return the replies.
  std::vector<Bytes> on_note(ByteView bytes);
  std::vector<Bytes> on_message(ByteView bytes);

  // The node counts this peer's stream as begun, and has itself settled.
  bool is_ready() const { return heard_ && heard_->echo.epoch == kIncarnation && heard_->settled; }
  Offset floor() const { return floor_.checkpoint.tip.offset; }
  std::uint64_t blocks_trimmed_by_node() const { return heard_ ? heard_->floor : 0; }  // of its own stream
  // Where the oldest part of the stream begins that the node must still hold for a while.
  Offset oldest_kept() const { return waypoints_.size() < 3 ? 0 : waypoints_[2].checkpoint.tip.offset; }

 private:
  struct Waypoint {
    ledger::Checkpoint checkpoint;
    Instant at;
  };

  void propose(Instant now);
  void sign(const custody::Fragment& proposal);
  Bytes answer(const custody::KeepingQuery& query) const;
  void make_floor(const ledger::Signature& nodes);
  std::vector<Bytes> fragments_for(const custody::FragmentRequest& request) const;

  const ledger::Roster& roster_;
  const ledger::Mark roster_mark_ = ledger::mark_of(roster_.digest());
  const std::span<const std::unique_ptr<Stream>> streams_;
  const Stream& own_;
  std::optional<custody::Note> heard_;
  std::deque<Waypoint> waypoints_;
  std::optional<ledger::Checkpoint> proposal_;
  ledger::Floor floor_;
  std::optional<custody::Keeping::Signed> signed_;  // the node's last proposal
};

}  // namespace tallyrun::lab::member
