#include "node/roster_edits.h"

#include <gmock/gmock.h>

namespace tallyrun::node {
namespace {

using ledger::RetiredKey;
using testing::ElementsAre;

TEST(RetiringKeys, NamesNoBlockAndLeavesEarlierRetirementsAlone) {
  constexpr ledger::PublicKey kFirst{{1}}, kSecond{{2}}, kThird{{3}};
  constexpr ledger::Tip kEarly{100, 1, 2, {1}};
  ledger::Roster roster{.members = {{.keys = {kThird, kSecond}, .retired_keys = {{kFirst, kEarly}}}}};
  const std::vector<RetiredKey>& retired = roster.members[0].retired_keys;

  ASSERT_TRUE(retire_keys(roster, MemberId{0}).ok());
  EXPECT_THAT(retired, ElementsAre(RetiredKey{kFirst, kEarly}, RetiredKey{kSecond}));
  EXPECT_FALSE(retire_keys(roster, MemberId{0}).ok());
}

}  // namespace
}  // namespace tallyrun::node
