#pragma once

#include <asio/ip/udp.hpp>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace tallyrun::net {

// A member uses the same port number for UDP and TCP, so one type serves for both.
using Endpoint = asio::ip::udp::endpoint;

// "host:port" or "[IPv6]:port", taken apart.
struct Address {
  std::string host;
  std::uint16_t port = 0;

  // Nothing if the host is a DNS name.
  std::optional<Endpoint> literal() const;
};

absl::StatusOr<Address> parse_address(std::string_view text);

// Whether only this machine can reach it: loopback, or "unix:PATH".
bool is_local(std::string_view address);
// Blocks while DNS is asked. Of a name, only the first four addresses of each family count.
absl::StatusOr<std::vector<Endpoint>> resolve(std::string_view address);

// Where to listen when the operator names no address: IPv6 and IPv4 at once, if the host has both.
Endpoint any_address(std::uint16_t port);

// Whether a socket that is bound to `source` can send to that family.
bool can_reach(const asio::ip::address& source, const Endpoint& target);

// A dual-stack socket shows IPv4 peers as ::ffff:a.b.c.d.
asio::ip::address unmapped(const asio::ip::address& address);

std::string to_string(const Endpoint& endpoint);

}  // namespace tallyrun::net
