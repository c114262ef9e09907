// The appender syncs a segment after a failed write, while the committer may be syncing it too.
#include <future>

#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using AFailedSync = ArchiveFixture;

TEST_F(AFailedSync, OfTheAppenderFailsTheCommitThatIsUnderWay) {
  TestStream peer{kPeer};
  save(peer, 1);
  while (segments("replicas").size() < 2) ASSERT_OK(archive->append(peer.grow()));
  const MemoryFileSystem::Listing active = segments("replicas").back();
  disk.spoil_sector(active.path, active.size + 2000);

  bool has_failed = false;
  disk.before_each_sync([&](const std::string& path) {
    if (path == active.path || std::exchange(has_failed, true)) return;
    disk.fail_syncs(true);
    EXPECT_TRUE(absl::IsInternal(archive->append(peer.grow(1, 3000))));
    disk.fail_syncs(false);
  });

  EXPECT_TRUE(absl::IsInternal(archive->sync(Store::kReplicas)));
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(archive->extent(kPeer).durable, peer.tips[1]);
}

TEST_F(AFailedSync, FailsOneThatBeganBeforeItHadEnded) {
  const std::unique_ptr<File> file = disk.open("origin/file", Access::kWrite).value();
  std::future<absl::Status> second;
  std::atomic<bool> is_first = true;
  disk.before_each_sync([&](const std::string&) {
    const bool fails = is_first.exchange(false);
    if (fails) {
      second = std::async(std::launch::async, [&] { return file->sync(); });
      EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
    }
    disk.fail_syncs(fails);
  });

  EXPECT_TRUE(absl::IsInternal(file->sync()));
  EXPECT_TRUE(absl::IsInternal(second.get()));
}

}  // namespace
}  // namespace tallyrun::store
