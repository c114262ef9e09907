#include <atomic>
#include <filesystem>
#include <latch>
#include <thread>

#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

class OnARealDisk : public testing::TestWithParam<std::size_t> {
 protected:
  OnARealDisk() { TALLYRUN_CHECK(::mkdtemp(root.data())); }
  ~OnARealDisk() override { std::filesystem::remove_all(root); }

  std::string root = testing::TempDir() + "tallyrun-store-XXXXXX";
};

// Follows a stream to its end, like a subscriber, and lets the store forget what it has read.
void follow(Archive& archive, const TestStream& stream) {
  for (Offset offset = 0; offset < stream.bytes.size(); std::this_thread::yield()) {
    const absl::StatusOr<std::vector<StoredBlock>> blocks = archive.read_blocks(stream.origin, offset, 2000);
    ASSERT_OK(blocks);
    for (const StoredBlock& block : *blocks) {
      ASSERT_EQ(block.offset, offset);
      ASSERT_TRUE(as_text(block.bytes.view()) == as_text(stream.view(block.range())));
      offset = block.range().end;
      archive.trim(stream.origin, stream.tips[block.header.height / 2]);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Roots, OnARealDisk, testing::Values(Settings{}.roots_max, 2));

TEST_P(OnARealDisk, ConfirmsNothingIntoADeletedSegment) {
  const auto archive =
      Archive::open(posix_file_system(), {{kNetwork, kSelf}, root + "/origin/", root + "/replicas"}).value();
  TestStream own{kSelf};
  ASSERT_OK(archive->append(own.grow()));
  ASSERT_OK(archive->sync(Store::kOrigin));
  ASSERT_TRUE(std::filesystem::remove(root + "/origin/000000000001.segment"));

  ASSERT_OK(archive->append(own.grow()));
  EXPECT_TRUE(absl::IsInternal(archive->sync(Store::kOrigin)));
  EXPECT_EQ(archive->extent(kSelf).durable, own.tips[1]);
}

TEST_P(OnARealDisk, LeavesAloneADirectoryThatTakesItsPlace) {
  const auto archive =
      Archive::open(posix_file_system(), {{kNetwork, kSelf}, root + "/origin", root + "/replicas"}).value();
  for (const std::string& directory : {root + "/origin", root + "/replicas"}) {
    std::filesystem::rename(directory, directory + ".away");
    std::filesystem::create_directory(directory);
  }

  ASSERT_OK(archive->append(TestStream{kSelf}.grow()));
  EXPECT_TRUE(absl::IsInternal(archive->sync(Store::kOrigin)));
  EXPECT_TRUE(absl::IsInternal(archive->put("votes", as_bytes("one"), Store::kReplicas)));
  EXPECT_TRUE(std::filesystem::is_empty(root + "/origin"));
  EXPECT_TRUE(std::filesystem::is_empty(root + "/replicas"));
}

TEST_P(OnARealDisk, AppendsSyncsReadsTrimsAndScrubsRunTogether) {
  Settings settings{{kNetwork, kSelf}, root + "/a/origin", root + "/b/replicas", 20000, 8000};
  settings.roots_max = GetParam();
  std::unique_ptr<Archive> archive = Archive::open(posix_file_system(), settings).value();
  EXPECT_TRUE(absl::IsFailedPrecondition(Archive::open(posix_file_system(), settings).status()));
  std::vector<TestStream> streams{{kSelf}, {kPeer}, {MemberId{2}}};
  for (TestStream& stream : streams) {
    while (stream.blocks.size() < 1000) stream.grow(1, 300);
  }

  std::atomic<bool> done = false;
  std::vector<std::jthread> keepers;
  for (const Store store : {Store::kOrigin, Store::kReplicas}) {
    keepers.emplace_back([&, store] {
      for (; !done; scrub_both(*archive, 5000)) ASSERT_OK(archive->sync(store));
    });
    keepers.emplace_back([&, store] {
      for (; !done; std::this_thread::yield()) ASSERT_OK(archive->tidy(store));
    });
  }
  std::vector<std::jthread> users;
  for (const TestStream& stream : streams) {
    users.emplace_back([&] { follow(*archive, stream); });
    users.emplace_back([&] {
      for (const ledger::HashedBlock& block : stream.blocks) ASSERT_OK(archive->append(block));
    });
  }
  users.clear();
  done = true;
  keepers.clear();
  EXPECT_TRUE(archive->damage().empty());

  archive.reset();
  archive = Archive::open(posix_file_system(), settings).value();
  EXPECT_TRUE(archive->damage().empty());
  for (const TestStream& stream : streams) EXPECT_EQ(archive->extent(stream.origin).end, stream.tips.back());
}

TEST(ARealDisk, RunsTasksSideBySide) {
  std::latch both{2};
  std::atomic<int> ended = 0;
  const auto meet = [&] {
    both.arrive_and_wait();
    ++ended;
  };
  posix_file_system().run_side_by_side(std::array<std::function<void()>, 2>{meet, meet});
  EXPECT_EQ(ended, 2);
}

}  // namespace
}  // namespace tallyrun::store
