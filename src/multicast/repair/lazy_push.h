// Each member follows three neighbours. They tell it, several times a round trip, how far they have each
// stream (the IHAVE of Plumtree and gossipsub). A relay sends to near members at nearly the same time. So
// what a neighbour has and we lack was lost, or is stuck on a bad path, and can be asked for at once.
//
// Unlike a relay's announcement, this does not travel on the path that lost the datagram, and needs nothing
// to follow it. So it also finds long runs of losses, and the loss of a stream's last datagram.
#pragma once

#include "multicast/assembly/reassembler.h"
#include "multicast/relay/relay.h"

namespace tallyrun::multicast {

class LazyPush {
 public:
  LazyPush(const Context& context, const Reassembler& reassembler, const Relay& relay, Outbox& outbox)
      : context_{context}, reassembler_{reassembler}, relay_{relay}, outbox_{outbox} {}

  // Chooses whom we follow, and finds who follows us.
  void on_plan(Instant now);
  bool follows(MemberId member) const { return std::ranges::find(followed_, member) != followed_.end(); }

  void poll(Instant now);
  Instant next_deadline() const { return followers_.empty() ? kNever : due_; }

 private:
  const Context& context_;
  const Reassembler& reassembler_;
  const Relay& relay_;
  Outbox& outbox_;
  std::vector<MemberId> followed_, followers_;
  bool follower_sees_loss_ = false;
  std::vector<Offset> told_;  // by origin
  Instant due_ = kLongAgo;
};

}  // namespace tallyrun::multicast
