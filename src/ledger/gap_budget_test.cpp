#include "ledger/gap_budget.h"

#include <gtest/gtest.h>

#include <random>

namespace tallyrun::ledger {
namespace {

Roster roster_of(std::size_t members, std::size_t producers = 1) {
  Roster roster;
  for (std::size_t index = 0; index < members; ++index) {
    Member member{.id = member_at(index)};
    for (std::uint32_t id = 0; id < producers; ++id) member.producers.push_back({.id = ProducerId{id}});
    roster.members.push_back(member);
  }
  return roster;
}

Roster after(const Roster& parent) {
  Roster next = parent;
  ++next.version;
  next.parent.roster = std::make_shared<Roster>(parent);
  return next;
}

TEST(GapBudget, TakesFromThoseWithTheMostRunsAndNoMoreThanItMust) {
  std::mt19937_64 random{1};
  for (int round = 0; round < 50; ++round) {
    SavedNumbers numbers;
    std::map<ProducerId, std::uint64_t> runs;
    for (std::uint32_t id = 0; id < 6; ++id) {
      runs[ProducerId{id}] = 1 + random() % (id < 3 ? 8 : SavedNumbers::kRunsMax);
      for (std::uint64_t run = 0; run < runs[ProducerId{id}]; ++run) numbers.add({ProducerId{id}, 2 * run});
    }
    const auto gaps_with = [&](std::uint64_t kept) {
      std::uint64_t gaps = 0;
      for (const auto& [id, count] : runs) gaps += std::min(count, kept) - 1;
      return gaps;
    };
    ASSERT_EQ(numbers.gaps(), gaps_with(UINT64_MAX));
    ASSERT_EQ(numbers.runs_to_keep(numbers.gaps()), 0);

    const std::uint64_t budget = random() % numbers.gaps();
    const std::uint8_t kept = numbers.runs_to_keep(budget);
    EXPECT_LE(gaps_with(kept), budget);
    EXPECT_GT(gaps_with(kept + 1), budget);
    const Digest before = numbers.digest();
    numbers.keep_runs(kept);
    EXPECT_EQ(numbers.gaps(), gaps_with(kept));
    EXPECT_NE(numbers.digest(), before);
    EXPECT_EQ(SavedNumbers::parse(numbers.encode()), numbers);
    for (const auto& [id, count] : runs) {
      for (std::uint64_t run = 0; run < count; ++run)
        EXPECT_EQ(numbers.find({id, 2 * run}), run + kept < count ? Known::kForgotten : Known::kSaved);
    }
  }
}

TEST(GapBudget, BoundsTheLargestNumbersThatAnOriginCanSign) {
  const Roster roster = roster_of(60, 100);
  SavedNumbers numbers;
  for (std::uint32_t id = 0; id < 100; ++id) {
    for (std::uint64_t run = 1; run <= SavedNumbers::kRunsMax; ++run)
      numbers.add({ProducerId{id}, run << 55});
  }
  const BlockHeader header{.batch_count = 1, .terms = {.roster_version = 1}};
  EXPECT_TRUE(check_gap_budget(header, numbers, roster));
  EXPECT_GT(numbers.encode().size(), numbers_bytes_max(roster, {}, 0));
  numbers.keep_runs(numbers.runs_to_keep(gap_budget(roster)));
  EXPECT_FALSE(check_gap_budget(header, numbers, roster));
  EXPECT_LE(numbers.encode().size(), numbers_bytes_max(roster, {}, 0));
}

TEST(GapBudget, OfANewNetworkKeepsAllMembersGapsWithinAFewMegabytes) {
  for (const std::size_t members : {1, 4, 60, 500}) {
    const Roster roster = roster_of(members, 1);
    EXPECT_LE(members * SavedNumbers::bytes_max(5000, gap_budget(roster)),
              members * SavedNumbers::bytes_max(5000, 0) + 6'000'000);
    EXPECT_GE(gap_budget(roster), 2 * SavedNumbers::kRunsMax);
  }
}

TEST(GapBudget, IsThatOfTheVersionThatABlockNames) {
  Roster first = roster_of(4, 10);
  first.feature_level = kLevelOfGapBudget - 1;
  Roster second = after(first);
  second.feature_level = kLevelOfGapBudget;
  second.gaps_max = 2;
  const Roster third = after(second);
  EXPECT_EQ(version_of_gap_budget(first), 0);
  EXPECT_EQ(version_of_gap_budget(third), 2);
  EXPECT_EQ(numbers_bytes_max(third, {}, 1), 10 * SavedNumbers::kProducerBytesMax);
  EXPECT_EQ(numbers_bytes_max(third, {}, 2), SavedNumbers::bytes_max(10, 2));

  SavedNumbers numbers;
  for (const std::uint64_t number : {1, 3, 5, 7}) numbers.add({{}, number});
  const auto has_flaw = [&](std::uint64_t version, std::uint64_t batches, std::uint8_t runs_kept) {
    const BlockHeader header{.batch_count = batches, .terms = {version}, .runs_kept = runs_kept};
    return check_gap_budget(header, numbers, third).has_value();
  };
  EXPECT_FALSE(has_flaw(1, 1, 0));
  EXPECT_TRUE(has_flaw(2, 1, 0));
  EXPECT_FALSE(has_flaw(2, 0, 0)) << "it adds no number";
  numbers.keep_runs(3);
  EXPECT_FALSE(has_flaw(3, 1, 3));
  EXPECT_TRUE(has_flaw(1, 1, 3)) << "a member may go back to a release that cannot read it";
  EXPECT_TRUE(has_flaw(3, 0, 3));
}

}  // namespace
}  // namespace tallyrun::ledger
