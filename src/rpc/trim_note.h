// Signs and checks the TrimNote of audit.proto.
#pragma once

#include "ledger/roster.h"
#include "tallyrun/v1/audit.pb.h"

namespace tallyrun::rpc {

void sign(v1::TrimNote& note, const ledger::NetworkId& network, const ledger::SigningKey& key);
// A retired key counts too, since a new note would excuse all that has been trimmed since.
bool is_signed(const v1::TrimNote& note, const ledger::Roster& roster);

}  // namespace tallyrun::rpc
