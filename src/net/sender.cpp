#include "net/sender.h"

namespace tallyrun::net {

Sender::Sender(MemberId self, const SocketGroup& sockets, Counters& counters, Complain complain)
    : self_{self}, sockets_{sockets}, counters_{counters}, complain_{std::move(complain)} {}

void Sender::set_threads(std::size_t threads, std::size_t queue_bytes) {
  flush();
  sealers_.clear();
  const std::size_t count = std::max<std::size_t>(threads, 1);
  while (sealers_.size() < count)
    sealers_.emplace_back(Sealer::Settings{self_, threads > 0, queue_bytes / count},
                          sockets_[sealers_.size() % sockets_.size()], counters_, complain_);
}

void Sender::add(const Way& way, const LazyBytes& datagrams, std::size_t size) {
  sealers_[shard_of(way.session->peer, self_, sealers_.size())].add(way, datagrams, size);
}

void Sender::flush() {
  for (Sealer& sealer : sealers_) sealer.flush();
}

}  // namespace tallyrun::net
