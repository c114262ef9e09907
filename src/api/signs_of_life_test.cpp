#include "api/signs_of_life.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

// Of two streams that both end at 9, the first was rewound to 2.
class ACommitWithoutAFence : public testing::Test {
 protected:
  static ledger::Cursor at(ledger::Sequence first, ledger::Sequence second = 1) {
    return {{{member_at(0), {first}}, {member_at(1), {second}}}};
  }
  void SetUp() override { signs.on_rewind("books", at(2), {9, 9}, kRewinder, now); }
  // As behind a proxy, each comes on a new connection.
  bool is_taken(const ledger::Cursor& cursor) {
    now += 1ms;
    return signs.check("books", cursor, now, now).ok();
  }

  static constexpr Instant kRewinder{};
  Instant now = kRewinder + 1h;
  SignsOfLife signs;
};

TEST_F(ACommitWithoutAFence, IsRefusedHoweverLateIfADeadLedgerMayHaveSentIt) {
  for (ledger::Sequence next = 3; next <= 9; ++next, now += 1h) {
    for (int retry = 0; retry < 3; ++retry, now += 1s) EXPECT_FALSE(is_taken(at(next)));
  }
  EXPECT_FALSE(is_taken(at(2, 5)));
}

TEST_F(ACommitWithoutAFence, IsTakenIfItUndoesNothingOrHasReadAYoungerBatch) {
  EXPECT_TRUE(is_taken(at(2)));
  EXPECT_TRUE(is_taken(at(5, 10)));
  EXPECT_TRUE(signs.check("another", at(5), now, now).ok());
}

TEST_F(ACommitWithoutAFence, IsTakenFromTheClientThatHasRewound) {
  EXPECT_TRUE(signs.check("books", at(5), kRewinder, now).ok());
}

TEST_F(ACommitWithoutAFence, IsTakenOnceItsClientHasGoneOnRepeatingIt) {
  EXPECT_FALSE(is_taken(at(5)));
  EXPECT_FALSE(is_taken(at(2, 5)));
  now += SignsOfLife::kRepeatsLast;
  EXPECT_TRUE(is_taken(at(5)));
  const Instant connection = now;
  EXPECT_FALSE(is_taken(at(6)));
  EXPECT_TRUE(signs.check("books", at(6), connection, now).ok());
}

}  // namespace
}  // namespace tallyrun::api
