// This node's own end of its paths.
#pragma once

#include <span>

#include "ledger/roster.h"
#include "net/address.h"

namespace tallyrun::net {

// Where the node listens. `listen` is the operator's choice, or empty. Blocks if that is a DNS name.
absl::StatusOr<Endpoint> local_endpoint(const std::string& listen, const ledger::Member& self);

// The addresses to send from, best first. A node that listens on one address uses only that. Otherwise the
// routing table chooses, and after it come those of the member's `own` addresses that this host has: a
// firewall may admit only them, or each may have a line of its own.
std::vector<asio::ip::address> sources_for(const asio::ip::address& listening, std::span<const Endpoint> own);
// The same, for a tool that runs beside the node. Blocks while DNS is asked.
std::vector<asio::ip::address> find_sources(const std::string& listen, const ledger::Member& self);

}  // namespace tallyrun::net
