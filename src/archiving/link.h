// Joins two parts of a stream between which only blocks without batches are missing. A block that has only an
// entry of the order names the last block with batches. So the seal of the block before the later part proves
// the earlier part's batches, as the missing blocks would have.
#pragma once

#include <filesystem>

#include "absl/status/status.h"
#include "ledger/seal.h"
#include "ledger/tip.h"

namespace tallyrun::archiving {

// In a file of its own, since earlier releases refuse an index with a field that they do not know.
absl::Status write_link(const std::filesystem::path& folder, const ledger::Seal& before_part);
// Whether a part that begins there is shown to follow that block, with no other batch in between.
bool is_linked(const std::filesystem::path& folder, const ledger::NetworkId& network,
               const ledger::Seal& last_with_batches, const ledger::Tip& begin);

}  // namespace tallyrun::archiving
