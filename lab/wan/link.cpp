#include "lab/wan/link.h"

#include <algorithm>

namespace tallyrun::lab::wan {

namespace {

// About the longest that a late host holds packets up.
constexpr Duration kUnusedMemory = 1s;

// With one writer, it need not lock the bus.
void add(std::atomic<std::uint64_t>& counter, std::uint64_t more) {
  counter.store(counter.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
}

}  // namespace

std::optional<Instant> Link::admit(Packet& packet, Instant earliest, Instant now) {
  const Rate rate = this->rate();
  if (now < now_ && rate.bytes_in(unused_) >= static_cast<double>(packet.wire_bytes())) {
    unused_ -= rate.time_for(packet.wire_bytes());
    count(packet);
    return std::max(free_at_, now_);
  }
  now = now_ = std::max(now, now_);
  const Instant start = std::max(free_at_, earliest);
  const Duration buffer_min = rate > Rate{} ? rate.time_for(buffer_bytes_min_) : 0s;
  const Duration room = std::max(buffer_, buffer_min) - (start - now);
  if (room < 0s || rate <= Rate{}) {
    add(dropped_, packet.segments());
    return std::nullopt;
  }
  const auto fitting = 1 + static_cast<std::size_t>(rate.bytes_in(room) / packet.wire_bytes_a_segment());
  if (fitting < packet.segments()) {
    add(dropped_, packet.segments() - fitting);
    packet = packet.take(fitting);
  }
  count(packet);
  const Duration busy = rate.time_for(packet.wire_bytes()), idle = std::min(start - free_at_, kUnusedMemory);
  unused_ = idle + scaled(unused_, std::max(0.0, 1 - ratio(idle + busy, kUnusedMemory)));
  free_at_ = start + busy;
  return std::max(free_at_, now);
}

void Link::count(const Packet& packet) {
  add(bytes_, packet.wire_bytes());
  add(packets_, packet.segments());
}

}  // namespace tallyrun::lab::wan
