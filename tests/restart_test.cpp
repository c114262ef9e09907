#include <csignal>

#include "tests/under_load.h"

namespace tallyrun::tests {
namespace {

using Restart = UnderLoad;

TEST_F(Restart, AKilledNodeCatchesUpAndLosesNothing) {
  for (const std::size_t victim : {1, 2, 1}) {
    network_.stop(victim, SIGKILL);
    ASSERT_TRUE(load_->flows(victim));
    network_.start(victim);
    ASSERT_TRUE(load_->flows());
  }
}

TEST_F(Restart, KillingEveryNodeAtOnceLosesNothing) {
  for (std::size_t i = 0; i < network_.size(); ++i) network_.stop(i, SIGKILL);
  ASSERT_TRUE(network_.start_all());
  ASSERT_TRUE(load_->flows());
}

TEST_F(Restart, APausedNodeHoldsNobodyUpAndCatchesUp) {
  network_.process(3).signal(SIGSTOP);
  ASSERT_TRUE(load_->flows(3));
  network_.process(3).signal(SIGCONT);
  ASSERT_TRUE(load_->flows());
}

TEST_F(Restart, ANodeOnAnEmptyDiskGetsItsOwnStreamBack) {
  // A batch that is on one disk only would go with it.
  load_->stop_producing_at(2);
  ASSERT_TRUE(load_->flows());
  network_.stop(2, SIGKILL);
  std::filesystem::remove_all(network_.directory() / "node2" / "data");
  network_.start(2);
  ASSERT_TRUE(network_.becomes_ready(2));
  load_->subscribe_at(2);
  load_->produce_at(2, network_.member(2).producer_key);
  ASSERT_TRUE(load_->flows());
}

TEST_F(Restart, AllNodesRestartOneByOneAfterHandingOver) {
  for (std::size_t i = 0; i < network_.size(); ++i) {
    EXPECT_EQ(network_.stop(i, SIGTERM), 0);
    EXPECT_THAT(network_.log(i), testing::HasSubstr("relay duty is handed over"));
    network_.start(i);
    ASSERT_TRUE(load_->flows());
  }
}

}  // namespace
}  // namespace tallyrun::tests
