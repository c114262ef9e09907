#include "ledger/saved_numbers.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <random>
#include <set>

#include "ledger/checkpoint.h"

namespace tallyrun::ledger {
namespace {

std::size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST(SavedNumbers, OfAProducerThatLeavesGapsTakeLittleMemoryInAStateAndAllItsCheckpoints) {
  constexpr std::size_t kProducers = 200;
  const std::size_t before = heap_bytes();
  SavedNumbers numbers;
  for (std::uint32_t producer = 0; producer < kProducers; ++producer) {
    for (std::uint64_t run = 0; run < SavedNumbers::kRunsMax + 10; ++run)
      ASSERT_TRUE(numbers.add({ProducerId{producer}, 2 * run}));
  }
  const std::vector<Checkpoint> copies(8, {.producers = numbers.encode()});
  EXPECT_LE(heap_bytes(), before + kProducers * 1500);
}

TEST(SavedNumbers, ForgetAlikeWhetherTheyComeRisingOrNot) {
  SavedNumbers rising, swapped;
  for (std::uint64_t step = 1; step < 2 * SavedNumbers::kRunsMax; ++step) {
    const std::uint64_t low = 3 * step * step, high = low + 2 + step % 3;
    for (const std::uint64_t it : {low, high, high + 1}) ASSERT_TRUE(rising.add({ProducerId{1}, it}));
    for (const std::uint64_t it : {high + 1, low, high}) ASSERT_TRUE(swapped.add({ProducerId{1}, it}));
    ASSERT_EQ(rising.encode(), swapped.encode());
    ASSERT_EQ(rising.gaps(), SavedNumbers::parse(rising.encode()).value().gaps());
  }
  EXPECT_EQ(rising.find({ProducerId{1}, 3}), Known::kForgotten);
}

TEST(SavedNumbers, AreThoseThatWereAddedInAnyOrderAlsoOnceParsed) {
  std::mt19937_64 random{1};
  SavedNumbers numbers;
  std::set<std::uint64_t> added;
  for (std::uint64_t step = 0; step < 3000; ++step) {
    const Number number{{}, step + random() % 700};
    const Known known = numbers.find(number);
    ASSERT_TRUE(known == Known::kForgotten || (known == Known::kSaved) == added.contains(number.second));
    ASSERT_EQ(numbers.add(number), known == Known::kNeverSaved);
    ASSERT_NE(numbers.find(number), Known::kNeverSaved);
    added.insert(number.second);
    ASSERT_EQ(numbers.highest({}), *added.rbegin());
    ASSERT_EQ(SavedNumbers::parse(numbers.encode()), numbers);
  }
  EXPECT_EQ(numbers.find({{}, 0}), Known::kForgotten);
}

}  // namespace
}  // namespace tallyrun::ledger
