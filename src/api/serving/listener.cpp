#include "api/serving/listener.h"

#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "absl/strings/strip.h"
#include "api/serving/local_user.h"
#include "base/try.h"
#include "net/address.h"

namespace tallyrun::api {
namespace {

absl::Status failure() { return absl::UnavailableError(std::system_category().message(errno)); }

Socket open_socket(int family) {
  return Socket{socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

void set(const Socket& socket, int level, int option, int value) {
  setsockopt(socket.descriptor(), level, option, &value, sizeof value);
}

bool begin_listening(const Socket& socket, const sockaddr* address, socklen_t size) {
  return bind(socket.descriptor(), address, size) == 0 && listen(socket.descriptor(), SOMAXCONN) == 0;
}

// Connections inherit all this.
void set_tcp_options(const Socket& socket, bool loopback) {
  set(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // The kernel keeps a connection until it says something, so a client's first message is there on accept.
  set(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, 10);
  // So that a slow reader shows its progress in small steps, and a stalled one holds little of the kernel's.
  set(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, loopback ? 512 << 10 : 128 << 10);
  // Frees what a client holds that has vanished without closing its connection.
  set(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set(socket, IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set(socket, IPPROTO_TCP, TCP_KEEPCNT, 6);
  // BBR, where it is the default, paces even loopback, and holds a subscriber to about a gigabyte a second.
  constexpr std::string_view kUnpaced = "reno";
  if (loopback)
    setsockopt(socket.descriptor(), IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
}

bool listen_on_tcp(const Socket& socket, const net::Endpoint& endpoint) {
  const bool loopback = endpoint.address().is_loopback();
  set_tcp_options(socket, loopback);
  // It shares the port with its holder, but never with another node.
  set(socket, SOL_SOCKET, SO_REUSEPORT,
      loopback && nobody_listens_on(endpoint.data(), endpoint.size()) ? 1 : 0);
  return begin_listening(socket, endpoint.data(), endpoint.size());
}

// The kernel lets only sockets of one user share a port in this way.
bool hold_tcp(const Socket& socket, const net::Endpoint& endpoint) {
  set(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  return bind(socket.descriptor(), endpoint.data(), endpoint.size()) == 0;
}

absl::StatusOr<std::vector<Socket>> take_tcp(const std::string& address,
                                             bool (&take)(const Socket&, const net::Endpoint&)) {
  absl::StatusOr<std::vector<net::Endpoint>> endpoints = net::resolve(address);
  TALLYRUN_TRY(endpoints);
  for (net::Endpoint& endpoint : *endpoints) {
    if (endpoint.address() == asio::ip::address_v6::any()) endpoint = net::any_address(endpoint.port());
  }
  std::ranges::sort(*endpoints, std::less{});
  endpoints->erase(std::unique(endpoints->begin(), endpoints->end()), endpoints->end());

  std::vector<Socket> sockets;
  for (const net::Endpoint& endpoint : *endpoints) {
    Socket socket = open_socket(endpoint.protocol().family());
    if (take(socket, endpoint)) {
      sockets.push_back(std::move(socket));
    } else if (errno == EADDRINUSE || endpoints->size() == 1) {
      return failure();
    }
  }
  if (sockets.empty()) return absl::UnavailableError("none of its addresses is this machine's");
  return sockets;
}

absl::StatusOr<std::vector<Socket>> listen_on_path(const std::string& path) {
  sockaddr_un address{AF_UNIX};
  if (path.size() >= sizeof address.sun_path) return absl::InvalidArgumentError("the path is too long");
  path.copy(address.sun_path, path.size());
  const auto* const named = reinterpret_cast<const sockaddr*>(&address);

  // An earlier run has left its socket behind, unless somebody answers there.
  std::error_code ignored;
  if (std::filesystem::is_socket(path, ignored) &&
      connect(open_socket(AF_UNIX).descriptor(), named, sizeof address) != 0 && errno == ECONNREFUSED)
    std::filesystem::remove(path, ignored);

  std::vector<Socket> sockets;
  if (!begin_listening(sockets.emplace_back(open_socket(AF_UNIX)), named, sizeof address) ||
      chmod(path.c_str(), 0660) != 0)
    return failure();
  return sockets;
}

// One machine easily has all the addresses of an IPv6 subnet.
std::string source_of(const net::Endpoint& peer) {
  const asio::ip::address address = net::unmapped(peer.address());
  if (address.is_v4()) return address.to_string();
  return std::string{as_text(ByteView{address.to_v6().to_bytes().data(), 8})};
}

}  // namespace

absl::StatusOr<std::vector<Socket>> listen_on(const std::string& address) {
  absl::string_view path = address;
  if (!absl::ConsumePrefix(&path, "unix:")) return take_tcp(address, listen_on_tcp);
  absl::ConsumePrefix(&path, "//");
  return listen_on_path(std::string{path});
}

absl::StatusOr<std::vector<Socket>> hold_port(const std::string& address) {
  return take_tcp(address, hold_tcp);
}

absl::StatusOr<Accepted> accept_from(const Socket& listener) {
  net::Endpoint peer;
  socklen_t size = peer.capacity();
  const int descriptor = accept4(listener.descriptor(), peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor >= 0)
    return Accepted{Socket{descriptor}, peer.data()->sa_family == AF_UNIX ? "" : source_of(peer)};
  const bool wants_resources = errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM;
  return wants_resources ? failure() : absl::NotFoundError("");
}

}  // namespace tallyrun::api
