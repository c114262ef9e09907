#pragma once

#include "node/config.h"

namespace tallyrun::node {

// The one memory limit and the threads, shared out among the parts.
struct Budget {
  std::size_t total_bytes = 0;
  std::size_t multicast_bytes = 0;
  std::size_t custody_bytes = 0;
  std::size_t store_cache_bytes = 0;
  std::size_t api_bytes = 0;
  std::size_t transport_queue_bytes = 0;  // each way
  std::size_t socket_buffer_bytes = 0;    // the kernel's memory, so not a part of the total
  std::size_t taken_at_start_bytes = 0;   // of the total; see allocator.h
  std::size_t threads = 0;
};

Budget budget_for(const Config& config);

}  // namespace tallyrun::node
