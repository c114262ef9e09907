// A governor signs one child of each roster. Any two quorums share a governor, so two children of one roster
// cannot both come into force. What a key has signed is listed beside it, in KEY.signed:
//
//   network parent_digest version digest
#pragma once

#include <filesystem>

#include "ledger/roster.h"

namespace tallyrun::node {

// To be called before the signature is made; the entry is durable when it returns. Refuses a second child
// of the same parent, unless that overrules the first. Signing the same roster again is no error.
absl::Status log_signing(const std::filesystem::path& key_file, const ledger::Roster& roster);

}  // namespace tallyrun::node
