// Now and then we ask a neighbour, and somebody at random, how much they hold of every stream. That is
// how the tail of a dead origin spreads, and how a member learns of streams that it is cut off from.
#pragma once

#include "base/random.h"
#include "multicast/assembly/reassembler.h"

namespace tallyrun::multicast {

class Gossip {
 public:
  Gossip(const Context& context, const Reassembler& reassembler, Outbox& outbox, Random& random)
      : context_{context}, outbox_{outbox}, random_{random}, reassembler_{reassembler} {}

  void ask();
  // `own_end`: how far our own stream is on its way.
  void on_query(MemberId from, Offset own_end, Instant now);
  // False for more than the member was asked for.
  bool admits_answer(MemberId from, const Holdings& holdings);

 private:
  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const Reassembler& reassembler_;
  std::size_t turn_ = 0;
  std::map<MemberId, Instant> answered_;
  std::map<MemberId, std::size_t> awaited_;  // how many streams it may still tell of
};

}  // namespace tallyrun::multicast
