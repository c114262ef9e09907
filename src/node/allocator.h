#pragma once

#include "node/budget.h"

namespace tallyrun::node {

// What a node works in lies in huge pages, which saves a twentieth of its time.
// A small node gives large runs of freed memory back at once, to stay within its limit. A fast one takes what
// it will need at the start, and keeps it: a page's first use can stop a thread for milliseconds, and it
// would come just when a backlog grows.
void tune_allocator(const Budget& budget);
// Only the keeping, for a node that has grown fast while it runs.
void keep_freed_memory(const Budget& budget);
// Whatever it would otherwise keep.
void give_back_freed_memory();

}  // namespace tallyrun::node
