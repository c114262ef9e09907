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
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  // A machine that loses power closes nothing, so a client that only listens must ask every second.
  const int second = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, &second, sizeof second);
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, &second, sizeof second);
  return socket;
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
  out_.clear();
  written_ = 0;
}

std::size_t Connection::read(const Clock& clock, MutableByteView buffer) {
  if (!conversation_) return 0;
  const Moment before = clock.now();
  const ssize_t size = ::recv(socket(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return 0;
  if (size <= 0 || !conversation_->hear(buffer.first(size), {empty_at_, clock.now()}).ok()) {
    drop();
    return 0;
  }
  if (size < std::ssize(buffer)) empty_at_ = before;
  return size;
}

std::size_t Connection::write(Moment now) {
  if (!conversation_ && now >= attempt_next_) connect(now);
  if (!conversation_) return 0;
  if (written_ == out_.size()) {
    out_.clear();
    written_ = 0;
    conversation_->speak(out_, now);
    if (out_.empty()) return 0;
  }
  // A failure shows in reading too, after whatever the node had still sent.
  const ssize_t size = ::send(socket(), &out_[written_], out_.size() - written_, MSG_NOSIGNAL);
  if (size < 0) return 0;
  written_ += size;
  return size;
}

}  // namespace tallyrun::lab
