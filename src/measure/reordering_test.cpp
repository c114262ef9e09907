#include "measure/reordering.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::measure {
namespace {

TEST(NewLosses, AreFewWhereDatagramsAreOnlyOvertakenAndAllWhereTheyAreLost) {
  for (const double lost_each : {0, 2}) {
    Random random{1};
    NewLosses losses;
    double overtaken = 0, lost = 0;
    for (int sample = 0; sample < 1000; ++sample) {
      const double before = std::exchange(overtaken, static_cast<double>(random.below(20)));
      lost += losses.of(overtaken - before + lost_each);
    }
    EXPECT_NEAR(lost, 1000 * lost_each, 250);
  }
}

TEST(ReorderingDepth, ComesFromThePathsThatReorderAndFades) {
  const Instant now{};
  ReorderingDepth depth;
  depth.on_overtaken(member_at(1));
  depth.on_probe(member_at(1), 30ms, now);
  depth.on_probe(member_at(1), 10ms, now);
  depth.on_probe(member_at(2), 70ms, now);
  EXPECT_EQ(depth.value(now), 30ms);
  EXPECT_LT(depth.value(now + 20s), 1ms);
}

}  // namespace
}  // namespace tallyrun::measure
