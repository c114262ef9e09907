// What one member can and cannot do to another by the frames that it sends.
#include "base/random.h"
#include "multicast/test_node.h"
#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kNarrow = Rate::megabits(1);

double control_share(TestNode& ann, const std::vector<Frame>& flood) {
  const std::uint64_t before = ann.node.status(ann.now).counters.control_bytes_sent;
  for (int step = 0; step < 10'000; ++step) {
    ann.hear(kBob, flood);
    ann.run(1ms);
  }
  const std::uint64_t sent = ann.node.status(ann.now).counters.control_bytes_sent - before;
  return static_cast<double>(sent) / kNarrow.bytes_in(10s);
}

TEST(HostilePeers, CannotFillAnUplinkWithEchoesTogether) {
  TestNode ann{16};
  for (int step = 0; step < 5'000; ++step) {
    for (std::size_t peer = 1; peer <= 5; ++peer)
      ann.hear(member_at(peer), std::vector<Frame>(20, Probe{.wants_echo = true}));
    ann.run(1ms);
    ann.trains.clear();
  }
  EXPECT_GT(ann.status_of(kBob).excess_requests, 0);
  EXPECT_LT(ann.status_of(kAnn).uplink_used / TestNode::kLink, 0.1);
}

TEST(HostilePeer, CannotFillAnUplinkWithEchoes) {
  TestNode ann{3, {.uplink_hint = kNarrow}};
  EXPECT_LT(control_share(ann, std::vector<Frame>(20, Probe{.wants_echo = true})), 0.2);
  EXPECT_GT(ann.status_of(kBob).excess_requests, 0);
}

TEST(HostilePeer, CannotFillAnUplinkWithMessagesToCarry) {
  TestNode ann{3, {.uplink_hint = kNarrow}};
  const Bytes text(1000);
  EXPECT_LT(control_share(ann, {ControlMessage{ControlMessage::Kind::kOneOff,
                                               ControlMessage::Route::kToForwarder, true, kCarol, 0, text}}),
            0.2);
  EXPECT_GT(ann.status_of(kBob).excess_requests, 0);
}

TEST(HostilePeer, CannotShrinkADownlinkByPretendingThatItsDatagramsAreLost) {
  TestNode ann{4};
  for (int step = 0; step < 10'000; ++step) {
    ann.node.on_datagram({kBob, datagram_of({Padding{}}), ann.now, /*missed=*/8}, ann.now);
    ann.run(1ms);
  }
  EXPECT_GT(ann.status_of(kAnn).downlink / TestNode::kLink, 0.9);
}

TEST(HostilePeers, CannotShrinkADownlinkByPretendingTogether) {
  TestNode ann{10};
  for (int step = 0; step < 10'000; ++step) {
    for (const std::size_t liar : {7, 8, 9})
      ann.node.on_datagram({member_at(liar), datagram_of({Padding{}}), ann.now, /*missed=*/8}, ann.now);
    ann.run(1ms);
  }
  EXPECT_GT(ann.status_of(kAnn).downlink / TestNode::kLink, 0.9);
}

TEST(HonestPeer, MayAskForSeveralThingsInItsFirstDatagram) {
  TestNode ann{3};
  ann.hear(kBob, {Request{kCarol, {0, 10}}, Request{kCarol, {20, 30}}, Request{kCarol, {40, 50}}});
  ann.run(1ms);
  EXPECT_EQ(ann.sent_to<Lack>(kBob).size(), 3);
  EXPECT_EQ(ann.status_of(kBob).excess_requests, 0);
}

TEST(HostilePeer, CannotMakeARelaySendMalformedFrames) {
  TestNode ann{3};
  const Bytes bytes(1400);
  ann.hear(kBob, {Chunk{Leg::kFirstHop, kBob, 0, ByteView{bytes}.first(700), 1}});
  ann.hear(kBob, {Chunk{Leg::kFirstHop, kBob, kOffsetMax, bytes, 2}});
  ann.run(10ms);
  EXPECT_EQ(ann.sent_to<Chunk>(kCarol).size(), 1);
  EXPECT_EQ(ann.status_of(kBob).malformed_datagrams, 1);
}

TEST(HostilePeer, CannotMakeARelaySendAMalformedReceipt) {
  TestNode ann{3};
  const Bytes bytes(100);
  for (const SequenceNumber sequence : {kOffsetMax - 1, kOffsetMax}) {
    ann.hear(kBob, {Chunk{Leg::kFirstHop, kBob, 0, bytes, sequence}});
    ann.run(1s);
  }
  EXPECT_EQ(ann.sent_to<RelayReceipt>(kBob).back().seen_end, kOffsetMax);
  EXPECT_EQ(ann.status_of(kBob).malformed_datagrams, 1);
}

