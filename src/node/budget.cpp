#include "node/budget.h"

#include <cmath>

#include "engine/memory_limit.h"

namespace tallyrun::node {
namespace {

// How long the node may fail to read its socket without losing datagrams.
constexpr Duration kSocketTime = 150ms;
// From here on the API has plenty with a smaller part.
constexpr std::size_t kFastMemoryBytes = 1 << 30;

}  // namespace

Budget budget_for(const Config& config) {
  const Rate link = std::max(config.uplink, config.downlink);
  const std::size_t total = config.memory_bytes.value_or(engine::default_memory_limit(link));
  const auto percent = [&](std::size_t share) { return total / 100 * share; };
  const double threads = link < Rate::megabits(1000) ? 0 : std::ceil(link / Rate::megabits(2500));
  // Its own blocks reach a subscriber only once a peer has them, and reading them again would cost a core.
  const bool fast = total > kFastMemoryBytes;
  return {
      .total_bytes = total,
      .multicast_bytes = percent(engine::kMulticastMemoryPercent),
      .custody_bytes = percent(22),
      .store_cache_bytes = percent(fast ? 16 : 8),
      .api_bytes = percent(fast ? 6 : 12),
      .transport_queue_bytes = percent(1),  // the rest is for the allocator and the program itself
      .socket_buffer_bytes = static_cast<std::size_t>(std::clamp(link.bytes_in(kSocketTime), 0x1p22, 0x1p28)),
      .taken_at_start_bytes = std::min(total, engine::default_memory_limit(link)) / 5 * 3,
      .threads = config.threads.value_or(std::min(threads, 32.0))};
}

}  // namespace tallyrun::node
