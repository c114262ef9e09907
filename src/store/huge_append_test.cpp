#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

// Its segments take any amount, and keep nothing.
class Bottomless final : public FileSystem {
 public:
  absl::StatusOr<std::unique_ptr<File>> open(const std::string& path, Access access) override {
    if (path.ends_with(".segment")) return std::make_unique<Sink>();
    return files_.open(path, access);
  }
  absl::Status rename(const std::string& from, const std::string& to) override {
    return files_.rename(from, to);
  }
  absl::Status remove(const std::string& path) override { return files_.remove(path); }
  absl::Status make_directory(const std::string& path) override { return files_.make_directory(path); }
  absl::Status sync_directory(const std::string& path) override { return files_.sync_directory(path); }
  absl::Status for_each_name(const std::string& path, NameVisitor visit) override {
    return files_.for_each_name(path, visit);
  }
  absl::StatusOr<std::uint64_t> free_bytes(const std::string& path) override {
    return files_.free_bytes(path);
  }
  bool are_on_one_disk(const std::string&, const std::string&) override { return true; }
  std::uint32_t entropy() override { return files_.entropy(); }

 private:
  struct Sink final : File {
    absl::Status read(std::uint64_t, MutableByteView) override { return absl::OutOfRangeError("nothing"); }
    absl::Status write(std::uint64_t, std::span<const ByteView>) override { return absl::OkStatus(); }
    absl::Status truncate(std::uint64_t) override { return absl::OkStatus(); }
    absl::Status sync_once() override { return absl::OkStatus(); }
    absl::StatusOr<std::uint64_t> size() override { return 0; }
    absl::Status keep_in_place() override { return absl::OkStatus(); }
    absl::Status lock() override { return absl::OkStatus(); }
  };

  MemoryFileSystem files_;
};

TEST(Appending, MoreThanASegmentCanAddressGoesIntoSeveral) {
  TestStream peer{kPeer};
  std::vector<ledger::HashedBlock> blocks{peer.grow(1, 16 << 20)};
  // They share their bytes, which the store does not look into.
  ledger::Tip end = peer.tips.back();
  while (end.offset <= UINT32_MAX) {
    ledger::HashedBlock& next = blocks.emplace_back(blocks.back());
    next.header.height = end.height + 1;
    next.header.first_sequence = end.next_sequence;
    next.header.previous = end.hash;
    end = next.tip_after(end);
  }
  Bottomless files;
  const auto archive = Archive::open(files, {.owner = {kNetwork, kSelf}}).value();
  ASSERT_OK(archive->append(blocks));
  EXPECT_EQ(archive->extent(kPeer).end, end);
  EXPECT_GT(archive->usage(Store::kReplicas).segments, 1);
}

}  // namespace
}  // namespace tallyrun::store
