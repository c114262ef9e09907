#include "engine/link_size.h"

#include <gtest/gtest.h>

namespace tallyrun::engine {
namespace {

// Returns the size in Mbit/s after a second at each of these rates.
double size_after(double declared, std::initializer_list<double> carried) {
  LinkSize size{Rate::megabits(declared), Rate::megabits(10'000)};
  Instant now{};
  std::uint64_t bytes = 0;
  size.on_carried(bytes, now);
  for (const double megabits : carried)
    size.on_carried(bytes += static_cast<std::uint64_t>(Rate::megabits(megabits).bytes_in(1s)), now += 1s);
  return size.rate() / Rate::megabits(1);
}

TEST(LinkSize, StaysAsDeclaredWhileTheLinkIsFull) { EXPECT_DOUBLE_EQ(size_after(1000, {1000, 1300}), 1000); }

TEST(LinkSize, KeepsAheadOfTheTrafficIfUndeclaredOrUnderstated) {
  EXPECT_DOUBLE_EQ(size_after(0, {100}), 250);
  EXPECT_DOUBLE_EQ(size_after(0, {100, 200, 10}), 500);
  EXPECT_DOUBLE_EQ(size_after(100, {400}), 1000);
}

TEST(LinkSize, GrowsOnlySoFarAndNeverShrinks) {
  EXPECT_DOUBLE_EQ(size_after(0, {9000}), 10'000);
  EXPECT_DOUBLE_EQ(size_after(20'000, {40'000}), 20'000);
}

}  // namespace
}  // namespace tallyrun::engine
