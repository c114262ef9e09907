// What this host can do about signatures, which bounds how many batches the network may carry.
#pragma once

#include "multicast/interface/settings.h"
#include "node/config.h"

namespace tallyrun::node {

// Times a few hundred checks. The time is the thread's own, so other work on the host hardly counts.
multicast::Processor measure_processor(const Config& config);

}  // namespace tallyrun::node
