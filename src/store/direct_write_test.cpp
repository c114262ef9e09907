#include <filesystem>

#include "base/random.h"
#include "store/direct_parts.h"
#include "store/test_streams.h"
#include "store/write_policy.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kLargeBytes = 140'000;

Bytes joined(std::span<const ByteView> parts) {
  Bytes bytes;
  for (const ByteView part : parts) Writer{bytes}.bytes(part);
  return bytes;
}

TEST(DirectParts, AreTheSameBytesInWholePages) {
  Random random{1};
  Bytes memory(40 * kPageBytes);
  for (std::uint8_t& byte : memory) byte = static_cast<std::uint8_t>(random.next());
  const ByteView pages = ByteView{memory}.subspan(rest_of_page(address_of(memory.data())));
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<ByteView> parts;
    std::size_t size = 0;
    while (random.chance(0.8)) {
      const std::size_t place = random.chance(0.5) ? size % kPageBytes : random.below(kPageBytes);
      const std::size_t count = random.below(4) * kPageBytes + random.below(2) * random.below(kPageBytes);
      size += parts.emplace_back(pages.subspan(random.below(30) * kPageBytes + place, count)).size();
    }
    parts.push_back(pages.first(rest_of_page(size)));

    const DirectParts direct{parts};
    ASSERT_TRUE(joined(direct.parts()) == joined(parts));
    for (const ByteView part : direct.parts())
      ASSERT_EQ(rest_of_page(address_of(part.data())) + rest_of_page(part.size()), 0);
  }
}

TEST(DirectParts, LeaveWholePagesWhereTheyLie) {
  const Bytes memory(12 * kPageBytes);
  const ByteView pages = ByteView{memory}.subspan(rest_of_page(address_of(memory.data())));
  const DirectParts direct{
      std::array{pages.first(100), pages.subspan(100, 10 * kPageBytes), pages.first(kPageBytes - 100)}};
  ASSERT_EQ(direct.parts().size(), 3);
  EXPECT_EQ(direct.parts()[1].data(), &pages[kPageBytes]);
  EXPECT_EQ(direct.parts()[1].size(), 9 * kPageBytes);
}

TEST(WritePolicy, LeavesADiskThatIsSlowToAnswerToThePageCacheIfThatCanKeepUp) {
  WritePolicy policy{8 << 20};
  policy.plan(400'000'000);
  EXPECT_TRUE(policy.allows_direct(1'000'000));
  EXPECT_FALSE(policy.allows_direct(20'000'000));
  policy.plan(400'000'000);
  EXPECT_FALSE(policy.allows_direct(1'000'000));
  for (int second = 0; second < 10; ++second) policy.plan(400'000'000);
  EXPECT_TRUE(policy.allows_direct(1'000'000));
  policy.plan(1'500'000'000);
  EXPECT_TRUE(policy.allows_direct(60'000'000));
}

class DirectWrite : public ArchiveFixture {
 protected:
  DirectWrite() {
    settings.segment_bytes = 32 << 10;
    settings.cache_bytes = 16 * kLargeBytes;
    disk.allow_direct_writes();
  }

  void receive(int blocks, bool is_read) {
    for (; blocks > 0; --blocks) {
      peer.grow(1, kLargeBytes);
      ASSERT_OK(archive->append_replicas(std::array{std::vector{peer.last_at(peer.blocks.size() * 999)}})[0]);
      if (is_read) {
        ASSERT_OK(archive->read_block(kPeer, peer.blocks.size()));
      }
    }
  }

  void become_fast() {
    receive(30, /*is_read=*/true);
    archive->plan(Store::kReplicas);
  }

  // Then it fills its page. The first may have to begin a segment.
  bool is_next_write_direct() {
    std::uint64_t before = 0;
    for (int block = 0; block < 2; ++block) {
      before = archive->usage(Store::kReplicas).used_bytes;
      EXPECT_TRUE(archive->append(peer.grow()).ok());
    }
    return archive->usage(Store::kReplicas).used_bytes - before >= kPageBytes;
  }
};

TEST_F(DirectWrite, IsOnlyForAStoreThatIsFast) {
  receive(1, /*is_read=*/true);
  archive->plan(Store::kReplicas);
  EXPECT_FALSE(is_next_write_direct());
  become_fast();
  EXPECT_TRUE(is_next_write_direct());
  archive->plan(Store::kReplicas);
  EXPECT_FALSE(is_next_write_direct());
}

TEST_F(DirectWrite, GivesWayToThePageCacheWhileTheReaderIsAway) {
  become_fast();
  receive(24, /*is_read=*/false);
  EXPECT_FALSE(is_next_write_direct());
  receive(130, /*is_read=*/true);
  EXPECT_TRUE(is_next_write_direct());

  ASSERT_OK(archive->sync(Store::kReplicas));
  lose_power();
  expect_whole(peer);
}

TEST_F(DirectWrite, LeavesDamageToBeFoundAndMended) {
  become_fast();
  receive(10, /*is_read=*/true);
  ASSERT_OK(archive->sync(Store::kReplicas));
  const auto [path, size] = segments("replicas").back();
  disk.flip_bit(path, 8 * (size - kLargeBytes / 2));
  lose_power();
  const Range last = peer.range(40, 40);
  EXPECT_EQ(archive->damage(), (std::vector<Damage>{{kPeer, last}}));
  EXPECT_TRUE(absl::IsDataLoss(archive->read_block(kPeer, 40).status()));
  ASSERT_OK(archive->mend(kPeer, last.begin, peer.slice(last)));
  expect_whole(peer);
}

TEST_F(DirectWrite, MixesWithOtherWritesAndReadsOnARealDisk) {
  std::string root = testing::TempDir() + "tallyrun-direct-XXXXXX";
  ASSERT_NE(::mkdtemp(root.data()), nullptr);
  settings.origin_directory = root + "/origin";
  settings.replica_directory = root + "/replicas";
  for (int start = 0; start < 3; ++start) {
    archive.reset();
    archive = Archive::open(posix_file_system(), settings).value();
    for (int turn = 0; turn < 3; ++turn) {
      become_fast();
      receive(1, /*is_read=*/true);
      save(peer, 2);
      archive->plan(Store::kReplicas);
      save(peer, 2);
      archive->scrub(Store::kReplicas, SIZE_MAX);
    }
    EXPECT_TRUE(archive->damage().empty());
    expect_whole(peer);
  }
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace tallyrun::store
