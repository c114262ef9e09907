// A ledger reads only what a quorum has synced.
#include <gtest/gtest.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class ALedger : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(AtTheOriginAndAtAPeer, ALedger, testing::Values(0, 1));

// The power fails at the very moment when it can read the batch, and the origin's disk does not come back.
TEST_P(ALedger, HasReadOnlyWhatOutlivesAPowerLossAndOneDisk) {
  TestNetwork network{3};
  network.start_all();
  network.run(2100ms);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({GetParam()}, 0, {"a"}));
  network.wipe(0);
  for (const std::size_t index : {1, 2}) {
    network.kill(index);
    network.node(index).disk.lose_power(store::MemoryFileSystem::Loss::kAllUnsynced);
  }
  network.start_all();
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a", "b"}));
}

// Time is simulated: the way to a peer takes 10 ms, and the background's rounds are a second apart.
TEST_P(ALedger, DoesNotWaitForTheBackgroundsSync) {
  TestNetwork network{3};
  network.start_all();
  network.run(2s);
  network.node(1).slow_executor = custody::Executor::kSync;
  for (ledger::Sequence sequence = 1; sequence <= 10; ++sequence) {
    network.save(0, sequence, "a");
    network.run(60ms);
    EXPECT_TRUE(network[GetParam()].delivery().fetch(member_at(0), sequence).ok());
  }
}

}  // namespace
}  // namespace tallyrun::engine
