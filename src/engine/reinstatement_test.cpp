// What a member may hold that returns long after the governors have reinstated it.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class ALateReturn : public testing::Test {
 protected:
  static constexpr std::size_t kAway = 3;

  // Batch 1 is trimmed during the suspension. The others are past the retention only after its end.
  void SetUp() override {
    network.set_retention(2s);
    network.start_all();
    network.kill(kAway);
    suspend(true);
    network.save(0, 1, "missed");
    for (const std::size_t member : {0, 1, 2}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 2));
    suspend(false);
    network.run(1s);
    network.save(0, 2, "kept");
    network.save(0, 3, "kept too");
    network.run(30s);
  }
  void suspend(bool suspended) {
    ledger::Roster next = *network[0].roster();
    next.members[kAway].suspended = suspended;
    ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  }
  void expect_to_hold_from_the_second() {
    network.start(kAway);
    ASSERT_TRUE(network.run_until_serving(kAway));
    const auto hold = [&](ledger::Sequence next) {
      return network.commit(kAway, "ledger", {{{member_at(0), {next}}}});
    };
    absl::Status status;
    ASSERT_TRUE(network.run_until([&] { return !absl::IsUnavailable(status = hold(1)); }));
    EXPECT_TRUE(absl::IsOutOfRange(status)) << status;
    ASSERT_TRUE(network.run_until([&] { return !absl::IsUnavailable(status = hold(2)); }));
    EXPECT_EQ(status, absl::OkStatus());
    network.run(30s);
    EXPECT_EQ(network.read(kAway, 0, {2}).value(), (Payloads{"kept", "kept too"}));
  }

  TestNetwork network{4};
};

TEST_F(ALateReturn, IsInTimeForAllThatWasKeptSinceTheReinstatement) { expect_to_hold_from_the_second(); }

TEST_F(ALateReturn, IsSoAlsoAfterTheVotersRestartsAndAnotherRoster) {
  for (const std::size_t member : {0, 1, 2}) {
    network.kill(member);
    network.start(member);
    ASSERT_TRUE(network.run_until_serving(member));
  }
  ledger::Roster next = *network[0].roster();
  next.members[1].weight = 2;
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(10s);
  expect_to_hold_from_the_second();
}

}  // namespace
}  // namespace tallyrun::engine
