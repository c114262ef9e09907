// The clock by which a node takes others for silent. It stands still while the node itself is paused, or
// hears no majority: that says nothing about anybody else.
#pragma once

#include <deque>

#include "engine/parts.h"

namespace tallyrun::engine {

class Vigil {
 public:
  explicit Vigil(const Parts& parts) : parts_{parts}, context_{parts.context} {}

  // Only while a majority is in touch. A tick is worth a heartbeat, however late it comes.
  void tick(Instant now) {
    ticks_.push_front(now);
    ticks_.resize(std::min(ticks_.size(), 2 * ticks_in_lease() + 1));
  }

  // True of all times, until it has run for that long.
  bool is_within_two_leases(Instant then) const { return is_within(2 * ticks_in_lease(), then); }
  bool is_silent(MemberId peer) const { return !is_within(ticks_in_lease(), parts_.fences.heard_at(peer)); }
  // For so long that what only it holds is out of everybody's reach.
  bool is_gone(MemberId peer) const { return !is_within_two_leases(parts_.fences.heard_at(peer)); }

 private:
  std::size_t ticks_in_lease() const {
    return static_cast<std::size_t>(context_.periods.lease() / context_.periods.heartbeat);
  }
  bool is_within(std::size_t ticks, Instant then) const {
    return ticks >= ticks_.size() || then >= ticks_[ticks];
  }

  const Parts& parts_;
  const custody::Context& context_;
  std::deque<Instant> ticks_;  // the latest first
};

}  // namespace tallyrun::engine
