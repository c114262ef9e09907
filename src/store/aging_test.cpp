// What a step costs must not grow with what is retained. Costs are counted here, and never timed.
#include <gmock/gmock.h>

#include "store/blocks.h"
#include "store/opener.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kRootsMax = 32;

// Each segment has about one block of every stream.
class AgingLog : public testing::Test {
 protected:
  AgingLog() {
    disk.set_trouble([this](MemoryFileSystem::Attempt, const std::string&) {
      ++reads_and_opens;
      return absl::OkStatus();
    });
    for (std::size_t origin = 1; origin <= 3; ++origin) streams.push_back({member_at(origin)});
    reopen();
  }

  void reopen() {
    log.emplace(disk, LogOptions{.directory = "replicas",
                                 .owner = {kNetwork, kSelf},
                                 .store = Store::kReplicas,
                                 .segment_bytes = 8,
                                 .roots_max = kRootsMax});
    ASSERT_OK(open_log(*log));
  }

  void grow_to(std::size_t segments) {
    while (log->usage().segments < segments) {
      for (TestStream& stream : streams) ASSERT_OK(log->appender.append({&stream.grow(0), 1}));
      ASSERT_OK(log->committer.sync());
      while (log->tidy().value()) continue;
      ASSERT_LE(roots(), kRootsMax + 1);
    }
  }

  std::size_t roots() const { return log->catalog.size().segments + log->catalog.size().indexes; }
  std::size_t cost_of(absl::FunctionRef<void()> step) {
    reads_and_opens = 0;
    step();
    return reads_and_opens;
  }
  void trim_to(double part) {
    for (const TestStream& stream : streams) {
      const auto height = static_cast<std::size_t>(part * static_cast<double>(stream.blocks.size()));
      log->catalog.trim(stream.origin, stream.tips[height]);
    }
  }

  MemoryFileSystem disk;
  std::optional<Log> log;
  std::vector<TestStream> streams;
  std::size_t reads_and_opens = 0;
};

TEST_F(AgingLog, KnowsFewFilesAndReadsFewToStartOrToFindAnyBlock) {
  grow_to(1000);
  EXPECT_LT(cost_of([&] { reopen(); }), 5 * kRootsMax);
  EXPECT_LE(roots(), kRootsMax + 1);
  for (const ledger::HashedBlock& block : streams[1].blocks) {
    const auto read = [&] {
      EXPECT_EQ(read_block(*log, block.header.origin, &Place::height, block.header.height).value().hash,
                block.hash);
    };
    ASSERT_LE(cost_of(read), 7);  // two pages, the table and the block
  }
}

TEST_F(AgingLog, CountsEveryByteAndSegmentThatItNoLongerKnows) {
  grow_to(300);
  Usage listed;
  for (const auto& [path, size] : disk.files()) {
    listed.segments += path.ends_with(".segment") ? 1 : 0;
    listed.used_bytes += path.ends_with(".segment") || path.ends_with(".index") ? size : 0;
  }
  EXPECT_EQ(log->usage().segments, listed.segments);
  EXPECT_EQ(log->usage().used_bytes, listed.used_bytes);
}

TEST_F(AgingLog, GetsItsIndexFilesInTheFirstStartWithoutThem) {
  grow_to(300);
  for (const auto& [path, size] : disk.files()) {
    if (path.ends_with(".index")) disk.lose_file(path);
  }
  reopen();
  EXPECT_LT(roots(), 2 * kRootsMax);
  EXPECT_LT(cost_of([&] { reopen(); }), 5 * kRootsMax);
  EXPECT_THAT(log->catalog.damage(), testing::IsEmpty());
}

TEST_F(AgingLog, LeavesALargeTrimToShortStepsForWhichNoSyncWaits) {
  grow_to(600);
  const std::size_t files = disk.files().size();
  EXPECT_EQ(cost_of([&] { trim_to(0.9); }), 0);
  ASSERT_OK(log->committer.sync());
  EXPECT_EQ(disk.files().size(), files);

  for (std::size_t before = files; log->tidy().value(); before = disk.files().size()) {
    EXPECT_LE(before, disk.files().size() + 64);
    EXPECT_LT(roots(), 2 * kRootsMax);
  }
  EXPECT_LE(log->usage().segments, 66);
  EXPECT_LT(disk.files().size(), 80);
}

TEST_F(AgingLog, StaysAsSmallWhileItIsTrimmedAtOneEndAndGrowsAtTheOther) {
  for (int round = 0; round < 50; ++round) {
    grow_to(200);
    TestStream& stream = streams[round % streams.size()];
    for (const TestStream& it : streams)
      log->catalog.trim(it.origin, it.tips[it.blocks.size() - (&it == &stream ? 150 : 170)]);
    ASSERT_OK(log->committer.sync());
    while (log->tidy().value()) continue;
    ASSERT_LT(log->usage().segments, 185);
    ASSERT_LT(log->catalog.size().runs, 2 * kRootsMax * streams.size());
  }
}

}  // namespace
}  // namespace tallyrun::store
