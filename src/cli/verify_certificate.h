// The parts of `tallyrun verify` that need only the roster.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::cli {

// `payload_file` may be empty.
absl::Status verify_certificate(const std::string& file, const std::string& payload_file,
                                const ledger::Roster& roster, bool json);
// All of a checked chain that it takes to check certificates, so that other languages need not know its
// rules.
void print_keys(const ledger::Roster& roster);

}  // namespace tallyrun::cli
