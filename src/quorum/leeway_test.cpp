#include "quorum/leeway.h"

#include <gtest/gtest.h>

namespace tallyrun::quorum {
namespace {

constexpr MemberId kOrigin{};

TEST(Leeway, EndsWhereTheKeptLogDoes) {
  Leeway leeway;
  leeway.on_promised({.epoch = 3, .kept = {2, 5}}, 2, 0);
  EXPECT_TRUE(leeway.allows(kOrigin, {2, 5}));
  EXPECT_FALSE(leeway.allows(kOrigin, {2, 6}) || leeway.allows(kOrigin, {1, 4}));
}

TEST(Leeway, IsNotWidenedByALaterStart) {
  Leeway leeway;
  leeway.on_promised({.epoch = 2, .kept = {1, 5}}, 1, 0);
  leeway.on_promised({.epoch = 3, .kept = {1, 9}}, 2, 0);
  leeway.on_promised({.epoch = 4, .kept = {2, 10}}, 3, 0);
  EXPECT_TRUE(leeway.allows(kOrigin, {1, 5}));
  EXPECT_FALSE(leeway.allows(kOrigin, {1, 6}) || leeway.allows(kOrigin, {2, 10}));
}

TEST(Leeway, IsNarrowedByALaterStart) {
  Leeway leeway;
  leeway.on_promised({.epoch = 2, .kept = {1, 5}}, 1, 0);
  leeway.on_promised({.epoch = 3, .kept = {1, 4}}, 2, 0);
  EXPECT_FALSE(leeway.allows(kOrigin, {1, 5}));
  leeway.on_promised({.epoch = 4}, 3, 0);
  EXPECT_FALSE(leeway.allows(kOrigin, {1, 1}));
}

}  // namespace
}  // namespace tallyrun::quorum
