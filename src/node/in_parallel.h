#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace tallyrun::node {

// Calls `step` with 0 to count - 1, many at a time. For steps that mostly wait, on a disk or a network.
template <typename Step>
void in_parallel(std::size_t count, Step step) {
  constexpr std::size_t kThreadsMax = 32;
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(count, kThreadsMax)) {
    threads.emplace_back([&] {
      for (std::size_t i = next++; i < count; i = next++) step(i);
    });
  }
}

}  // namespace tallyrun::node
