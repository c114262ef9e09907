#include "api/turns.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

constexpr ledger::ProducerId kKey{3};
constexpr std::uint64_t kFarAhead = 1'000'000;

TEST(Turns, LeaveNoGapAfterOneThatHasEnded) {
  Turns turns;
  const Turns::Turn first = turns.begin(kKey, 1, 1);
  EXPECT_EQ(first.first_number, 1);
  turns.end(kKey, first.id);
  EXPECT_EQ(turns.begin(kKey, 8, 1).first_number, 8);
}

TEST(Turns, LeapAfterOneThatHasNotAndStayThereThoughTheNextSavesNothing) {
  Turns turns;
  turns.begin(kKey, 1, 1);
  const Turns::Turn second = turns.begin(kKey, 1, 1);
  EXPECT_GT(second.first_number, kFarAhead);
  turns.end(kKey, second.id);
  EXPECT_EQ(turns.begin(kKey, 1, 1).first_number, second.first_number);
}

TEST(Turns, AreNotEndedByAnEarlierUser) {
  Turns turns;
  const Turns::Turn first = turns.begin(kKey, 1, 1);
  const std::uint64_t fresh = turns.begin(kKey, 1, 1).first_number + 1;
  turns.end(kKey, first.id);
  EXPECT_GT(turns.begin(kKey, fresh, 1).first_number, fresh + kFarAhead);
}

TEST(Turns, LeapInAnotherEpoch) {
  Turns turns;
  const Turns::Turn first = turns.begin(kKey, 1, 2);
  EXPECT_GT(first.first_number, kFarAhead);
  turns.end(kKey, first.id);
  EXPECT_GT(turns.begin(kKey, first.first_number, 4).first_number, first.first_number + kFarAhead);
}

TEST(Turns, DoNotWrapRound) {
  EXPECT_EQ(Turns{}.begin(kKey, UINT64_MAX - 5, 2).first_number, UINT64_MAX - 5);
}

}  // namespace
}  // namespace tallyrun::api
