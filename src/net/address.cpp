#include "net/address.h"

#include <fmt/core.h>

#include <asio/io_context.hpp>

#include "absl/strings/numbers.h"

namespace tallyrun::net {

std::optional<Endpoint> Address::literal() const {
  asio::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  if (error) return std::nullopt;
  return Endpoint{unmapped(address), port};
}

absl::StatusOr<Address> parse_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);

  std::uint32_t port = 0;
  const bool has_port = colon != text.npos && absl::SimpleAtoi(std::string{text.substr(colon + 1)}, &port);
  if (!has_port || port > 65535 || host.empty() || (!bracketed && host.find(':') != host.npos)) {
    return absl::InvalidArgumentError(
        fmt::format(R"("{}" is no address; write "host:port", or "[IPv6]:port")", text));
  }
  return Address{std::string{host}, static_cast<std::uint16_t>(port)};
}

bool is_local(std::string_view text) {
  if (text.starts_with("unix:")) return true;
  const absl::StatusOr<Address> address = parse_address(text);
  if (!address.ok()) return false;
  const std::optional<Endpoint> literal = address->literal();
  return literal ? literal->address().is_loopback() : address->host == "localhost";
}

absl::StatusOr<std::vector<Endpoint>> resolve(std::string_view text) {
  const absl::StatusOr<Address> address = parse_address(text);
  if (!address.ok()) return address.status();
  if (const auto literal = address->literal()) return std::vector{*literal};

  asio::io_context context;
  asio::error_code error;
  const auto found =
      asio::ip::udp::resolver{context}.resolve(address->host, std::to_string(address->port), error);
  if (error) return absl::NotFoundError(fmt::format("cannot resolve {}: {}", address->host, error.message()));
  // Each is sent challenges, and a member's name may lead wherever it likes.
  constexpr int kOfAFamilyMax = 4;
  std::vector<Endpoint> endpoints;
  int ipv4 = 0, ipv6 = 0;
  for (const Endpoint endpoint : found) {
    if (++(endpoint.address().is_v4() ? ipv4 : ipv6) <= kOfAFamilyMax) endpoints.push_back(endpoint);
  }
  return endpoints;
}

Endpoint any_address(std::uint16_t port) {
  const int trial = socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (trial < 0) return {asio::ip::udp::v4(), port};
  close(trial);
  return {asio::ip::udp::v6(), port};
}

bool can_reach(const asio::ip::address& source, const Endpoint& target) {
  return source == asio::ip::address_v6::any() || source.is_v4() == target.address().is_v4();
}

asio::ip::address unmapped(const asio::ip::address& address) {
  if (!address.is_v6() || !address.to_v6().is_v4_mapped()) return address;
  return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
}

std::string to_string(const Endpoint& endpoint) {
  const asio::ip::address address = unmapped(endpoint.address());
  return address.is_v6() ? fmt::format("[{}]:{}", address.to_string(), endpoint.port())
                         : fmt::format("{}:{}", address.to_string(), endpoint.port());
}

}  // namespace tallyrun::net
