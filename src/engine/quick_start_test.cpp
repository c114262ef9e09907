// How long a start takes while a member is down, by the test network's own clock.
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class AStartBesideADeadMember : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 24;
  static constexpr ledger::Sequence kBatches = 40;

  void SetUp() override {
    network.set_retention(1s);
    network.start_all();
  }
  void save_batches() {
    for (std::uint64_t number = 1; number <= kBatches; ++number)
      network.save(0, number, std::string(50'000, 'a'));
  }
  double seconds_to_start_m0() {
    const Instant began = network.now;
    network.start(0);
    EXPECT_TRUE(network.run_until_serving(0));
    return to_seconds(network.now - began);
  }

  TestNetwork network{kMembers};
};

TEST_F(AStartBesideADeadMember, FetchesItsLogFromAnybody) {
  network.kill(kMembers - 1);
  save_batches();
  network.run(20s);
  network.wipe(0);
  EXPECT_LT(seconds_to_start_m0(), 2.5);
  EXPECT_EQ(network.save(0, kBatches + 1, "b").sequence, kBatches + 1);
}

TEST_F(AStartBesideADeadMember, TakesItsFloorWithoutThatMembersWordOnTheRoster) {
  save_batches();
  for (std::size_t member = 0; member < kMembers; ++member)
    ASSERT_TRUE(network.run_until_trimmed(member, 0, kBatches + 1));
  network.kill(1);
  network.run(1s);
  network.wipe(0);
  EXPECT_LT(seconds_to_start_m0(), 2);
  EXPECT_EQ(network.save(0, kBatches + 1, "b").sequence, kBatches + 1);
}

}  // namespace
}  // namespace tallyrun::engine
