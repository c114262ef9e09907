// A governor signs ever higher versions, and a second child of one roster only if that replaces the first or
// is a last resort. So no governor leaves a choice to the voters unawares. What a key has signed is listed
// beside it, in KEY.signed:
//
//   network parent_digest version digest
#pragma once

#include <filesystem>

#include "ledger/roster.h"

namespace tallyrun::node {

// To be called before the signature is written; the entry is durable when it returns. Signing the same roster
// again is no error.
absl::Status log_signing(const std::filesystem::path& key_file, const ledger::Roster& roster);

}  // namespace tallyrun::node
