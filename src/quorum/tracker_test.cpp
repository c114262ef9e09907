#include "quorum/tracker.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::quorum {
namespace {

using enum Entry::Kind;

Configuration voters_from(std::size_t first, std::size_t count, std::size_t quorum) {
  Configuration configuration{.quorum = quorum};
  for (std::size_t index = first; index < first + count; ++index)
    configuration.voters.push_back(member_at(index));
  return configuration;
}

const JointConfiguration kOfFour = JointConfiguration::of(voters_from(0, 4, 3));

Link block(Height height, Epoch epoch = 1) { return {{.height = height}, epoch}; }

TEST(Tracker, AVoteCountsForAllThatLiesBeforeItsBlock) {
  Tracker tracker{kOfFour};
  tracker.count(0, kVote, block(9));
  tracker.count(1, kVote, block(7));
  EXPECT_EQ(tracker.committed(), 0);
  tracker.count(2, kVote, block(5));
  EXPECT_EQ(tracker.committed(), 5);
  tracker.count(3, kVote, block(8));
  EXPECT_EQ(tracker.committed(), 7);
}

TEST(Tracker, AVoterCountsOnceHoweverOftenItSpeaks) {
  Tracker tracker{kOfFour};
  for (Height height = 1; height < 10; ++height) {
    tracker.count(0, kVote, block(height));
    tracker.count(1, kCommitted, block(height));
  }
  EXPECT_EQ(tracker.committed(), 0);
}

TEST(Tracker, AForkedOriginCountsOnceForEveryBlockAlsoAfterItsCopyWasCut) {
  Tracker tracker{kOfFour};
  tracker.count(0, kVote, block(9));
  tracker.count(1, kVote, block(7));
  tracker.presume_votes_of(member_at(0));
  EXPECT_EQ(tracker.committed(), 0);
  tracker.clear();
  tracker.count(1, kVote, block(7));
  tracker.count(2, kVote, block(5));
  EXPECT_EQ(tracker.committed(), 5);
}

TEST(Tracker, AForkedOriginSparesOneWordButNeverLeavesOnlyOne) {
  const JointConfiguration of_seven = JointConfiguration::of(voters_from(0, 7, 5));
  for (const JointConfiguration* configuration : {&kOfFour, &of_seven}) {
    Tracker tracker{*configuration};
    tracker.presume_votes_of(member_at(0));
    tracker.count(1, kCommitted, block(5));
    EXPECT_EQ(tracker.committed(), 0);
    tracker.count(2, kCommitted, block(4));
    EXPECT_EQ(tracker.committed(), 4);
  }
}

TEST(Tracker, AForkedOriginSparesNoWordIfItIsNoVoterAndNoneBesideItsOwn) {
  const JointConfiguration of_seven = JointConfiguration::of(voters_from(0, 7, 5));
  for (const std::size_t origin : {7, 1}) {
    Tracker tracker{of_seven};
    tracker.presume_votes_of(member_at(origin));
    for (const Seat seat : {1, 2}) tracker.count(seat, kCommitted, block(5));
    EXPECT_EQ(tracker.committed(), 0);
  }
}

TEST(Tracker, AForkedOriginDoesNotCountWhereNoVoterMayBeFaulty) {
  const JointConfiguration of_three = JointConfiguration::of(voters_from(0, 3, 2));
  Tracker tracker{of_three};
  tracker.presume_votes_of(member_at(0));
  tracker.count(1, kVote, block(7));
  EXPECT_EQ(tracker.committed(), 0);
}

TEST(Tracker, VotesOfDifferentEpochsDoNotAddUp) {
  Tracker tracker{kOfFour};
  tracker.count(0, kVote, block(4, 1));
  tracker.count(1, kVote, block(4, 1));
  tracker.count(2, kVote, block(5, 2));
  tracker.count(3, kVote, block(5, 2));
  EXPECT_EQ(tracker.committed(), 0);
  tracker.count(0, kVote, block(5, 2));
  EXPECT_EQ(tracker.committed(), 5);
}

TEST(Tracker, AddsUpNoVotesForDifferentBlocksOfUnknownEpochs) {
  Tracker tracker{kOfFour};
  tracker.count(0, kVote, block(5, 0));
  tracker.count(1, kVote, block(4, 0));
  tracker.count(2, kVote, block(4, 0));
  EXPECT_EQ(tracker.committed(), 0);
  tracker.count(3, kVote, block(4, 0));
  EXPECT_EQ(tracker.committed(), 4);
}

TEST(Tracker, AWeakQuorumsWordCommits) {
  Tracker tracker{kOfFour};
  tracker.count(0, kCommitted, block(6, 2));
  tracker.count(3, kCommitted, block(4, 1));
  EXPECT_EQ(tracker.committed(), 4);
}

TEST(Tracker, AStartOrAnotherConfigurationCancelsVotesButNoCommit) {
  Tracker tracker{kOfFour};
  tracker.commit(2);
  tracker.count(0, kVote, block(3));
  tracker.count(1, kVote, block(3));
  tracker.forget(1);
  tracker.count(2, kVote, block(3));
  tracker.on_reconfigured(JointConfiguration::of(voters_from(0, 4, 4)));
  tracker.count(3, kVote, block(3));
  EXPECT_EQ(tracker.committed(), 2);
}

TEST(Tracker, AHandoverTakesBothQuorumsAndItsEndLosesNoVote) {
  const std::array both{voters_from(0, 4, 3), voters_from(3, 4, 3)};
  JointConfiguration configuration = JointConfiguration::of(both, {1}, {});
  Tracker tracker{configuration};
  for (const Seat seat : {0, 1, 2}) tracker.count(seat, kVote, block(1));
  EXPECT_EQ(tracker.committed(), 0);
  for (const Seat seat : {4, 5, 6}) tracker.count(seat, kVote, block(2));
  EXPECT_EQ(tracker.committed(), 1);
  tracker.on_reconfigured(
      std::exchange(configuration, JointConfiguration::of(std::span{both}.last(1), {1}, {})));
  EXPECT_EQ(tracker.committed(), 2);
}

TEST(Tracker, OnlyTheNewestVotersMakeAWeakQuorum) {
  const JointConfiguration configuration =
      JointConfiguration::of(std::array{voters_from(0, 4, 3), voters_from(4, 4, 3)}, {1}, {});
  Tracker tracker{configuration};
  for (const Seat seat : {0, 1, 4}) tracker.count(seat, kCommitted, block(1));
  EXPECT_EQ(tracker.committed(), 0);
  tracker.count(5, kCommitted, block(1));
  EXPECT_EQ(tracker.committed(), 1);
}

TEST(Tracker, KeepsTheLowestAndTheLatestOfAVotersEarlyVotes) {
  Tracker tracker{kOfFour};
  for (Height height = 1; height <= 100; ++height) tracker.keep(2, {.height = height});

  std::vector<Height> kept;
  for (Height height = 1; height <= 100; ++height) {
    if (!tracker.take_kept(height).empty()) kept.push_back(height);
  }
  EXPECT_EQ(kept, (std::vector<Height>{1, 2, 100}));
}

TEST(Tracker, AgreesWithTheRuleAsItIsWritten) {
  const auto epoch_of = [](Height height) { return 1 + height / 10; };
  Random random{1};
  for (int run = 0; run < 200; ++run) {
    const std::size_t voters = 1 + random.below(9), quorum = voters / 2 + 1 + random.below((voters + 1) / 2);
    const JointConfiguration configuration = JointConfiguration::of(voters_from(0, voters, quorum));
    Tracker tracker{configuration};
    std::vector<Height> tips(voters);
    for (Height committed = 0, step = 0; step < 100; ++step) {
      const Seat seat = random.below(voters);
      tips[seat] += 1 + random.below(4);
      tracker.count(seat, kVote, block(tips[seat], epoch_of(tips[seat])));
      for (Height height = committed + 1; height <= std::ranges::max(tips); ++height) {
        const auto counts = [&](Height tip) { return tip >= height && epoch_of(tip) == epoch_of(height); };
        if (std::cmp_greater_equal(std::ranges::count_if(tips, counts), quorum)) committed = height;
      }
      ASSERT_EQ(tracker.committed(), committed);
    }
  }
}

}  // namespace
}  // namespace tallyrun::quorum
