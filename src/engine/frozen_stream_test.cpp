// Streams that stand still until the governors close them.
#include "base/known_issue.h"
#include "engine/test_damage.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class AStandstill : public HostileOrigin {
 protected:
  void enact(ledger::Roster next) {
    ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
    network.run(2s);
  }
  void expel() {
    network.kill(4);
    ledger::Roster next = *network.roster;
    next.former_members = {next.members.back()};
    next.members.pop_back();
    enact(next);
  }
  void close_at(const ledger::Tip& end) {
    ledger::Roster next = *network[0].roster();
    next.former_members[0].end = {end};
    enact(next);
  }
  [[nodiscard]] bool thaws() {
    return network.run_until([&] { return !stream_at(0).frozen; });
  }
};

TEST_F(AStandstill, DoesNotComeOfABlockThatNamesNoEpoch) {
  begin(24h);
  incarnation = 0;
  hand(kHonest, extend({}, {"a"}));
  expel();
  EXPECT_TRUE(thaws());
}

using KnownIssueOfASplitByEpochs = AStandstill;

TEST_F(KnownIssueOfASplitByEpochs, IsNeitherReportedNorMended) {
  begin(24h);
  const History one = extend({}, {"pay m0"});
  ++incarnation;
  const History other = extend({}, {"pay m2"});
  hand({0, 1}, one);
  hand({2, 3}, other);
  ASSERT_EQ(stream_at(0).tip, one.tip);
  ASSERT_EQ(stream_at(2).tip, other.tip);
  const bool is_noticed =
      network.run_until([&] { return stream_at(0).forked || stream_at(0).tip == stream_at(2).tip; });
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_noticed));

  expel();
  close_at({});
  EXPECT_TRUE(thaws());
}

using KnownIssueOfARemovalBesideDamage = AStandstill;

TEST_F(KnownIssueOfARemovalBesideDamage, LeavesTheStreamFrozen) {
  network.start_all();
  network.save(4, 1, "first");
  ASSERT_TRUE(network.run_until_committed(kHonest, 4, {"first"}));
  const ledger::Tip committed = stream_at(0).tip;
  network.isolate({0, 1, 4});
  network.save(4, 2, "damaged");
  network.save(4, 3, "last");
  ASSERT_TRUE(network.run_until_read({0, 1}, 4, {"first", "damaged", "last"}));
  network.kill(4);
  for (const std::size_t holder : {0, 1}) {
    network.kill(holder);
    spoil_text(network.node(holder).disk, "damaged");
    network.start(holder);
  }
  network.run(1s);
  network.heal();
  network.run(5s);
  expel();
  const bool ends_by_itself = thaws();
  EXPECTED_TO_FAIL(EXPECT_TRUE(ends_by_itself));

  close_at(committed);
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, {"first"}));
}

}  // namespace
}  // namespace tallyrun::engine
