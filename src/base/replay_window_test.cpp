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

TEST(ReplayWindow, RemembersUnbrokenRunsOfAnyLength) {
  Window window;
  std::uint32_t lost = 0;
  for (const std::uint32_t length : {5, 100, 8000, 8191, 8192, 20'000, 5}) {
    const std::uint32_t first = lost + 1;
    for (lost = first; lost < first + length; ++lost) ASSERT_EQ(window.admit(lost), lost == first ? 1 : 0);
    Window later = window;
    for (std::uint32_t seen = first; seen < lost; ++seen) ASSERT_FALSE(later.admit(seen));
    ASSERT_EQ(later.admit(lost + 1), 1);
    for (std::uint32_t seen = first; seen < lost; ++seen) ASSERT_FALSE(later.admit(seen));
    EXPECT_EQ(later.admit(lost), -1);
    EXPECT_EQ(later.admit(first - 1).has_value(), length + 3 <= Window::kSize);
  }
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
