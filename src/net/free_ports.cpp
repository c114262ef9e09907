#include "net/free_ports.h"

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

}  // namespace

absl::StatusOr<std::vector<std::uint16_t>> find_free_ports(std::size_t count) {
  std::vector<std::uint16_t> ports;
  const std::size_t start = std::random_device{}();
  for (std::size_t tried = 0; tried < kPortCount && ports.size() < count; ++tried) {
    const auto port = static_cast<std::uint16_t>(kFirstPort + (start + tried) % kPortCount);
    if (can_bind(SOCK_STREAM, port) && can_bind(SOCK_DGRAM, port)) ports.push_back(port);
  }
  if (ports.size() < count) return absl::ResourceExhaustedError("this host has too few free ports");
  return ports;
}

}  // namespace tallyrun::net
