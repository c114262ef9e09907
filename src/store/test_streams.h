// Real signed streams for tests, and an Archive to keep them in.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "base/try.h"
#include "store/archive.h"
#include "store/memory_file_system.h"

namespace tallyrun::store {

inline constexpr MemberId kSelf{0};
inline constexpr MemberId kPeer{1};
inline constexpr ledger::NetworkId kNetwork{7};

inline ledger::SigningKey key_of(MemberId member) {
  return ledger::SigningKey{ledger::Seed{static_cast<std::uint8_t>(member), 1}};
}

// One origin's true history. Its one producer has the origin's key.
struct TestStream {
  MemberId origin{};
  ledger::Incarnation incarnation = 1;
  std::vector<ledger::HashedBlock> blocks;
  std::vector<ledger::Tip> tips{{}};  // by height
  Bytes bytes;
  ledger::SigningKey key = key_of(origin);

  const ledger::HashedBlock& grow(std::size_t batch_count = 2, std::size_t payload_bytes = 100) {
    std::vector<ledger::HashedBatch> batches;
    for (std::uint64_t sequence = tips.back().next_sequence; batches.size() < batch_count; ++sequence) {
      const Slice payload = Slice::adopt(Bytes(payload_bytes, static_cast<std::uint8_t>(sequence)));
      batches.push_back(
          sign_batch(kNetwork, origin, {.producer_sequence = sequence, .payload = payload}, key));
    }
    blocks.push_back(ledger::seal_block({kNetwork, origin, incarnation}, tips.back(), batches, key,
                                        {.roster_version = 1}));
    tips.push_back(blocks.back().tip_after(tips.back()));
    Writer{bytes}.bytes(blocks.back().bytes.view());
    return blocks.back();
  }

  // The last block, moved to this place in a page of memory. A direct write goes by that.
  ChecksummedBlock last_at(std::size_t place) const {
    ledger::HashedBlock block = blocks.back();
    std::size_t skipped = 0;
    const Slice buffer = Slice::build(block.bytes.size() + kPageBytes, [&](MutableByteView to) {
      skipped = rest_of_page(address_of(to.data()) - place);
      std::ranges::copy(block.bytes.view(), to.data() + skipped);
    });
    block.bytes = buffer.part(skipped, block.bytes.size());
    return block;
  }

  // Later blocks will differ from those that are dropped.
  void rewind(std::uint64_t height) {
    blocks.resize(height);
    tips.resize(height + 1);
    bytes.resize(tips.back().offset);
    ++incarnation;
  }

  Range range(std::uint64_t first_height, std::uint64_t last_height) const {
    return {tips[first_height - 1].offset, tips[last_height].offset};
  }
  ByteView view(Range range) const { return ByteView{bytes}.subspan(range.begin, range.size()); }
  Slice slice(Range range) const { return Slice::copy_of(view(range)); }
};

#define ASSERT_OK(result) ASSERT_EQ(::tallyrun::status_of(result), absl::OkStatus())

inline void scrub_both(Archive& archive, std::size_t bytes) {
  for (const Store store : {Store::kOrigin, Store::kReplicas}) archive.scrub(store, bytes);
}

// As the node's upkeep does.
inline absl::Status tidy_up(Archive& archive, Store store) {
  absl::StatusOr<bool> has_worked = true;
  while (has_worked.value_or(false)) has_worked = archive.tidy(store);
  return has_worked.status();
}

inline absl::Status sync_and_tidy(Archive& archive, Store store) {
  TALLYRUN_TRY(archive.sync(store));
  return tidy_up(archive, store);
}

inline absl::Status plan_all_spares(Archive& archive) {
  for (const Store store : {Store::kOrigin, Store::kReplicas}) {
    archive.plan(store);
    TALLYRUN_TRY(tidy_up(archive, store));
  }
  return absl::OkStatus();
}

class ArchiveFixture : public testing::Test {
 protected:
  void SetUp() override { reopen(); }

  void reopen() {
    archive.reset();
    absl::StatusOr<std::unique_ptr<Archive>> opened = Archive::open(disk, settings);
    ASSERT_OK(opened);
    archive = *std::move(opened);
  }

  void lose_power() {
    archive.reset();
    disk.lose_power(MemoryFileSystem::Loss::kAllUnsynced);
    reopen();
  }

  void save(TestStream& stream, std::size_t blocks) {
    for (; blocks > 0; --blocks) {
      ASSERT_OK(archive->append(stream.grow()));
      ASSERT_OK(archive->sync(archive->store_of(stream.origin)));
    }
  }

  std::vector<MemoryFileSystem::Listing> segments(std::string_view directory) const {
    std::vector<MemoryFileSystem::Listing> found = disk.files();
    std::erase_if(found, [&](const auto& file) {
      return !file.path.starts_with(directory) || !file.path.ends_with(".segment");
    });
    return found;
  }

  // By path.
  std::map<std::string, Bytes> contents() {
    std::map<std::string, Bytes> found;
    for (const auto& [path, size] : disk.files())
      TALLYRUN_CHECK(disk.open(path, Access::kRead).value()->read(0, found[path] = Bytes(size)).ok());
    return found;
  }

  void expect_whole(const TestStream& stream) {
    const Range kept{archive->extent(stream.origin).begin.offset, stream.bytes.size()};
    EXPECT_EQ(archive->extent(stream.origin).end, stream.tips.back());
    const absl::StatusOr<Slice> bytes = archive->read_bytes(stream.origin, kept);
    ASSERT_OK(bytes);
    EXPECT_TRUE(as_text(bytes->view()) == as_text(stream.view(kept)));
  }

  MemoryFileSystem disk;
  Settings settings{.owner = {kNetwork, kSelf}, .segment_bytes = 4096, .cache_bytes = 0};
  std::unique_ptr<Archive> archive;
  TestStream own{kSelf};
  TestStream peer{kPeer};
};

}  // namespace tallyrun::store
