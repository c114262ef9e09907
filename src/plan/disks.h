// How much each member must be able to store.
#pragma once

#include <span>
#include <vector>

#include "base/rate.h"

namespace tallyrun::plan {

// By site: how fast its disks grow while one other member is away, whichever is worst for it. It then keeps
// the streams in whose ranking it is among the first `keepers`, and those in which it moves up to them.
// `rankings` has the first sites of each stream, and one more than it has keepers if there is one.
std::vector<Rate> growth_in_an_absence(std::span<const Rate> streams,
                                       std::span<const std::vector<std::size_t>> rankings,
                                       std::size_t keepers);

}  // namespace tallyrun::plan
