#pragma once

#include <map>
#include <set>

#include "custody/state/context.h"
#include "ledger/saved_numbers.h"

namespace tallyrun::custody {

using Receipts = std::map<ledger::Number, ledger::Receipt>;

// What this node has saved under these numbers after `epoch`, for when it no longer remembers. Most batches
// that lose their place are sent again at once, so it reads only about `bytes_max` from where that epoch
// ends.
absl::StatusOr<Receipts> search_log(const Context& context, ledger::Incarnation epoch,
                                    std::set<ledger::Number> numbers, std::uint64_t bytes_max);

}  // namespace tallyrun::custody
