#include "lab/wan/link.h"

#include <algorithm>

namespace tallyrun::lab::wan {

namespace {

// With one writer, it need not lock the bus.
void add(std::atomic<std::uint64_t>& counter, std::uint64_t more) {
  counter.store(counter.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
}

}  // namespace

std::optional<Instant> Link::admit(Packet& packet, Instant earliest, Instant now) {
  const Rate rate = this->rate();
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
  add(bytes_, packet.wire_bytes());
  add(packets_, packet.segments());
  free_at_ = start + rate.time_for(packet.wire_bytes());
  return std::max(free_at_, now);
}

}  // namespace tallyrun::lab::wan
