// Every member must keep the whole roster log, and the numbers of every producer. So a node cannot refuse to
// hold those: it takes their memory from its queues, and refuses a roster that leaves too little.
#pragma once

#include "ledger/roster.h"
#include "node/config.h"

namespace tallyrun::node {

// Beyond what the program's own part of the limit covers. Zero in most networks.
std::size_t memory_for(const ledger::Roster& roster);
// Fails only if a limit is set. The default grows with the roster.
absl::Status check_room_for(const ledger::Roster& roster, const Config& config);
// For a roster that can still be refused. It counts what the voters will add, which cannot.
absl::Status check_room_to_enact(const ledger::Roster& roster, const Config& config);

}  // namespace tallyrun::node
