#pragma once

#include <atomic>
#include <optional>

#include "base/rate.h"
#include "lab/wan/counters.h"
#include "lab/wan/packet.h"

namespace tallyrun::lab::wan {

// A drop-tail queue before a wire. It holds no packets: it knows when the wire will be free, and so when each
// packet will leave. One thread admits; any may set the rate and read the counters.
class alignas(64) Link {
 public:
  // The queue holds `buffer` at the current rate, and at least `buffer_bytes_min`.
  Link(Rate rate, Duration buffer, std::size_t buffer_bytes_min = 0)
      : rate_{rate}, buffer_{buffer}, buffer_bytes_min_{buffer_bytes_min} {}

  Rate rate() const { return rate_.load(std::memory_order_relaxed); }
  void set_rate(Rate rate) { rate_ = rate; }
  LinkCounters counters() const { return {bytes_, packets_, dropped_}; }

  // Takes the segments that fit, cuts the others off `packet`, and says when the last will have left.
  // The packet came between `earliest` and `now`. The wire may be used from the former, so that a packet
  // that was noticed late leaves no queue behind that a real link would not have had.
  // One that the real network has held up comes with an earlier `now` than the last. It gets the time that
  // the wire has lately left unused.
  std::optional<Instant> admit(Packet& packet, Instant earliest, Instant now);

 private:
  void count(const Packet& packet);

  std::atomic<Rate> rate_;
  Duration buffer_;
  std::size_t buffer_bytes_min_;
  // Apart from the rate, which every sender to the site reads.
  alignas(64) Instant free_at_ = kLongAgo;
  Instant now_ = kLongAgo;  // the latest so far
  Duration unused_{};       // of the wire's time, lately
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::uint64_t> packets_ = 0;
  std::atomic<std::uint64_t> dropped_ = 0;
};

}  // namespace tallyrun::lab::wan
