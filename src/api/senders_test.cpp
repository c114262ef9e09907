#include "api/senders.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

constexpr ledger::ProducerId kOurs{1}, kOther{2};

TEST(Senders, NamesTheSenderOnlyOfNumbersThatItHasSeenSaved) {
  Senders senders;
  for (const std::uint64_t number : {2, 3, 7, 6}) senders.add({kOurs, number}, Sender{10});
  senders.add({kOurs, 4}, Sender{20});
  for (const std::uint64_t number : {2, 3, 6, 7}) EXPECT_EQ(senders.find({kOurs, number}), Sender{10});
  EXPECT_EQ(senders.find({kOurs, 4}), Sender{20});
  for (const std::uint64_t number : {1, 5, 8}) EXPECT_EQ(senders.find({kOurs, number}), std::nullopt);
  EXPECT_EQ(senders.find({kOther, 2}), std::nullopt);
}

TEST(Senders, NamesTheLaterSenderOfANumberThatIsSavedAnew) {
  Senders senders;
  for (const std::uint64_t number : {1, 2}) senders.add({kOurs, number}, Sender{10});
  senders.add({kOurs, 1}, Sender{20});
  EXPECT_EQ(senders.find({kOurs, 1}), Sender{20});
  EXPECT_EQ(senders.find({kOurs, 2}), std::nullopt);
}

TEST(Senders, ForgetsItsOldestRun) {
  Senders senders;
  for (std::uint64_t run = 1; run <= Senders::kRunsMax + 1; ++run) senders.add({kOurs, 2 * run}, Sender{10});
  EXPECT_EQ(senders.find({kOurs, 2}), std::nullopt);
  EXPECT_EQ(senders.find({kOurs, 4}), Sender{10});
}

}  // namespace
}  // namespace tallyrun::api
