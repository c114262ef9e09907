#include "multicast/wire/train_builder.h"

#include "base/random.h"
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kDatagramBytes = 200;
const Bytes kStream = block_of(100'000);

Chunk chunk_of(Range range, Leg leg = Leg::kFanOut, MemberId origin = kBob) {
  return {leg, origin, range.begin, ByteView{kStream}.subspan(range.begin, range.size())};
}

TEST(TrainBuilder, StartsTheNextDatagramWithAFrameThatDoesNotFit) {
  TrainBuilder builder{kDatagramBytes};
  const ControlMessage message{.body = ByteView{kStream}.first(120)};
  builder.add(message);
  builder.add(message);
  const LazyBytes train = builder.finish();
  EXPECT_EQ(train.size(), kDatagramBytes + datagram_of({message}).size());
  EXPECT_EQ(frames_in<ControlMessage>(train.view(), kDatagramBytes).size(), 2);
}

TEST(TrainBuilder, LetsAChunkThatContinuesAnotherShareItsHeader) {
  TrainBuilder builder{kDatagramBytes};
  builder.add_all(chunk_of({0, 50}));
  builder.add_all(chunk_of({50, 90}));
  EXPECT_EQ(copy_of(builder.finish().view()), datagram_of({chunk_of({0, 90})}));
}

TEST(TrainBuilder, KeepsFirstHopsApartForTheirSequenceNumbers) {
  TrainBuilder builder{kDatagramBytes};
  builder.add_all(chunk_of({0, 50}, Leg::kFirstHop));
  builder.add_all(chunk_of({50, 90}, Leg::kFirstHop));
  EXPECT_EQ(frames_in<Chunk>(builder.finish().view(), kDatagramBytes).size(), 2);
}

TEST(TrainBuilder, WastesNothingOnALongChunkButOneHeaderADatagram) {
  TrainBuilder builder{kDatagramBytes};
  builder.add_all(chunk_of({1000, 1000 + 10 * (kDatagramBytes - 6)}));
  EXPECT_EQ(builder.datagrams_full(), 10);
  EXPECT_EQ(builder.finish().size(), 10 * kDatagramBytes);
}

TEST(TrainBuilder, GivesBackAnyMixOfFramesFromDatagramsThatAreReadAlone) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    TrainBuilder builder{kDatagramBytes};
    Offset end = 0;
    std::size_t others = 0;
    for (int turn = 0; turn < 50; ++turn) {
      const Range range{end, end + 1 + random.below(500)};
      builder.add_all(chunk_of(range, random.chance(0.7) ? Leg::kFanOut : Leg::kRepair));
      end = range.end;
      for (; random.chance(0.3); ++others) builder.add(Sent{kCarol, range});
    }
    const LazyBytes train = builder.finish();
    Bytes stream;
    for (const Chunk& chunk : frames_in<Chunk>(train.view(), kDatagramBytes)) {
      ASSERT_EQ(chunk.offset, stream.size());
      Writer{stream}.bytes(chunk.bytes);
    }
    ASSERT_EQ(stream, copy_of(ByteView{kStream}.first(end)));
    ASSERT_EQ(frames_in<Sent>(train.view(), kDatagramBytes).size(), others);
  }
}

TEST(TrainBuilder, LaysOutTheSameDatagramsAsItWritesOneByOne) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    TrainBuilder lazy{kDatagramBytes}, eager{kDatagramBytes};
    // Both outgrow their varints on the way.
    SequenceNumber sequence = 100;
    for (Offset end = 0; end < 30'000;) {
      const Leg leg = random.chance(0.5) ? Leg::kFanOut : Leg::kFirstHop;
      const Range range{end, end + 1 + random.below(3000)};
      lazy.add_all({leg, kBob, end, chunk_of(range).bytes, sequence});
      while (end < range.end)
        end += eager.add_some({leg, kBob, end, chunk_of({end, range.end}).bytes, sequence++});
      if (random.chance(0.7)) continue;
      if (random.chance(0.5)) lazy = TrainBuilder{lazy.finish_for(kBob)};
      for (TrainBuilder* builder : {&lazy, &eager}) builder->add(Sent{kCarol, range});
    }
    const LazyBytes train = lazy.finish();
    ASSERT_TRUE(train.is_lazy());
    ASSERT_EQ(copy_of(train.view()), copy_of(eager.finish().view()));
  }
}

}  // namespace
}  // namespace tallyrun::multicast
