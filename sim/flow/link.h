#pragma once

#include <optional>

#include "base/rate.h"

namespace tallyrun::sim::flow {

// One direction of an edge link or a narrow path, with a drop-tail queue. Times count from the start of the
// run. A policer is a token bucket: it drops the same packets, and passes the others at once.
class Link {
 public:
  explicit Link(Duration buffer, bool polices = false) : buffer_{buffer}, polices_{polices} {}

  void set_rate(Rate rate, Duration now) {
    capacity_before_ = capacity_until(now);
    rate_since_ = now;
    rate_ = rate;
  }
  void set_buffer(Duration buffer) { buffer_ = buffer; }
  Rate rate() const { return rate_; }
  // The bytes that it could have carried so far.
  double capacity_until(Duration now) const { return capacity_before_ + rate_.bytes_in(now - rate_since_); }
  Duration queue(Duration now) const { return std::max(Duration{}, free_at_ - now); }

  // When the packet's last bit has passed; nothing if the queue is full.
  std::optional<Duration> pass(std::size_t bytes, Duration now) {
    if (queue(now) > buffer_) return std::nullopt;
    free_at_ = std::max(free_at_, now) + rate_.time_for(static_cast<double>(bytes));
    return polices_ ? now : free_at_;
  }

 private:
  Duration buffer_;
  bool polices_;
  Rate rate_;
  Duration rate_since_{};
  double capacity_before_ = 0;
  Duration free_at_{};
};

}  // namespace tallyrun::sim::flow
