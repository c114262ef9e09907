#include "lab/load/connection.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace tallyrun::lab {

absl::StatusOr<sockaddr_in> resolve(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (colon == std::string::npos || ::getaddrinfo(address.substr(0, colon).c_str(),
                                                  address.substr(colon + 1).c_str(), &hints, &found) != 0) {
    return absl::InvalidArgumentError("'" + address + "' is not a known HOST:PORT");
  }
  const sockaddr_in result = *reinterpret_cast<const sockaddr_in*>(found->ai_addr);
  ::freeaddrinfo(found);
  return result;
}

wan::Descriptor open_tcp_socket() {
  wan::Descriptor socket{::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  tune_tcp_socket(socket.get());
  return socket;
}

void tune_tcp_socket(int socket) {
  const int on = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  // BBR would pace even loopback.
  constexpr std::string_view kUnpaced = "reno";
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  // A machine that loses power closes nothing, so a client that only listens must ask every second.
  const int second = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  ::setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &second, sizeof second);
  ::setsockopt(socket, IPPROTO_TCP, TCP_KEEPINTVL, &second, sizeof second);
}

Connection::Connection(wan::Descriptor socket, sockaddr_in address, Opener opener)
    : socket_{std::move(socket)}, address_{address}, opener_{std::move(opener)} {}

void Connection::connect(Moment now) {
  attempt_next_ = now + 50ms;
  empty_at_ = now;
  const int result = ::connect(socket(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_);
  if (result == 0 || errno == EINPROGRESS) conversation_ = opener_();
}

void Connection::drop() {
  // Connecting to no address resets the socket, so that a new one need not be made inside the site.
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  [[maybe_unused]] const int result = ::connect(socket(), &nowhere, sizeof nowhere);
  conversation_.reset();
  lent_ = {};
  out_.clear();
  written_ = 0;
}

std::size_t Connection::read(const Clock& clock, MutableByteView spare) {
  std::size_t total = 0;
  while (conversation_ && total < spare.size()) {
    const MutableByteView room = conversation_->room(spare);
    const Moment before = clock.now();
    const ssize_t size = ::recv(socket(), room.data(), room.size(), 0);
    if (size < 0 && errno == EAGAIN) {
      empty_at_ = before;
      break;
    }
    if (size <= 0 || !conversation_->hear(room.first(size), {empty_at_, clock.now()}).ok()) {
      drop();
      return 0;
    }
    total += size;
    if (size == std::ssize(room)) continue;
    empty_at_ = before;
    break;
  }
  return total;
}

std::size_t Connection::write(Moment now) {
  if (!conversation_ && now >= attempt_next_) connect(now);
  if (!conversation_) return 0;
  if (written_ == out_.size() + lent_.size()) {
    out_.clear();
    written_ = 0;
    conversation_->speak(out_, now);
    lent_ = conversation_->lend();
    if (out_.empty() && lent_.empty()) return 0;
  }
  const std::size_t of_out = std::min(written_, out_.size()), of_lent = written_ - of_out;
  iovec parts[] = {{out_.data() + of_out, out_.size() - of_out},
                   {const_cast<std::uint8_t*>(lent_.data()) + of_lent, lent_.size() - of_lent}};
  const msghdr message{.msg_iov = parts, .msg_iovlen = std::size(parts)};
  // A failure shows in reading too, after whatever the node had still sent.
  const ssize_t size = ::sendmsg(socket(), &message, MSG_NOSIGNAL);
  if (size < 0) return 0;
  written_ += size;
  return size;
}

}  // namespace tallyrun::lab
