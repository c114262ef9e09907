// When false bytes are proof against their sender.
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

class FalseBytes : public testing::Test {
 protected:
  // Bob sends a block of Carol's that proves false, and she sends the true one.
  void pass_through_bob(Leg leg) {
    const Bytes block = block_of(100);
    Bytes other = block;
    other.back() ^= 1;
    ann.run(2s);
    ann.hear(kBob, {Sent{kCarol, {0, 100}}});
    for (int step = 0; step < 5000 && ann.sent_to<Request>(kBob).empty(); ++step) ann.run(1ms);
    ann.hear(kBob, {Chunk{leg, kCarol, 0, other}});
    ann.run(1ms);
    ann.node.reject(kCarol, ann.now);
    ann.hear(kCarol, {Chunk{Leg::kFanOut, kCarol, 0, block}});
    ann.run(1ms);
    ann.node.accept(kCarol, 100, ann.now);
    ASSERT_EQ(ann.status_of(kBob).false_chunks, 1);
  }

  TestNode ann{3};
};

// Carol may have handed them to him, or have lost them with her disk since.
TEST_F(FalseBytes, ThatWereOnlyRelayedProveNothing) {
  pass_through_bob(Leg::kFanOut);
  ann.run(20s);
  EXPECT_EQ(ann.status_of(kBob).altered_chunks, 0);
  EXPECT_TRUE(ann.status_of(kBob).strained);
}

TEST_F(FalseBytes, ThatWereSentAsVerifiedAreProofIfTheSenderHoldsTheSameHistory) {
  pass_through_bob(Leg::kRepair);
  ann.run(1s);
  ann.node.uphold(ann.disputes.at(0), ann.now);
  ann.run(20s);
  EXPECT_EQ(ann.status_of(kBob).altered_chunks, 1);
}

// They may have been on their way since before he lost his disk.
TEST_F(FalseBytes, ProveNothingWhileADatagramOfTheSendersLastRunCanStillBeOpened) {
  ++ann.run_of_peers;
  ann.run(20s);
  pass_through_bob(Leg::kRepair);
  ann.run(1s);
  for (const Dispute& dispute : std::exchange(ann.disputes, {})) ann.node.uphold(dispute, ann.now);
  ann.run(20s);
  EXPECT_EQ(ann.status_of(kBob).altered_chunks, 0);
}

TEST_F(FalseBytes, ProveNothingIfTheirStreamTurnsOutToHaveTwoHistories) {
  pass_through_bob(Leg::kRepair);
  ann.run(1s);
  EXPECT_EQ(ann.disputes.at(0).peer, kBob);
  ann.node.suspend(kCarol);
  ann.node.uphold(ann.disputes.at(0), ann.now);
  ann.run(20s);
  EXPECT_EQ(ann.status_of(kBob).altered_chunks, 0);
}

}  // namespace
}  // namespace tallyrun::multicast
