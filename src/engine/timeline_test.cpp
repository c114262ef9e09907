#include "engine/timeline.h"

#include <gtest/gtest.h>

namespace tallyrun::engine {
namespace {

TEST(Timeline, OfABusyStreamErrsOnlyLowAndByAPartOfTheAge) {
  constexpr int kLast = 360'000;
  const auto time_of = [](int next) { return Instant{} + next * 10ms; };
  Timeline timeline;
  for (int next = 1; next <= kLast; ++next) timeline.record(next, 256, time_of(next));
  EXPECT_EQ(timeline.at(time_of(0)), 0);
  for (int next = 1; next <= kLast; next += 7) {
    const auto recalled = static_cast<int>(timeline.at(time_of(next)));
    ASSERT_LE(recalled, next);
    ASSERT_LE(next - recalled, (kLast - next) / 4);
  }
}

}  // namespace
}  // namespace tallyrun::engine
