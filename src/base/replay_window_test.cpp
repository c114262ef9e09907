#include "base/replay_window.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace tallyrun {
namespace {

using Window = ReplayWindow<8192>;

TEST(ReplayWindow, CountsGapsAndTheDatagramsThatFillThem) {
  Window window;
  EXPECT_EQ(window.admit(0), 0);
  EXPECT_EQ(window.admit(4), 3);
  EXPECT_EQ(window.admit(2), -1);
  EXPECT_EQ(window.admit(2), std::nullopt);
  EXPECT_EQ(window.admit(4), std::nullopt);
  EXPECT_TRUE(window.admit(UINT32_MAX));
  EXPECT_FALSE(window.admit(UINT32_MAX));
  EXPECT_FALSE(window.admit(5));
}

TEST(ReplayWindow, AgreesWithRememberingEveryCounter) {
  Random random{1};
  Window window;
  std::set<std::int64_t> seen;
  std::int64_t end = 0;
  for (int i = 0; i < 200'000; ++i) {
    const std::int64_t reach = random.chance(0.01) ? 2 * Window::kSize : 20;
    const std::int64_t counter = std::max<std::int64_t>(0, end - reach + random.below(2 * reach));
    const bool fresh = counter + std::int64_t{Window::kSize} >= end && seen.insert(counter).second;
    ASSERT_EQ(window.admit(counter).has_value(), fresh) << counter;
    end = std::max(end, counter + 1);
  }
}

}  // namespace
}  // namespace tallyrun
