#include "measure/buffer_depth.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

TEST(BufferDepth, IsTheLongestQueueThatHasStood) {
  BufferDepth depth;
  for (const Duration queue : {0ms, 40ms, 30ms, 0ms, 12ms, 14ms, 16ms, 0ms}) depth.on_sample(queue, kLongAgo);
  EXPECT_EQ(depth.known(), 12ms);
}

TEST(BufferDepth, IsLearnedAnewAfterAnOverflow) {
  BufferDepth depth;
  for (const Duration queue : {20ms, 20ms, 20ms}) depth.on_sample(queue, kLongAgo);
  depth.on_sample(5ms, Instant{});
  EXPECT_EQ(depth.known(), 5ms);
}

TEST(BufferDepth, IsTakenToBeUsualUnlessSomethingWasLostLately) {
  BufferDepth depth;
  EXPECT_GT(depth.trusted(Instant{}), 20ms);
  depth.on_loss(Instant{});
  EXPECT_EQ(depth.trusted(Instant{10s}), 0s);
  EXPECT_GT(depth.trusted(Instant{1h}), 20ms);
}

}  // namespace
}  // namespace tallyrun::measure
