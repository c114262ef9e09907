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
