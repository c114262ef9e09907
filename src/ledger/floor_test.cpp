#include "ledger/floor.h"

#include <gtest/gtest.h>

namespace tallyrun::ledger {
namespace {

SigningKey key_of(std::size_t member) { return SigningKey{Seed{static_cast<std::uint8_t>(member), 1}}; }

class Floors : public testing::Test {
 protected:
  Floors() {
    for (std::size_t index = 0; index < 8; ++index)
      roster.members.push_back({.id = member_at(index), .keys = {key_of(index).public_key()}});
    for (const std::size_t voter : {1, 2, 3})
      floor.signatures[member_at(voter)] = key_of(voter).sign(floor.checkpoint.digest(roster.network));
  }
  bool counts() {
    floor.drop_invalid(roster);
    return floor.counts(roster);
  }

  Roster roster{.network = {7}};
  Floor floor{{member_at(0), {.offset = 200, .height = 1}, {1, 2, 3}}};
};

TEST_F(Floors, CountWithMoreSignaturesThanMayBeHostile) {
  EXPECT_EQ(parse_floor(encode(floor)).value(), floor);
  EXPECT_TRUE(counts());
  floor.signatures.erase(member_at(1));
  EXPECT_FALSE(counts());
}

TEST_F(Floors, DoNotCountAfterAnyChange) {
  ++floor.checkpoint.tip.offset;
  EXPECT_FALSE(counts());
}

TEST_F(Floors, DoNotCountTheSignatureOfAMemberThatDoesNotVote) {
  roster.members[1].voter = false;
  EXPECT_FALSE(counts());
}

TEST_F(Floors, DoNotCountTheSignatureOfAFormerMember) {
  roster.former_members.push_back(roster.members[1]);
  roster.members.erase(roster.members.begin() + 1);
  EXPECT_FALSE(counts());
}

TEST_F(Floors, DoNotCountARetiredKey) {
  roster.members[1].keys = {key_of(9).public_key()};
  roster.members[1].retired_keys = {{key_of(1).public_key(), {20'000, 100, 101, {1}}}};
  EXPECT_FALSE(counts());
}

}  // namespace
}  // namespace tallyrun::ledger
