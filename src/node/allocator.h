#pragma once

#include "node/budget.h"

namespace tallyrun::node {

// A small node gives freed memory back at once, to stay within its limit. A fast one keeps it for a few
// seconds: it would need it again within milliseconds, and faulting it in costs more than sealing it.
void tune_allocator(const Budget& budget);

}  // namespace tallyrun::node
