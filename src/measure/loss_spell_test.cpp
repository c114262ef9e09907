#include "measure/loss_spell.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

constexpr Rate kBefore = Rate::megabits(60), kAfter = Rate::megabits(0.4);

std::optional<Rate> after_readings(std::initializer_list<bool> have_queues) {
  LossSpell spell;
  const Instant now{1h};
  for (const bool has_queue : have_queues) spell.on_fall(kBefore, kAfter, has_queue, now);
  Losses none;
  none.add({}, /*more_received=*/100, /*more_lost=*/0);
  return spell.on_sample(none, now + 2s);
}

TEST(LossSpell, IsTakenBackIfItHardlyHadAQueue) { EXPECT_EQ(after_readings({true, false, false}), kBefore); }

TEST(LossSpell, StandsIfMostOfItsReadingsHadAQueue) {
  EXPECT_EQ(after_readings({true, false, true}), std::nullopt);
}

}  // namespace
}  // namespace tallyrun::measure