TEST(HostilePeer, CannotHandOverAMessageThatNoHonestOneCouldSend) {
  TestNode ann{3};
  const Bytes text(60'000);
  ann.hear(kBob, {ControlMessage{.kind = ControlMessage::Kind::kOneOff, .body = text}});
  EXPECT_TRUE(ann.node.poll(ann.now).messages.empty());
  EXPECT_EQ(ann.status_of(kBob).malformed_datagrams, 1);
}

TEST(HostilePeer, CannotHaveAnothersStreamRelayed) {
  TestNode ann{4};
  ann.hear(kBob, {Chunk{Leg::kFirstHop, kCarol, 0, block_of(100), 1}});
  ann.run(10ms);
  EXPECT_TRUE(ann.sent_to<Chunk>(kDave).empty());
  EXPECT_EQ(ann.status_of(kBob).malformed_datagrams, 1);
}

TEST(HostilePeer, ThatWasCaughtCannotPassItsChunksOffAsRepairs) {
  TestNode ann{3};
  const Bytes block = block_of(100);
  Bytes altered = block;
  altered.back() ^= 1;
  ann.hear(kBob, {Chunk{Leg::kFanOut, kCarol, 0, altered}});
  ann.run(1ms);
  ann.node.reject(kCarol, ann.now);
  ann.hear(kCarol, {Chunk{Leg::kFanOut, kCarol, 0, block}});
  ann.run(1ms);
  ann.node.accept(kCarol, 100, ann.now);
  ASSERT_GT(ann.status_of(kBob).false_chunks, 0);

  ann.candidates.clear();
  for (const Leg leg : {Leg::kFanOut, Leg::kRepair, Leg::kUnverifiedRepair})
    ann.hear(kBob, {Chunk{leg, kCarol, 100, altered}});
  ann.run(1ms);
  EXPECT_TRUE(ann.candidates.empty());
}

// Through a forwarder, a heartbeat counts only if it echoes a recent one. Once the word on what to skip
// echoed the false one, so that a member that is no hub was never heard again.
TEST(HostilePeer, IsToldWhatToSkipInAHeartbeatThatEchoesATrueOne) {
  constexpr std::uint64_t kFalseSerial = 1'000'000;
  TestNode ann{2};
  ann.hear(kBob, {ControlMessage{.body = encode(Heartbeat{.serial = kFalseSerial})}});
  ann.run(10s);
  const std::vector<ControlMessage> messages = ann.sent_to<ControlMessage>(kBob);
  EXPECT_TRUE(std::ranges::any_of(messages, [](const ControlMessage& message) {
    const Heartbeat heartbeat = decode_heartbeat(message.body).value();
    return heartbeat.serial_awaited == kFalseSerial && heartbeat.echo < kFalseSerial;
  }));
}

TEST(HostilePeer, MayNameMembersThatDoNotExist) {
  TestNode ann{3};
  const MemberId nobody{UINT16_MAX};
  const Bytes block = block_of(100);
  ann.hear(nobody, {Probe{.wants_echo = true}});
  ann.hear(kBob,
           {Chunk{Leg::kFanOut, nobody, 0, block}, Chunk{Leg::kRepair, nobody, 0, block},
            Sent{nobody, {0, 9}}, Lack{nobody, {0, 9}}, Request{nobody, {0, 9}}, Holdings{nobody, {9, 9}},
            ControlMessage{.route = ControlMessage::Route::kToForwarder, .far_end = nobody},
            ControlMessage{.route = ControlMessage::Route::kFromForwarder, .far_end = nobody}});
  ann.run(1s);
  EXPECT_TRUE(ann.candidates.empty());
  EXPECT_EQ(ann.sent_to<Lack>(kBob).size(), 1);
  EXPECT_TRUE(ann.sent_to<Probe>(nobody).empty());
}

TEST(HostilePeer, CannotTurnAPlanIntoNonsenseWithExtremeFigures) {
  Random random{1};
  const auto figure = [&] { return std::array{0.0, 1e-3, 1.0, 1e6, 1e15}[random.below(5)]; };
  const auto span = [&] { return from_seconds(std::min(figure(), 60.0)); };
  TestNode ann{4};
  for (int round = 0; round < 400; ++round) {
    for (Report& report : ann.reports) {
      report = {{figure()}, {figure()}, {figure()}, {figure()}, {figure()},
                {figure()}, {figure()}, {figure()}, 0,          span()};
      report.terms = RelayTerms{{figure()}, span(), span(), figure()};
    }
    ann.node.on_offered(100'000, ann.now);
    ann.run(250ms);
    const Status status = ann.node.status(ann.now);
    double shares = 0;
    for (const MemberStatus& member : status.members) shares += member.relay_share;
    ASSERT_NEAR(shares, 1, 1e-6);
    for (const Rate rate : {status.optimum, status.allowance, ann.node.admission(0, ann.now).rate})
      ASSERT_TRUE(Rate{} <= rate && rate <= kUnlimited) << rate.bytes_per_second;
    ASSERT_GT(ann.node.next_deadline(), ann.now - 1ms) << "it would spin";
  }
}

TEST(HostilePeer, CannotStopAdmissionByAttractingAStreamAndThenGrantingNothing) {
  const Rate huge{1e13};
  for (const RelayTerms lie :
       {RelayTerms{Rate{1}}, RelayTerms{.capacity = huge, .load = 1e9}, RelayTerms{huge, 60s}}) {
    TestNode ann{4};
    ann.reports[index_of(kBob)].terms = lie;
    ann.run(5s);
    EXPECT_GT(ann.node.admission(0, ann.now).rate / TestNode::kLink, 0.5);
  }
}

}  // namespace
}  // namespace tallyrun::multicast
