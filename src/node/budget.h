#pragma once

#include "engine/memory_limit.h"
#include "net/resources.h"
#include "node/config.h"
#include "node/machine.h"

namespace tallyrun::node {

// For the program itself, and for the largest batches: one fits into any queue or read, however small its
// share.
inline constexpr std::size_t kUnsharedBytes = 192'000'000;
// A large roster takes its memory from the queues, but leaves them this much: half of what the least limit
// does.
inline constexpr std::size_t kSharedBytesMin = 32'000'000;

// The one memory limit and the threads, shared out among the parts.
struct Budget {
  std::size_t total_bytes = 0;
  engine::Memory engine;
  std::size_t api_bytes = 0;
  net::Resources transport;       // its socket's buffers are the kernel's memory, so not a part of the total
  std::size_t working_bytes = 0;  // of the total; see allocator.h
  bool keeps_freed_memory = false;
  std::size_t threads = 0;
  std::size_t delivery_threads = 0;
};

// For the declared links.
Budget budget_for(const Config& config, const Machine& machine = this_machine());
// For links that have turned out faster, and beside a roster that takes so much: see roster_memory.h.
Budget budget_for(const Config& config, Rate uplink, Rate downlink, const Machine& machine = this_machine(),
                  std::size_t roster_bytes = 0);
// The fastest link that a node provides for without being told: it must not take this machine's memory by
// surprise.
Rate undeclared_link_max();

}  // namespace tallyrun::node
