// Several sockets on one port. The kernel picks one for each datagram by the sender that its seal names, so a
// peer stays with one socket, whichever address and port it sends from.
#pragma once

#include "base/ids.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

// Our own id is left out of the count, so that two peers never share one of two shards.
inline std::size_t shard_of(MemberId peer, MemberId self, std::size_t shards) {
  return (index_of(peer) - (peer > self ? 1 : 0)) % shards;
}

class SocketGroup {
 public:
  // `first` was bound alone, so no other process has the port.
  SocketGroup(MemberId self, Endpoint local, std::unique_ptr<UdpSocket> first);

  std::size_t size() const { return sockets_.size(); }
  // It stays where it is when the group grows.
  UdpSocket& operator[](std::size_t shard) const { return *sockets_[shard]; }

  // What has arrived already stays where it is. After a failure, the group is as it was.
  absl::Status grow_to(std::size_t shards, std::size_t buffer_bytes);

 private:
  absl::Status add_sockets(std::size_t shards, std::size_t buffer_bytes);

  const MemberId self_;
  const Endpoint local_;
  std::vector<std::unique_ptr<UdpSocket>> sockets_;
};

}  // namespace tallyrun::net
