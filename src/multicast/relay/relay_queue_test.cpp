#include "multicast/relay/relay_queue.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Instant kStart{1h};

TEST(RelayQueue, KeepsChunksByAgeAndThoseOfOneAgeAsTheyCame) {
  RelayQueue queue;
  for (Offset offset = 0; const Duration age : {1ms, 3ms, 1ms, 2ms, 3ms})
    queue.add({.offset = offset++, .at = kStart - age});
  std::vector<Offset> order;
  for (; !queue.empty(); queue.pop_front()) order.push_back(queue.front().offset);
  EXPECT_EQ(order, (std::vector<Offset>{1, 4, 3, 0, 2}));
}

// At 10 Gbit/s, moving them took all of the engine's thread.
TEST(RelayQueue, MovesNoOtherChunkForOneFromAfar) {
  RelayQueue queue;
  for (Offset offset = 0; offset < 10'000; ++offset)
    queue.add({.offset = offset, .at = kStart + offset * 6us});
  std::map<Offset, const QueuedChunk*> places;
  queue.for_each([&](const QueuedChunk& chunk) { places[chunk.offset] = &chunk; });

  queue.add({.offset = kOffsetMax, .at = kStart + 30ms});
  std::size_t unmoved = 0;
  queue.for_each([&](const QueuedChunk& chunk) { unmoved += places[chunk.offset] == &chunk ? 1 : 0; });
  EXPECT_EQ(unmoved, 10'000U);
}

}  // namespace
}  // namespace tallyrun::multicast
