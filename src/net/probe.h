// Tries the path to a running member the way a node would use it, without disturbing either node.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::net {

struct ProbeResult {
  absl::Status handshake;  // DNS, TCP and TLS
  // The largest IP packet, up to the MTU asked for, that came back as an echo. Zero: UDP does not pass.
  std::size_t path_mtu = 0;
  Duration round_trip{};
};

// Blocks for up to a few seconds. The process must ignore SIGPIPE.
ProbeResult probe(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key, MemberId peer,
                  std::size_t mtu);

}  // namespace tallyrun::net
