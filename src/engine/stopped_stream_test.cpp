// What a node does with a stream whose blocks it cannot take.
#include "engine/coordinator.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using StoppedStream = HostileOrigin;

TEST_F(StoppedStream, IsNoLongerGatheredOnceItHasForked) {
  begin(1h);
  hand({0, 1}, extend({}, {"one"}));
  hand({2, 3}, extend({}, {"another"}));
  expect_fork_reported();
  network.run(1s);
  const auto memory = [&] { return network[0].status(network.now).multicast.memory_bytes; };
  const std::size_t before = memory();
  const Bytes bytes(50'000);
  Bytes datagram;
  Writer writer{datagram};
  write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, kLiar, 10'000, bytes});
  network[0].on_datagram({kLiar, datagram, network.now}, network.now);
  network.run(10ms);
  EXPECT_LT(memory(), before + bytes.size());
}

// Or the multicast would go on from the log's end, and send the block that is saved already at a wrong
// offset.
TEST(OwnStream, IsLeftAloneByALateWakeWhileABlockIsSavedButNotPublished) {
  TestNetwork network{3};
  TestNetwork::Node& node = network.node(0);
  const MemberId self = member_at(0);
  Coordinator coordinator{network.settings, Host{node.disk, node, {test_key(0)}, network.roster, 1},
                          store::Archive::open(node.disk, {.owner = {network.roster->network, self}}).value(),
                          network.now};
  Parts& parts = coordinator.parts();
  parts.replicator.set_open(self, false, network.now);
  ASSERT_TRUE(
      parts.archive->append(ledger::seal_block({network.roster->network, self, 1}, {}, {}, test_key(0)))
          .ok());
  ASSERT_TRUE(parts.archive->sync(store::Store::kOrigin).ok());

  parts.replicator.wake(self, network.now);
  EXPECT_EQ(parts.replicator.taken(self).offset, 0);
}

}  // namespace
}  // namespace tallyrun::engine
