// Tries the path to a running member the way a node would use it, without disturbing either node.
#pragma once

#include "ledger/roster.h"
#include "net/session.h"

namespace tallyrun::net {

struct ProbeResult {
  std::string address;     // as listed, and the IP address if a name has several
  absl::Status handshake;  // DNS, TCP and TLS
  // The largest IP packet, up to the MTU asked for, that came back as an echo. Zero: UDP does not pass.
  std::size_t path_mtu = 0;
  Duration round_trip{};
};

// Who calls, and from which addresses: see sources.h.
struct Prober {
  std::shared_ptr<const ledger::Roster> roster;
  ledger::SigningKey key;
  std::vector<asio::ip::address> sources = {any_address(0).address()};
};

// Both block for up to a few seconds for each address. The process must ignore SIGPIPE.
absl::StatusOr<std::shared_ptr<Session>> exchange_keys(const Prober& prober, MemberId peer,
                                                       const Endpoint& endpoint, std::uint8_t key_number);
// One result for each of the peer's addresses.
std::vector<ProbeResult> probe(const Prober& prober, MemberId peer, std::size_t mtu);

}  // namespace tallyrun::net
