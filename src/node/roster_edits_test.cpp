#include "node/roster_edits.h"

#include <gmock/gmock.h>

namespace tallyrun::node {
namespace {

using ledger::RetiredKey;
using testing::ElementsAre;

TEST(RetiringKeys, AgainMovesThemAllAndNotOnlyTheLatest) {
  constexpr ledger::PublicKey kFirst{{1}}, kSecond{{2}}, kThird{{3}};
  constexpr ledger::Tip kEarly{100, 1, 2, {1}}, kLate{200, 2, 3, {2}};
  ledger::Roster roster{.members = {{.keys = {kThird, kSecond}, .retired_keys = {{kFirst, kEarly}}}}};
  const std::vector<RetiredKey>& retired = roster.members[0].retired_keys;

  ASSERT_TRUE(retire_keys(roster, MemberId{0}, kLate).ok());
  EXPECT_THAT(retired, ElementsAre(RetiredKey{kFirst, kEarly}, RetiredKey{kSecond, kLate}));
  ASSERT_TRUE(retire_keys(roster, MemberId{0}, kLate).ok());
  EXPECT_THAT(retired, ElementsAre(RetiredKey{kFirst, kLate}, RetiredKey{kSecond, kLate}));
}

}  // namespace
}  // namespace tallyrun::node
