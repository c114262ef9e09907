// The clock by which a node that catches up gives up on others. It stands still while the node itself cannot
// get on: while it is paused, hears no majority, or waits for its disk. That says nothing about anybody else.
#pragma once

#include <deque>

#include "engine/parts.h"

namespace tallyrun::engine {

class Vigil {
 public:
  explicit Vigil(const Parts& parts) : parts_{parts}, context_{parts.context} {}

  // Only while a majority is in touch. A tick is worth a heartbeat, however late it comes, or else nothing.
  [[nodiscard]] bool tick(Instant now) {
    if (is_disk_stalled(now)) return false;
    ticks_.push_back(now);
    const auto in_lease = static_cast<std::size_t>(context_.periods.lease() / context_.periods.heartbeat);
    for (; ticks_.size() > in_lease; ticks_.pop_front()) lease_ago_ = ticks_.front();
    return true;
  }

  // True of all times, until it has run for a lease.
  bool is_within_lease(Instant then) const { return then >= lease_ago_; }
  bool is_silent(MemberId peer) const { return !is_within_lease(parts_.fences.heard_at(peer)); }

 private:
  // The blocks that wait for it take the memory of all streams.
  bool is_disk_stalled(Instant now) const {
    const auto is_written = [&](MemberId origin) { return !parts_.replicator.idle(origin); };
    const auto has_grown = [&](MemberId origin) {
      return parts_.replicator.grew_at(origin) > now - context_.periods.exchange();
    };
    return std::ranges::any_of(context_.origins, is_written) &&
           std::ranges::none_of(context_.origins, has_grown);
  }

  const Parts& parts_;
  const custody::Context& context_;
  std::deque<Instant> ticks_;  // of the last lease
  Instant lease_ago_ = kLongAgo;
};

}  // namespace tallyrun::engine
