#include "lab/wan/egress.h"

#include <sys/uio.h>

#include <iterator>

namespace tallyrun::lab::wan {

void Egress::expect(std::vector<Flight>& flights) {
  if (flights.empty()) return;
  const std::lock_guard lock{mutex_};
  std::move(flights.begin(), flights.end(), std::back_inserter(expected_));
  flights.clear();
}

void Egress::deliver(Lateness& lateness) {
  const Instant now = Instant::clock::now();
  collect_expected();
  while (std::optional<Flight> flight = in_core_.take_due(now)) {
    if (network_.receive(*flight)) on_downlinks_.add(std::move(*flight));
  }
  while (std::optional<Flight> flight = on_downlinks_.take_due(now)) {
    order_.emplace_back(flight->to, due_.size());
    due_.push_back(*std::move(flight));
  }
  write_due(lateness);
}

// A write mostly waits for memory: for its site's routes and socket, and for a frame that was read long ago.
// So it goes site by site, and the next frame is fetched meanwhile.
void Egress::write_due(Lateness& lateness) {
  std::ranges::sort(order_);
  for (std::size_t turn = 0; turn < order_.size(); ++turn) {
    if (turn + 1 < order_.size()) due_[order_[turn + 1].second].packet.prefetch();
    const Flight& flight = due_[order_[turn].second];
    write(flight);
    lateness.add(Instant::clock::now() - flight.due, flight.packet.segments());
  }
  order_.clear();
  due_.clear();
}

void Egress::collect_expected() {
  if (const std::lock_guard lock{mutex_}; !expected_.empty()) expected_.swap(collected_);
  for (Flight& flight : collected_) in_core_.add(std::move(flight));
  collected_.clear();
}

void Egress::write(const Flight& flight) {
  const auto part = [](ByteView bytes) {
    return iovec{const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  };
  Packet::HeaderRoom room;
  const iovec frame[] = {part(flight.packet.headers(room)), part(flight.packet.payload())};
  const bool written = ::writev(sites_[flight.to].device(), frame, std::size(frame)) > 0;
  // A site that is out of memory loses the packet, as a real host would. A malformed frame is our fault.
  TALLYRUN_CHECK(written || errno != EINVAL);
}

}  // namespace tallyrun::lab::wan
