#include "quorum/vote.h"

#include <gtest/gtest.h>

#include <set>

namespace tallyrun::quorum {
namespace {

using enum Entry::Kind;

Bytes encode(const VoteFrame& frame) {
  Bytes text;
  Writer out{text};
  write_votes(out, frame);
  return text;
}

TEST(VoteFrame, HasTheDocumentedLayout) {
  const VoteFrame frame{7,
                        {{kVote, true, member_at(2), 0x04030201, 5},
                         {kVote, true, member_at(3), 0, 31},
                         {kCommitted, false, member_at(300), 9, 200},
                         {kQuery, false, member_at(1), 0, 6}}};
  const Bytes text{7, 0, 69, 1, 2, 3, 4, 31, 0, 0, 0, 0, 225, 172, 2, 200, 1, 9, 0, 0, 0, 226, 1, 6};

  EXPECT_EQ(encode(frame), text);
  EXPECT_EQ(parse_votes(text), frame);
}

TEST(VoteFrame, AVoteThatSkipsManyOriginsIsNotAbridged) {
  const auto frame = parse_votes(encode({1, {{kVote, true, member_at(7), 1, 1000}}}));
  EXPECT_EQ(frame.value().entries.at(0).height_near(0), 1000);
}

TEST(VoteFrame, AnAbridgedHeightIsRightWithinFifteenBlocksOfTheGuess) {
  for (Height height = 1; height < 100; ++height) {
    const Entry entry =
        parse_votes(encode({1, {{kVote, true, member_at(0), 1, height}}})).value().entries.at(0);
    for (Height guess = height - std::min<Height>(height, 15); guess <= height + 15; ++guess)
      ASSERT_EQ(entry.height_near(guess), height);
  }
}

TEST(VoteFrame, WhatIsMalformedIsRefused) {
  for (const Bytes& text : {Bytes{}, Bytes{1}, Bytes{1, 1}, Bytes{1, 2, 0, 0, 0, 1}, Bytes{1, 0, 0, 0},
                            Bytes{1, 0, 227, 0, 0, 0, 0, 0, 0}, Bytes{1, 0, 226, 128, 128, 4, 1}})
    EXPECT_EQ(parse_votes(text), std::nullopt);
}

TEST(VoteFrame, TheMacCoversAllThatAVoteStandsFor) {
  const MacKey key = mac_key({1}, {1});
  const MemberId voter = member_at(1);
  const std::set<Mac> macs{mac_of(key, voter, 1, kVote, {1}),
                           mac_of(mac_key({2}, {1}), voter, 1, kVote, {1}),
                           mac_of(mac_key({1}, {2}), voter, 1, kVote, {1}),
                           mac_of(key, member_at(2), 1, kVote, {1}),
                           mac_of(key, voter, 2, kVote, {1}),
                           mac_of(key, voter, 1, kCommitted, {1}),
                           mac_of(key, voter, 1, kVote, {2})};
  EXPECT_EQ(macs.size(), 7);
}

}  // namespace
}  // namespace tallyrun::quorum
