// The level rises only once every member has it, or has been left behind.
#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

using ledger::kFeatureLevel;
using testing::HasSubstr;

class RaisingTheLevel : public testing::Test {
 protected:
  RaisingTheLevel() {
    ledger::Roster first = *network.roster;
    first.feature_level = kFeatureLevel - 1;
    network.found(first);
  }

  void start(const Members& members, ledger::FeatureLevel level) {
    network.settings.multicast.version.feature_level = static_cast<std::uint16_t>(level);
    for (const std::size_t member : members) {
      network.kill(member);
      network.start(member);
    }
    network.run(10s);
  }
  std::shared_ptr<const ledger::Roster> proposal(const Members& suspended = {}) const {
    ledger::Roster next = ledger::child_of(network.roster);
    next.feature_level = kFeatureLevel;
    for (const std::size_t member : suspended) next.members[member].suspended = true;
    next.sign(test_key(0, kGovernorKey));
    return std::make_shared<const ledger::Roster>(std::move(next));
  }
  absl::Status apply(std::shared_ptr<const ledger::Roster> roster) {
    absl::Status answer = absl::UnknownError("no answer");
    network[0].apply_roster(
        std::move(roster), [&](absl::Status it) { answer = std::move(it); }, network.now);
    network.run(10s);
    return answer;
  }
  ledger::FeatureLevel level() { return network[1].roster()->feature_level; }

  TestNetwork network{7};
};

TEST_F(RaisingTheLevel, IsRefusedWithTheNamesOfThoseWhoAreNotReadyAndDoesNotHappenLater) {
  start({0, 1, 2, 3, 4}, kFeatureLevel);
  start({5}, kFeatureLevel - 1);
  const absl::Status refusal = apply(proposal());
  EXPECT_TRUE(absl::IsFailedPrecondition(refusal)) << refusal;
  EXPECT_THAT(std::string{refusal.message()},
              HasSubstr("On an earlier release: m5. Not heard since this node started: m6."));

  start({5, 6}, kFeatureLevel);
  EXPECT_EQ(level(), kFeatureLevel - 1);
  EXPECT_EQ(apply(proposal()), absl::OkStatus());
  EXPECT_EQ(level(), kFeatureLevel);
}

TEST_F(RaisingTheLevel, IsRefusedOnceAMemberHasGoneBack) {
  start({0, 1, 2, 3, 4, 5, 6}, kFeatureLevel);
  start({6}, kFeatureLevel - 1);
  EXPECT_THAT(std::string{apply(proposal()).message()}, HasSubstr("On an earlier release: m6."));
}

TEST_F(RaisingTheLevel, DoesNotWaitForAMemberThatWasReadyAndIsDown) {
  start({0, 1, 2, 3, 4, 5, 6}, kFeatureLevel);
  network.kill(6);
  network.run(30s);
  EXPECT_EQ(apply(proposal()), absl::OkStatus());
}

TEST_F(RaisingTheLevel, LeavesBehindThoseWhomItSuspends) {
  start({0, 1, 2, 3, 4}, kFeatureLevel);
  start({5}, kFeatureLevel - 1);
  EXPECT_THAT(std::string{apply(proposal({6})).message()}, HasSubstr("m5"));
  EXPECT_EQ(apply(proposal({5, 6})), absl::OkStatus());
  EXPECT_EQ(level(), kFeatureLevel);
}

TEST_F(RaisingTheLevel, ByARosterFileWaitsForTheLastMember) {
  start({1, 2, 3, 4, 5}, kFeatureLevel);
  start({6}, kFeatureLevel - 1);
  const auto first = std::exchange(network.roster, proposal());
  start({0}, kFeatureLevel);
  network.roster = first;
  network.run(30s);
  EXPECT_EQ(level(), kFeatureLevel - 1);
  start({6}, kFeatureLevel);
  EXPECT_EQ(level(), kFeatureLevel);
}

TEST_F(RaisingTheLevel, ThatHasNotCommittedGivesWayToItsReplacement) {
  const Members others{1, 2, 3, 4, 5, 6};
  start({0, 1, 2, 3, 4, 5, 6}, kFeatureLevel);
  for (const std::size_t member : others) network.kill(member);
  ASSERT_EQ(network[0].set_roster(proposal(), network.now), absl::OkStatus());
  network.run(1s);

  ledger::Roster replacement = ledger::child_of(network.roster);
  ++replacement.version;
  replacement.replaces = {proposal()->digest()};
  replacement.sign(test_key(0, kGovernorKey));
  ASSERT_EQ(network[0].set_roster(ledger::share(replacement), network.now), absl::OkStatus());
  start(others, kFeatureLevel);
  EXPECT_EQ(network[1].roster()->digest(), replacement.digest());
}

}  // namespace
}  // namespace tallyrun::engine
