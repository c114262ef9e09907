#include "net/sender.h"

namespace tallyrun::net {

Sender::Sender(MemberId self, UdpSocket& socket, Counters& counters, Complain complain)
    : self_{self}, socket_{socket}, counters_{counters}, complain_{std::move(complain)} {}

void Sender::set_threads(std::size_t threads, std::size_t queue_bytes) {
  flush();
  sealers_.clear();
  const std::size_t count = std::max<std::size_t>(threads, 1);
  while (sealers_.size() < count)
    sealers_.emplace_back(Sealer::Settings{self_, threads > 0, queue_bytes / count}, socket_, counters_,
                          complain_);
}

void Sender::add(const Way& way, Slice datagrams, std::size_t size) {
  sealer_of(way.session->peer).add(way, std::move(datagrams), size);
}

void Sender::flush() {
  for (Sealer& sealer : sealers_) sealer.flush();
}

// Our own id is left out of the count, so that two peers never share one of two sealers.
Sealer& Sender::sealer_of(MemberId peer) {
  return sealers_[(index_of(peer) - (peer > self_ ? 1 : 0)) % sealers_.size()];
}

}  // namespace tallyrun::net
