#include "net/free_ports.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <random>

#include "net/address.h"

namespace tallyrun::net {
namespace {

constexpr std::size_t kFirstPort = 10000;
constexpr std::size_t kPortCount = 32768 - kFirstPort;

bool can_bind(int type, std::uint16_t port) {
  const Endpoint local{asio::ip::udp::v4(), port};
  const int trial = socket(AF_INET, type | SOCK_CLOEXEC, 0);
  const bool bound = bind(trial, local.data(), local.size()) == 0;
  close(trial);
  return bound;
}

// Leaves a connection to the port in TIME_WAIT. For a minute, `can_bind` then fails in every process, while
// a listener that sets SO_REUSEADDR, as all of ours do, may have the port.
void set_aside(std::uint16_t port) {
  using Tcp = asio::ip::tcp;
  const Tcp::endpoint local{asio::ip::address_v4::loopback(), port};
  asio::io_context context;
  Tcp::acceptor acceptor{context};
  Tcp::socket caller{context};
  asio::error_code error;
  acceptor.open(local.protocol(), error);
  if (!error) acceptor.set_option(Tcp::acceptor::reuse_address{true}, error);
  if (!error) acceptor.bind(local, error);
  if (!error) acceptor.listen(1, error);
  if (!error) caller.connect(local, error);
  if (!error) acceptor.accept(error).close(error);  // the side that closes first is the one that waits
}

}  // namespace

absl::StatusOr<std::vector<std::uint16_t>> find_free_ports(std::size_t count) {
  std::vector<std::uint16_t> ports;
  const std::size_t start = std::random_device{}();
  for (std::size_t tried = 0; tried < kPortCount && ports.size() < count; ++tried) {
    const auto port = static_cast<std::uint16_t>(kFirstPort + (start + tried) % kPortCount);
    if (!can_bind(SOCK_STREAM, port) || !can_bind(SOCK_DGRAM, port)) continue;
    set_aside(port);
    ports.push_back(port);
  }
  if (ports.size() < count) return absl::ResourceExhaustedError("this host has too few free ports");
  return ports;
}

}  // namespace tallyrun::net
