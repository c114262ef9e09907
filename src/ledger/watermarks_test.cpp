#include "ledger/watermarks.h"

#include <gtest/gtest.h>

namespace tallyrun::ledger {
namespace {

SigningKey key_of(std::size_t member) { return SigningKey{Seed{static_cast<std::uint8_t>(member), 1}}; }

class Lists : public testing::Test {
 protected:
  Lists() {
    for (std::size_t index = 0; index < 4; ++index)
      roster.members.push_back({.id = member_at(index), .keys = {key_of(index).public_key()}});
    floors.signature = key_of(1).sign(floors.digest(roster.network));
  }

  Roster roster{.network = {7}};
  FloorList floors{member_at(1), 2, {0, 3, 4}, {{}, {{200, 5, 6, {7}, 8}, 9, 10, {member_at(3)}}}};
};

TEST_F(Lists, SurviveEncodingAndNoPartOfOneParses) {
  const Watermarks watermarks{member_at(1), 2, {3, 4, 5}, {{6, 7, 8}, {}}, {9}};
  EXPECT_EQ(parse_list<Watermarks>(encode(watermarks)), watermarks);
  const Bytes bytes = encode(floors);
  EXPECT_EQ(parse_list<FloorList>(bytes), floors);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(parse_list<FloorList>({bytes.data(), size}));
}

TEST_F(Lists, FitTheirBoundAtTheirLargest) {
  constexpr std::uint64_t kMost = UINT64_MAX;
  const MemberId last = member_at(UINT16_MAX);
  const VoterFloor floor{{kMost, kMost, kMost},      kMost, kMost, std::vector(kHoldersNamedMax, last),
                         {kMost, kMost, kMost, {1}}, kMost};
  EXPECT_LE(encode(FloorList{last, kMost, {kMost, kMost, kMost}, std::vector(9, floor)}).size(),
            list_bytes_max(9));
}

TEST_F(Lists, AreNotSignedAfterAnyChange) {
  EXPECT_TRUE(floors.is_signed(roster));
  ++floors.streams[1].tip.offset;
  EXPECT_FALSE(floors.is_signed(roster));
}

TEST_F(Lists, OfAFormerMemberDoNotCount) {
  roster.former_members.push_back(roster.members[1]);
  roster.members.erase(roster.members.begin() + 1);
  EXPECT_FALSE(floors.counts(roster));
}

TEST_F(Lists, UnderARetiredKeyDoNotCountNorPassForTheNextKeys) {
  EXPECT_TRUE(floors.counts(roster));
  roster.members[1].keys = {key_of(9).public_key()};
  roster.members[1].retired_keys = {{key_of(1).public_key()}};
  EXPECT_FALSE(floors.counts(roster));
  floors.version.keys_retired = 1;
  floors.signature = key_of(1).sign(floors.digest(roster.network));
  EXPECT_FALSE(floors.is_signed(roster));
}

}  // namespace
}  // namespace tallyrun::ledger
