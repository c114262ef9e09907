#include "multicast/wire/splicer.h"

#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

const Bytes kStream = block_of(100'000);

Chunk chunk_of(Range range, Leg leg = Leg::kFanOut, MemberId origin = kBob, SequenceNumber sequence = 0) {
  return {leg, origin, range.begin, ByteView{kStream}.subspan(range.begin, range.size()), sequence};
}

Burst spliced(const std::vector<Bytes>& datagrams) {
  Splicer splicer;
  for (const Bytes& datagram : datagrams) splicer.add({kCarol, datagram});
  return splicer.finish();
}

TEST(Splicer, MakesOneRunOfAWholeTrain) {
  for (const Leg leg : {Leg::kFanOut, Leg::kFirstHop}) {
    TrainBuilder builder{1449};
    builder.add_all(chunk_of({20'000, 80'000}, leg));
    const Train train = builder.finish_for(kAnn);
    Splicer splicer;
    for (std::size_t index = 0; index < train.count(); ++index) {
      const Arrival arrival{kBob, train.datagram(index).view()};
      ASSERT_TRUE(Splicer::takes(arrival.datagram) && splicer.has_room_for(arrival));
      splicer.add(arrival);
    }
    const Burst burst = splicer.finish();
    EXPECT_TRUE(splicer.empty());
    EXPECT_EQ(burst.datagrams, train.count());
    EXPECT_EQ(burst.bytes, train.datagrams.size());
    ASSERT_EQ(burst.runs.size(), 1);
    EXPECT_EQ(datagram_of({burst.runs[0].whole()}), datagram_of({chunk_of({20'000, 80'000}, leg)}));
    EXPECT_EQ(burst.runs[0].count(), train.count());
  }
}

TEST(Splicer, MakesOneRunOfARoundThatBeginsWithItsRelaysState) {
  const Bytes first = datagram_of({RelayState{.queue = 25ms}, chunk_of({0, 100})});
  ASSERT_TRUE(Splicer::takes(first));
  const Burst burst = spliced({first, datagram_of({chunk_of({100, 200})})});
  ASSERT_EQ(burst.runs.size(), 1);
  EXPECT_EQ(burst.runs[0].range(), (Range{0, 200}));
  EXPECT_EQ(burst.relay_state.value().queue, 25ms);
}

TEST(Splicer, NeedsNoDatagramOfWhichItHasKeptACopy) {
  Splicer splicer;
  std::vector<Bytes> datagrams;
  for (Offset offset = 0; offset < 500; offset += 100) {
    splicer.add({kBob, datagrams.emplace_back(datagram_of({chunk_of({offset, offset + 100})}))});
    if (offset % 200 == 0) continue;
    splicer.keep_copy();
    for (Bytes& datagram : datagrams) std::ranges::fill(datagram, 0xff);
  }
  EXPECT_EQ(datagram_of({splicer.finish().runs.at(0).whole()}), datagram_of({chunk_of({0, 500})}));
}

TEST(Splicer, JoinsOnlyWhatContinuesTheSameStreamOnTheSameLeg) {
  const auto runs = [](const Chunk& first, const Chunk& second) {
    return spliced({datagram_of({first}), datagram_of({second})}).runs.size();
  };
  EXPECT_EQ(runs(chunk_of({100, 200}), chunk_of({200, 300})), 1);
  EXPECT_EQ(runs(chunk_of({100, 200}), chunk_of({201, 300})), 2);
  EXPECT_EQ(runs(chunk_of({100, 200}), chunk_of({200, 300}, Leg::kRepair)), 2);
  EXPECT_EQ(runs(chunk_of({100, 200}), chunk_of({200, 300}, Leg::kFanOut, kAnn)), 2);
  const Chunk first_hop = chunk_of({100, 200}, Leg::kFirstHop, kBob, 7);
  EXPECT_EQ(runs(first_hop, chunk_of({200, 250}, Leg::kFirstHop, kBob, 8)), 1);
  EXPECT_EQ(runs(first_hop, chunk_of({200, 301}, Leg::kFirstHop, kBob, 8)), 2);
  EXPECT_EQ(runs(first_hop, chunk_of({200, 300}, Leg::kFirstHop, kBob, 9)), 2);
}

TEST(Splicer, EndsABurstAtAnotherSenderOrAGapOrTheSizeOfATrain) {
  const Bytes datagram = datagram_of({chunk_of({0, 100})});
  Splicer splicer;
  splicer.add({kCarol, datagram});
  EXPECT_TRUE(splicer.has_room_for({kCarol, datagram}));
  EXPECT_FALSE(splicer.has_room_for({kDave, datagram}));
  EXPECT_FALSE(splicer.has_room_for({kCarol, datagram, {}, /*missed=*/1}));
  EXPECT_FALSE(splicer.has_room_for({kCarol, Bytes(kTrainBytesMax)}));
}

TEST(Splicer, LeavesOtherAndMalformedFramesUnread) {
  const Bytes request = datagram_of({Request{kBob, {0, 10}}, chunk_of({100, 200})});
  Bytes first = datagram_of({Sent{kBob, {0, 10}}, chunk_of({0, 100})}),
        torn = datagram_of({chunk_of({100, 200})});
  Writer{first}.bytes(request);
  torn.pop_back();
  const Burst burst = spliced({first, torn});
  EXPECT_EQ(burst.announced.size(), 1);
  ASSERT_EQ(burst.runs.size(), 1);
  EXPECT_EQ(burst.runs[0].range(), (Range{0, 100}));
  EXPECT_EQ(burst.unread, (std::vector{request, torn}));
}

}  // namespace
}  // namespace tallyrun::multicast
