// m4 signs two histories with blocks of like sizes. No copy may end up with parts of both.
#include "engine/test_hostile_origin.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

using MixedHistory = HostileOrigin;

// m0 jumps from its history to a floor on the other, which only a void roster has set.
TEST_F(MixedHistory, DoesNotComeOfAJumpThatIsTakenBack) {
  begin(24h);
  network.save(1, 1, "keeps the segment in use");
  const History below = extend({}, {"pay m1", "b"}), other = extend(below, {"c"});
  network.isolate({0});
  hand({0}, extend({}, {"pay m0"}));
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).next_sequence == 2; }));
  hand({1, 2, 3}, other);

  ledger::Roster next = *network.roster, replacement = ledger::child_of(network.roster);
  next.members[4].floor = encode(checkpoint_after(below));
  next.retention = 1s;
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).first_sequence == 3; }));
  hand({0}, other);
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).next_sequence == 4; }));

  replacement.replaces = {next.digest()};
  ++replacement.version;
  replacement.sign(test_key(0, kGovernorKey));
  network.roster = std::make_shared<ledger::Roster>(replacement);
  for (const std::size_t member : kHonest)
    ASSERT_TRUE(network[member].set_roster(network.roster, network.now).ok());
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).first_sequence == 1; }));
  network.run(3s);
  network.kill(0);
  network.heal();
  network.start(0);
  network.run(60s);
  EXPECT_EQ(network.read(0, 4).value_or(Payloads{}), (Payloads{"pay m1", "b", "c"}));
}

}  // namespace
}  // namespace tallyrun::engine
