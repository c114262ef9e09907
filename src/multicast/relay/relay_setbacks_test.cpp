#include "multicast/relay/relay.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr MemberId kWatcher = member_at(2);
constexpr std::size_t kChunkBytes = 1000;

// Ann relays for Bob among six members, one datagram a round. Chunk n has sequence number n.
class Setbacks : public testing::Test {
 protected:
  Setbacks() {
    for (std::size_t peer = 1; peer < 6; ++peer) context.meet(member_at(peer), now);
    plan();
  }

  void plan() { relay.on_plan(Rate{50'000}, true, true, now); }
  void hand(SequenceNumber sequence, bool late = false, Duration age = {}) {
    relay.on_first_hop(Chunk{Leg::kFirstHop, kBob, sequence * kChunkBytes, bytes, sequence, age}, now, now,
                       late);
  }
  // Fans out the whole queue, and returns the frames that one receiver gets.
  template <typename Kind>
  std::vector<Kind> fan_out() {
    std::vector<Kind> frames;
    while (std::optional<Train> train = relay.next_train(now)) {
      if (train->to != kWatcher) continue;
      for (const Kind& frame : frames_in<Kind>(trains.emplace_back(*train))) frames.push_back(frame);
    }
    return frames;
  }
  RelayReceipt receipt() {
    relay.poll(now);
    return context.take<RelayReceipt>(kBob).at(0);
  }

  Instant now = kStart;
  TestContext context{6, kAnn};
  Relay relay{context, context.outbox, context.random};
  const Bytes bytes = Bytes(kChunkBytes);
  std::vector<Train> trains;
};

TEST_F(Setbacks, ASmallRelayHandsBackWhatAnotherWouldSendSoonerButNotTwice) {
  for (SequenceNumber sequence = 0; sequence < 30; ++sequence) hand(sequence);
  const Duration queue = relay.state(now).queue;
  EXPECT_GT(queue, context.timing.one_way());
  EXPECT_LT(queue, context.timing.round_trip_max);
  EXPECT_EQ(receipt().missing.at(0).end, 30U);

  hand(30, /*late=*/true);
  relay.set_queue_common(1s);
  hand(31);
  EXPECT_NEAR(ratio(relay.state(now).queue - queue, 20ms), 2, 1e-3);
}

TEST_F(Setbacks, ALongRoundTellsItsLastReceiversTheQueueAsItIsThen) {
  hand(0);
  const Train first = relay.next_train(now).value();
  EXPECT_NEAR(ratio(frames_in<RelayState>(first).at(0).queue, 1ms), 20, 3);
  now += 3 * context.timing.fan_out_round();
  for (SequenceNumber sequence = 1; sequence < 5; ++sequence) hand(sequence);
  const Train second = relay.next_train(now).value();
  EXPECT_NEAR(ratio(frames_in<RelayState>(second).at(0).queue, 1ms), 96, 5);
  EXPECT_EQ(frames_in<Chunk>(second).at(0).range(), frames_in<Chunk>(first).at(0).range());
}

TEST_F(Setbacks, ALateChunkOvertakesFreshOnesButNotThoseThatHaveWaitedLong) {
  hand(0);
  now += context.timing.round_trip_max;
  hand(1);
  hand(2, /*late=*/true, /*age=*/500ms);
  std::vector<Offset> order;
  for (const Chunk& chunk : fan_out<Chunk>()) {
    if (chunk.offset % kChunkBytes == 0) order.push_back(chunk.offset / kChunkBytes);
  }
  EXPECT_EQ(order, (std::vector<Offset>{0, 2, 1}));
}

TEST_F(Setbacks, AnOverflowGivesBackWhatWasSentSinceTheUplinkWasLastClear) {
  hand(0);
  fan_out<Chunk>();
  const Instant clear_until = now += 50ms;
  hand(1);
  relay.add_own(7, Slice::copy_of(bytes), now);
  fan_out<Chunk>();
  hand(2);

  std::size_t own_bytes = 0;
  for (const auto& [offset, own] : relay.on_collapse(clear_until, now)) own_bytes += own.size();
  EXPECT_EQ(own_bytes, kChunkBytes);
  EXPECT_EQ(receipt().missing, (std::vector<Range>{{1, 3}}));
  EXPECT_EQ(relay.memory(), 0);
}

TEST_F(Setbacks, ACollapseWithoutLossGivesBackOnlyWhatWouldWaitTooLong) {
  relay.set_queue_common(1s);  // so that it takes all at first
  for (SequenceNumber sequence = 0; sequence < 10; ++sequence) hand(sequence);
  relay.on_collapse(std::nullopt, now);
  const RelayReceipt told = receipt();
  EXPECT_EQ(told.missing, (std::vector<Range>{{4, 10}}));
  EXPECT_GT(told.penalty, context.timing.round_trip_max);
  EXPECT_LT(told.queue, context.timing.round_trip_max);
}

TEST_F(Setbacks, AFloodedReceiverIsOnlyToldUnlessManyAre) {
  context.peer(kWatcher).report.flooded = true;
  plan();
  hand(0);
  EXPECT_EQ(fan_out<Sent>().size(), 1);

  context.peers[3].report.flooded = true;
  plan();
  hand(1);
  EXPECT_EQ(fan_out<Chunk>().size(), 1);
}

}  // namespace
}  // namespace tallyrun::multicast
