#include "node/budget.h"

#include <cmath>

#include "engine/link_size.h"

namespace tallyrun::node {
namespace {

// How long the node may fail to read its socket without losing datagrams.
constexpr Duration kSocketTime = 150ms;
// What a busy node holds, in flight and in its cache. A fast one adds its threads' queues.
constexpr Duration kWorkingTime = 1s, kFastWorkingTime = 1800ms;
// From here on the API has plenty with a smaller part.
constexpr std::size_t kFastMemoryBytes = 1 << 30;
constexpr Rate kRateOfAThread = Rate::megabits(2500);
constexpr double kThreadsMax = 32;
// A block is charged only once it has been read, and a thread may be reading two of the largest.
constexpr std::size_t kBytesOfAThread = 32'000'000;
static_assert(kUnsharedBytes + kSharedBytesMin < kMemoryBytesMin);

// A quarter is left for the kernel's socket buffers and file cache, which count against a container.
std::size_t default_memory(Rate link, const Machine& machine, std::size_t roster_bytes) {
  return std::min(kUnsharedBytes + engine::default_queue_memory(link) + roster_bytes,
                  std::max(machine.memory_bytes / 4 * 3, kMemoryBytesMin + roster_bytes));
}

std::size_t default_threads(Rate link, const Machine& machine) {
  if (link < kRateOfAThread / 2 || machine.cores == 1) return 0;
  return std::min(static_cast<std::size_t>(std::min(std::ceil(link / kRateOfAThread), kThreadsMax)),
                  machine.cores);
}

}  // namespace

Budget budget_for(const Config& config, const Machine& machine) {
  return budget_for(config, config.uplink, config.downlink, machine);
}

Budget budget_for(const Config& config, Rate uplink, Rate downlink, const Machine& machine,
                  std::size_t roster_bytes) {
  const Rate link = std::max(uplink, downlink);
  const std::size_t total = config.memory_bytes.value_or(default_memory(link, machine, roster_bytes));
  const std::size_t shared =
      std::max(total - std::min(total, kUnsharedBytes + roster_bytes), kSharedBytesMin);
  const auto percent = [&](std::size_t share) { return shared / 100 * share; };
  const std::size_t threads_wanted = config.threads.value_or(default_threads(link, machine));
  const std::size_t threads = std::min(threads_wanted, shared / kBytesOfAThread);
  // Its own blocks reach a subscriber only once a peer has them, and reading them again would cost a core.
  const bool fast = shared > kFastMemoryBytes;
  return {.total_bytes = total,
          .engine = {.multicast_bytes = percent(engine::kMulticastMemoryPercent),
                     .custody_bytes = percent(22),
                     .cache_bytes = percent(fast ? 16 : 8)},
          .api_bytes = percent(fast ? 6 : 12),
          .transport = {.socket_buffer_bytes =
                            static_cast<std::size_t>(std::clamp(link.bytes_in(kSocketTime), 0x1p22, 0x1p28)),
                        .threads = threads,  // single datagrams take half a core of each
                        .threads_follow_load = !config.threads,
                        .queue_bytes = percent(1)},  // the rest is for the allocator and the connections
          .working_bytes = std::min(shared / 5 * 3, static_cast<std::size_t>(link.bytes_in(
                                                        threads > 0 ? kFastWorkingTime : kWorkingTime))),
          // Where most of the limit is for the largest batches, each that is freed must go at once.
          .keeps_freed_memory = threads > 0 && shared >= kUnsharedBytes,
          .threads = threads,
          .delivery_threads = std::max<std::size_t>((threads + 2) / 3, 1)};
}

Rate undeclared_link_max() {
  using engine::kUndeclaredLinkMax;
  const double quarter = static_cast<double>(this_machine().memory_bytes) / 4;
  return kUndeclaredLinkMax *
         std::min(1.0, quarter / static_cast<double>(engine::default_queue_memory(kUndeclaredLinkMax)));
}

}  // namespace tallyrun::node
