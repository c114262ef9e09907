#include "custody/saving/retry_state.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace tallyrun::custody {
namespace {

constexpr ledger::ProducerId kProducer{4};

TEST(SavedNumbers, NeverForgetsAProducerThatLeavesNoGaps) {
  ledger::SavedNumbers numbers;
  for (std::uint64_t sequence = 1; sequence <= 10'000; ++sequence) numbers.add({kProducer, sequence});
  EXPECT_EQ(numbers.find({kProducer, 1}), ledger::Known::kSaved);
  EXPECT_EQ(numbers.find({kProducer, 10'001}), ledger::Known::kNeverSaved);
  EXPECT_LE(numbers.encode().size(), 8);
}

TEST(SavedNumbers, TakesTheLowestAndTheHighestNumber) {
  ledger::SavedNumbers numbers;
  for (const std::uint64_t sequence : {UINT64_MAX, std::uint64_t{0}, UINT64_MAX - 1})
    numbers.add({kProducer, sequence});
  EXPECT_EQ(numbers.find({kProducer, 0}), ledger::Known::kSaved);
  EXPECT_EQ(numbers.find({kProducer, 1}), ledger::Known::kNeverSaved);
  EXPECT_EQ(numbers.highest(kProducer), UINT64_MAX);
  EXPECT_EQ(ledger::SavedNumbers::parse(numbers.encode()), numbers);
}

// Against a set, with gaps and numbers out of order, and going on from a checkpoint now and then.
TEST(RetryState, MayForgetButIsNeverWrong) {
  constexpr std::size_t kReceipts = 50;
  Random random{1};
  RetryState state{kReceipts};
  std::set<std::uint64_t> saved;
  std::size_t forgotten = 0;
  for (std::uint64_t step = 0; step < 20'000; ++step) {
    const ledger::Number number{kProducer, step / 2 + random.below(random.chance(0.9) ? 40 : 4000)};
    const ledger::Number asked{kProducer, random.below(step + 1)};
    const ledger::Known known = state.find(asked);
    forgotten += known == ledger::Known::kForgotten ? 1 : 0;
    ASSERT_NE(known, saved.contains(asked.second) ? ledger::Known::kNeverSaved : ledger::Known::kSaved);

    if (state.find(number) != ledger::Known::kNeverSaved) continue;
    ASSERT_TRUE(saved.insert(number.second).second);
    state.add({number, {.sequence = saved.size()}});
    ASSERT_EQ(state.receipt_of(number)->sequence, saved.size());
    ASSERT_EQ(state.receipt_at(saved.size() - kReceipts), nullptr);
    ASSERT_LE(state.numbers().encode().size(), ledger::SavedNumbers::kProducerBytesMax);
    if (random.chance(0.005))
      state = RetryState{kReceipts, *ledger::SavedNumbers::parse(state.numbers().encode())};
  }
  EXPECT_GT(forgotten, 0);
}

TEST(RetryState, KnowsEveryGapAmongItsReceipts) {
  RetryState state{1000};
  for (std::uint64_t sequence = 1; sequence <= 1000; ++sequence)
    state.add({{kProducer, 6 * sequence}, {.sequence = sequence}});
  EXPECT_EQ(state.find({kProducer, 7}), ledger::Known::kNeverSaved);
  EXPECT_EQ(state.receipt_of({kProducer, 6})->sequence, 1);
}

}  // namespace
}  // namespace tallyrun::custody
