// Where a commit waits for only a few voters, a relay sends them each chunk as it arrives, ahead of its
// queue. They are a committee, or else those of planning/pivots.h. Their votes then travel while the chunk
// waits for its round, and reach the others about when it does. The lane has no limit of its own: it holds
// only what the relay has admitted, and empties first. See journal/separate-machines.md.
#pragma once

#include "multicast/relay/fan_out.h"

namespace tallyrun::multicast {

class ExpressLane {
 public:
  ExpressLane(const Context& context, Random& random)
      : context_{context}, fan_out_{context, random, FanOut::Audience::kServedFirst} {}

  void choose_receivers(bool meets_everyone, bool losing, const ServedFirst& served_first, Instant now) {
    fan_out_.choose_receivers(meets_everyone, losing, served_first, now);
  }
  void add(const QueuedChunk& chunk) {
    if (chunk.served_first) queue_.add(chunk);
  }
  std::size_t size() const { return queue_.size(); }

  bool has_train() const { return !queue_.empty() || fan_out_.is_in_round(); }
  // It may be empty. `capacity` is the relay's.
  Train next_train(Rate capacity, RelayState state, Instant now);

  Instant announcement_due() const { return has_train() ? kNever : fan_out_.announcement_due(); }
  void announce(RelayState state, Instant now) { begin_round(0, state, now); }

 private:
  void begin_round(double bytes, RelayState state, Instant now);

  const Context& context_;
  FanOut fan_out_;
  RelayQueue queue_;
};

}  // namespace tallyrun::multicast
