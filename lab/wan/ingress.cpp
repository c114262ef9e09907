#include "lab/wan/ingress.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace tallyrun::lab::wan {
namespace {

// A site that floods must not keep the others waiting. This is still a million reads a second.
constexpr int kMostReadsInTurn = 256;

}  // namespace

Ingress::Ingress(Network& network, std::deque<Egress>& egresses, Trunk& trunk, FramePool& frames)
    : network_{network},
      switch_{egresses},
      trunk_{trunk},
      frames_{frames},
      poller_{::epoll_create1(EPOLL_CLOEXEC)} {}

void Ingress::watch(std::size_t site, int device) {
  epoll_event readable{.events = EPOLLIN, .data = {.u64 = ports_.size()}};
  TALLYRUN_CHECK(::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, device, &readable) == 0);
  ports_.push_back({site, device, polled_at_});
  ready_.resize(ports_.size());
}

void Ingress::collect(Lateness& lateness) {
  const Instant polled_before = std::exchange(polled_at_, Instant::clock::now());
  const int count = ::epoll_wait(poller_.get(), ready_.data(), static_cast<int>(ready_.size()), 0);
  for (int index = 0; index < count; ++index) {
    Port& port = ports_[ready_[index].data.u64];
    if (!port.left_unread) port.empty_at = std::max(port.empty_at, polled_before);
    drain(port, lateness);
  }
  trunk_.divert(flights_);
  switch_.hand_over(flights_);
}

void Ingress::drain(Port& port, Lateness& lateness) {
  for (int reads = 0; reads < kMostReadsInTurn; ++reads) {
    const MutableByteView room = frames_.room();
    const ssize_t size = ::read(port.device, room.data(), room.size());
    const Instant now = Instant::clock::now();
    port.left_unread = size > 0;
    if (!port.left_unread) {
      port.empty_at = now;
      return;
    }
    std::optional<Packet> packet = Packet::parse(frames_.keep(size));
    if (!packet) continue;
    lateness.add(now - port.empty_at, packet->segments());
    network_.send(port.site, std::move(*packet), port.empty_at, now, flights_);
  }
}

void Switch::hand_over(std::vector<Flight>& flights) {
  for (Flight& flight : flights) by_egress_[flight.to % egresses_.size()].push_back(std::move(flight));
  flights.clear();
  for (std::size_t index = 0; index < egresses_.size(); ++index) egresses_[index].expect(by_egress_[index]);
}

}  // namespace tallyrun::lab::wan
