// Where the voters have let a revocation, a retirement or a removal take effect.
#pragma once

#include "ledger/boundary.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

std::optional<ledger::StreamEnd> end_under(const ledger::Roster& roster, MemberId origin);
// A withdrawn key has signed in it, beyond that key's boundary; or the voters have ended its stream before.
bool is_refused(const Entry& entry, const ledger::Roster& roster);
// It or an ancestor is.
bool is_beyond_boundary(const Entry& entry, const ledger::Roster& roster);

}  // namespace tallyrun::sim::fault
