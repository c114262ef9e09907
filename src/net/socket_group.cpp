#include "net/socket_group.h"

#include <linux/filter.h>

namespace tallyrun::net {
namespace {

// shard_of, in classic BPF, which takes no privilege. A datagram too short to name a sender goes to the
// first.
absl::Status steer(const UdpSocket& socket, std::uint32_t self, std::uint32_t shards) {
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 1),
                         BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8),
                         BPF_STMT(BPF_MISC | BPF_TAX, 0),
                         BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
                         BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0),
                         BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, self, 0, 1),
                         BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, 1),
                         BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, shards),
                         BPF_STMT(BPF_RET | BPF_A, 0)};
  const sock_fprog program{std::size(steps), steps};
  if (setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) != 0)
    return absl::ErrnoToStatus(errno, "cannot share the peers out among sockets");
  return absl::OkStatus();
}

}  // namespace

SocketGroup::SocketGroup(MemberId self, Endpoint local, std::unique_ptr<UdpSocket> first)
    : self_{self}, local_{std::move(local)} {
  sockets_.push_back(std::move(first));
}

absl::Status SocketGroup::grow_to(std::size_t shards, std::size_t buffer_bytes) {
  const std::size_t before = size();
  if (shards <= before) return absl::OkStatus();
  absl::Status grown = add_sockets(shards, buffer_bytes);
  if (!grown.ok()) sockets_.resize(before);
  return grown;
}

absl::Status SocketGroup::add_sockets(std::size_t shards, std::size_t buffer_bytes) {
  sockets_.front()->share_port();
  while (size() < shards) {
    auto socket = UdpSocket::bind(local_, buffer_bytes, UdpSocket::Port::kShared);
    if (!socket.ok()) return socket.status();
    sockets_.push_back(*std::move(socket));
  }
  return steer(*sockets_.front(), index_of(self_), shards);
}

}  // namespace tallyrun::net
