#include "multicast/members/mtu_discovery.h"

#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

constexpr Settings kJumbo{
    .uplink_hint = TestNode::kLink, .downlink_hint = TestNode::kLink, .datagram_bytes = 8949};

// Ann relays this much for Bob. Returns how much of it reaches the receiver, in how many datagrams.
std::pair<std::size_t, std::size_t> relay(TestNode& ann, MemberId receiver, std::size_t bytes) {
  static SequenceNumber sequence = 0;
  ann.trains.clear();
  const Bytes body(bytes);
  ann.hear(kBob, {Chunk{Leg::kFirstHop, kBob, 0, body, ++sequence}});
  ann.run(1s);
  std::pair<std::size_t, std::size_t> arrived;
  for (const Chunk& chunk : ann.sent_to<Chunk>(receiver))
    arrived = {arrived.first + chunk.bytes.size(), arrived.second + 1};
  return arrived;
}

TEST(MtuDiscovery, GivesEachReceiverTheDatagramsThatItsPathCarries) {
  TestNode ann{4, kJumbo};
  ann.run(1s);
  EXPECT_EQ(ann.status_of(kDave).path_mtu, 9000);

  ann.mtus[index_of(kDave)] = 1400;
  EXPECT_EQ(relay(ann, kDave, 8000).first, 0);
  ann.run(5s);
  EXPECT_EQ(ann.status_of(kDave).path_mtu, 1400);
  EXPECT_EQ(relay(ann, kDave, 8000), std::pair(8000UL, 6UL));
  EXPECT_EQ(relay(ann, kCarol, 8000), std::pair(8000UL, 1UL));
}

TEST(MtuDiscovery, SendsNoJumboFramesToAMemberWithASlowLink) {
  TestNode ann{4, kJumbo};
  ann.reports[index_of(kDave)].uplink = Rate::megabits(4);
  ann.run(2s);
  EXPECT_EQ(ann.status_of(kCarol).path_mtu, 9000);
  EXPECT_EQ(ann.status_of(kDave).path_mtu, 1500);
}

TEST(MtuDiscovery, ReportsEachMissingDatagramOnceAndNoneThatWasOnlyLate) {
  TestNode ann{2};
  for (const int missed : {3, -1, 5}) {
    ann.node.on_datagram({kBob, Bytes(1449), ann.now, missed}, ann.now);
    ann.run(1s);
  }
  std::size_t reported = 0;
  for (const ControlMessage& message : ann.sent_to<ControlMessage>(kBob))
    reported += decode_heartbeat(message.body)->datagrams_missed;
  EXPECT_EQ(reported, 7);
}

TEST(MtuDiscovery, DoesNotCountALostProbeAsLoss) {
  TestNode ann{2};
  const auto lost_with = [&](const Bytes& datagram) {
    ann.node.on_datagram({kBob, datagram, ann.now, /*missed=*/1}, ann.now);
    ann.run(1s);
    return ann.node.status(ann.now).counters.datagrams_lost;
  };
  EXPECT_EQ(lost_with(Bytes(1)), 0);
  EXPECT_EQ(lost_with(Bytes(1449)), 1);
}

}  // namespace
}  // namespace tallyrun::multicast
