// A hostile origin tries to have two ledgers read different things, with nothing to show for it.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using FalseSeal = HostileOrigin;

TEST_F(FalseSeal, IsNotVouchedForByATrueOneAfterIt) {
  begin(24h);
  const History unsigned_first = extend({}, {"pay m0"}, test_key(99));
  hand({0}, extend(unsigned_first, {"next"}));
  EXPECT_EQ(network.read(0, 4).value(), Payloads{});
  hand({1, 2, 3}, extend({}, {"pay m1"}));
  EXPECT_TRUE(network.run_until_read(kHonest, 4, {"pay m1"}));
}

// Any signer can do this with a fresh nonce. Here it uses the two keys of a rotation.
TEST_F(FalseSeal, ASecondSignatureOfOneBlockIsAFork) {
  ledger::Roster roster = *network.roster;
  roster.members[4].keys.push_back(test_key(4, kNextKey).public_key());
  network.found(roster);
  begin(24h);
  const History history = extend({}, {"a"});
  hand({0}, extend({}, {"a"}, test_key(4, kNextKey)));
  hand({1, 2, 3}, history);
  hand(kHonest, extend(history, {"b"}));
  expect_fork_reported();
}

}  // namespace
}  // namespace tallyrun::engine
