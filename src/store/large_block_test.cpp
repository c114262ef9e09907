// Peers fetch a large block in small parts, beside other reads and writes.
#include <future>
#include <thread>

#include "store/piece_checksums.h"
#include "store/segment.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kBlockBytes = 5 << 20, kPartBytes = 11'592;

class LargeBlocks : public ArchiveFixture {
 protected:
  void SetUp() override {
    settings.cache_bytes = kBlockBytes;
    reopen();
    for (int block = 0; block < 2; ++block) ASSERT_OK(archive->append(peer.grow(250, kBlockBytes / 250)));
    save(peer, 1);
  }
  void expect_to_read(Range range) {
    const absl::StatusOr<Slice> bytes = archive->read_bytes(kPeer, range);
    ASSERT_OK(bytes);
    ASSERT_TRUE(as_text(bytes->view()) == as_text(peer.view(range)));
  }
  void flip_bit_in_first_block(Offset offset) {
    disk.flip_bit(segments("replicas").front().path, 8 * (kRecordHeaderBytes + offset));
  }
};

// The sector fails every read that touches it, and so shows that no block is read whole a second time.
TEST_F(LargeBlocks, AreReadWholeOnlyOnceHoweverTheirPartsAreAskedFor) {
  const Offset second = peer.tips[1].offset;
  for (const Offset begin : {Offset{0}, second}) expect_to_read({begin, begin + kPartBytes});
  disk.spoil_sector(segments("replicas").front().path, kRecordHeaderBytes);
  for (Offset at = kLargeBlockBytes; at < second && !HasFailure(); at += kPartBytes) {
    for (const Offset begin : {at, second + at}) {
      const Range part = Range{begin, begin + kPartBytes}.within({0, peer.bytes.size()});
      expect_to_read(part);
    }
    save(peer, 1);
  }
}

// The third read is within the block; the first is of the segment's table.
TEST_F(LargeBlocks, AreReadWhileTheCheckOfAnotherHangs) {
  reopen();
  const Offset second = peer.tips[1].offset;
  std::future<void> other;
  int reads = 0;
  disk.set_trouble([&, hung = std::this_thread::get_id()](auto attempt, const std::string&) {
    if (attempt == MemoryFileSystem::Attempt::kRead && std::this_thread::get_id() == hung && ++reads == 3) {
      other = std::async(std::launch::async, [&] { expect_to_read({second, second + kPartBytes}); });
      if (other.wait_for(std::chrono::minutes{2}) != std::future_status::ready)
        return absl::UnavailableError("the other read waits for this one");
    }
    return absl::OkStatus();
  });
  expect_to_read({0, kPartBytes});
  ASSERT_TRUE(other.valid());
  other.get();
  disk.set_trouble({});
}

TEST(TheCheckOfALargeBlock, HoldsUpOthersOfThatBlockOnly) {
  PieceChecksums checksums;
  const BlockCache::Key hung{1, 0}, other{1, kBlockBytes};
  std::optional<PieceChecksums::Turn> first{std::in_place, checksums, hung};
  std::thread second{[&] {
    const PieceChecksums::Turn turn{checksums, hung};
    EXPECT_NE(checksums.get(hung), nullptr);
  }};
  std::thread{[&] { const PieceChecksums::Turn turn{checksums, other}; }}.join();
  checksums.put(hung, std::make_shared<const RunningChecksums>());
  first.reset();
  second.join();
}

using SmallerBlocks = ArchiveFixture;

TEST_F(SmallerBlocks, AreNotReadWholeAgainOnceTheyHaveLeftTheCache) {
  ASSERT_OK(archive->append(peer.grow(100, kLargeBlockBytes / 200)));
  ASSERT_OK(archive->read_bytes(kPeer, {0, kPartBytes}));
  disk.spoil_sector(segments("replicas").front().path, kRecordHeaderBytes);
  const Range rest{peer.bytes.size() / 2, peer.bytes.size()};
  const absl::StatusOr<Slice> bytes = archive->read_bytes(kPeer, rest);
  ASSERT_OK(bytes);
  EXPECT_TRUE(as_text(bytes->view()) == as_text(peer.view(rest)));
}

TEST_F(LargeBlocks, GiveNoPartIfAnotherIsDamaged) {
  flip_bit_in_first_block(kBlockBytes - 1);
  EXPECT_TRUE(absl::IsDataLoss(archive->read_bytes(kPeer, {0, kPartBytes}).status()));
}

TEST_F(LargeBlocks, GiveNoPartThatWasDamagedAfterTheyWereChecked) {
  expect_to_read({0, kPartBytes});
  flip_bit_in_first_block(kBlockBytes / 2);
  EXPECT_TRUE(absl::IsDataLoss(archive->read_bytes(kPeer, {kBlockBytes / 2, kBlockBytes / 2 + 1}).status()));
  ASSERT_EQ(archive->damage().size(), 1U);
  const Range block = archive->damage().front().range;
  ASSERT_OK(archive->mend(kPeer, block.begin, peer.slice(block)));
  expect_to_read(block);
}

}  // namespace
}  // namespace tallyrun::store
