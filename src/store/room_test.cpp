#include "store/room.h"

#include <gtest/gtest.h>

#include "store/segment.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

constexpr std::uint64_t kDiskBytes = 400'000;

struct Replica {
  explicit Replica(std::uint64_t segment_bytes)
      : archive{Archive::open(disk, {.owner = {kNetwork, kSelf}, .segment_bytes = segment_bytes}).value()} {
    disk.set_capacity(disk.used_bytes() + kDiskBytes);
  }

  std::uint64_t height(const TestStream& stream) const { return archive->extent(stream.origin).end.height; }
  bool take(const TestStream& stream) {
    return height(stream) < stream.blocks.size() && archive->append(stream.blocks[height(stream)]).ok();
  }
  void tidy() {
    for (int round = 0; round < 4; ++round) {
      ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
      archive->compact(kDiskBytes).IgnoreError();
    }
  }

  MemoryFileSystem disk;
  std::unique_ptr<Archive> archive;
};

std::vector<TestStream> make_streams(std::size_t count, std::uint64_t bytes) {
  std::vector<TestStream> streams;
  while (streams.size() < count) {
    TestStream& stream = streams.emplace_back(TestStream{member_at(10 + streams.size())});
    while (stream.bytes.size() < bytes) stream.grow(1, 800);
  }
  return streams;
}

// The number of streams, and the size of a segment.
class FullReplicas : public testing::TestWithParam<std::tuple<std::size_t, std::uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(Room, FullReplicas,
                         testing::Combine(testing::Values(2, 3, 8), testing::Values(4096, 80'000, 300'000)));

TEST_P(FullReplicas, CatchUpThoughTheyTakeWholeStreamsInOppositeOrders) {
  const auto [count, segment_bytes] = GetParam();
  const std::vector<TestStream> streams = make_streams(count, kDiskBytes * 3 / 2);
  Replica one{segment_bytes}, other{segment_bytes};
  for (int idle_rounds = 0; idle_rounds < 10; ++idle_rounds) {
    for (std::size_t index = 0; index < count; ++index) {
      while (one.take(streams[index]) || other.take(streams[count - 1 - index])) idle_rounds = 0;
    }
    for (const TestStream& stream : streams) {
      const ledger::Tip& floor = stream.tips[std::min(one.height(stream), other.height(stream))];
      for (Replica* replica : {&one, &other}) replica->archive->trim(stream.origin, floor);
    }
    for (Replica* replica : {&one, &other}) replica->tidy();
  }
  for (const TestStream& stream : streams)
    EXPECT_EQ(std::min(one.height(stream), other.height(stream)), stream.blocks.size());
}

TEST(Room, IsLeftForTheReplicasByAnOriginLogOnTheSameDisk) {
  const std::vector<TestStream> others = make_streams(2, kDiskBytes / 4);
  Replica replica{4096};
  while (replica.take(others[0])) continue;
  for (TestStream own{kSelf}; replica.archive->append(own.grow(1, 100)).ok();) continue;
  EXPECT_TRUE(replica.archive->usage(Store::kOrigin).is_full);
  EXPECT_TRUE(replica.take(others[1]));
}

TEST(Room, IsLeftForBlocksWithoutBatches) {
  for (const bool has_replicas : {false, true}) {
    Room room{.has_replicas = has_replicas, .segment_bytes = 4096, .free_bytes = kDiskBytes, .streams = 1};
    while (room.for_stream(room.used_bytes) > 0) room.used_bytes += 100, room.free_bytes -= 100;
    EXPECT_GT(room.for_entries(room.used_bytes), 1000);
    EXPECT_LT(room.for_entries(room.used_bytes), room.for_copies());
  }
}

TEST(Room, ThatIsReportedIsWhatAStreamCanStillTake) {
  const TestStream stream = make_streams(1, kDiskBytes).front();
  Replica replica{4096};
  while (replica.height(stream) < stream.blocks.size() / 2) ASSERT_TRUE(replica.take(stream));
  const Usage half = replica.archive->usage(Store::kReplicas);
  EXPECT_FALSE(half.is_full);

  while (replica.take(stream)) continue;
  const Usage full = replica.archive->usage(Store::kReplicas);
  EXPECT_NEAR(full.used_bytes, half.used_bytes + half.room_bytes, 0.01 * kDiskBytes);
  EXPECT_LT(full.room_bytes, stream.blocks.back().bytes.size() + kRecordHeaderBytes);
  EXPECT_GT(full.used_bytes, kReplicasFillAtLeast * kDiskBytes);
}

}  // namespace
}  // namespace tallyrun::store
