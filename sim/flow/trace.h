// A closer look at a run than its score. Links are in Mbit/s, streams in MB/s and queues in ms; `seen` is a
// node's own estimate, and `t` counts seconds from the end of the warm-up.
#pragma once

#include "sim/flow/score.h"

namespace tallyrun::sim::flow {

// A row for each second.
std::vector<Figures> trace_network(const Record& record);
std::vector<Figures> trace_site(const Record& record, std::size_t site);
// A row for each site, over the scored period.
std::vector<Figures> compare_sites(const Record& record);

}  // namespace tallyrun::sim::flow
