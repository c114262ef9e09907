// Now and then we ask a neighbour, and somebody at random, how much they hold of every stream. That is
// how the tail of a dead origin spreads, and how a member learns of streams that it is cut off from.
#pragma once

#include "multicast/assembly/reassembler.h"

namespace tallyrun::multicast {

class Gossip {
 public:
  Gossip(const Context& context, Reassembler& reassembler, Outbox& outbox, Random& random)
      : context_{context}, outbox_{outbox}, random_{random}, reassembler_{reassembler} {}

  void ask();
  // `own_end`: how far our own stream is on its way.
  void on_query(MemberId from, Offset own_end, Instant now);
  void on_holdings(MemberId from, const Holdings& holdings, Instant now);

 private:
  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Reassembler& reassembler_;
  std::size_t turn_ = 0;
  std::map<MemberId, Instant> answered_;
};

}  // namespace tallyrun::multicast
