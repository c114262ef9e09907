#include "net/sources.h"

#include "net/address_book.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

absl::StatusOr<Endpoint> local_endpoint(const std::string& listen, const ledger::Member& self) {
  if (listen.empty()) {
    const absl::StatusOr<Address> address = parse_address(addresses_of(self).front());
    if (!address.ok()) return address.status();
    return any_address(address->port);
  }
  const absl::StatusOr<std::vector<Endpoint>> endpoints = resolve(listen);
  if (!endpoints.ok()) return endpoints.status();
  return endpoints->front();
}

std::vector<asio::ip::address> sources_for(const asio::ip::address& listening,
                                           std::span<const Endpoint> own) {
  std::vector sources{listening};
  if (!listening.is_unspecified()) return sources;
  for (const Endpoint& endpoint : own) {
    if (!can_reach(listening, endpoint) || std::ranges::count(sources, endpoint.address()) > 0) continue;
    if (UdpSocket::bind({endpoint.address(), 0}, 0).ok()) sources.push_back(endpoint.address());
  }
  return sources;
}

std::vector<asio::ip::address> find_sources(const std::string& listen, const ledger::Member& self) {
  std::vector<Endpoint> own;
  for (const std::string& address : addresses_of(self))
    std::ranges::copy(resolve(address).value_or(std::vector<Endpoint>{}), std::back_inserter(own));
  return sources_for(local_endpoint(listen, self).value_or(any_address(0)).address(), own);
}

}  // namespace tallyrun::net
