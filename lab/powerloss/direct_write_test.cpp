// A real store writes with O_DIRECT to a real file system, in a process of its own, and loses power.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "lab/powerloss/disk.h"
#include "lab/wan/process.h"
#include "store/test_streams.h"

namespace tallyrun::lab::powerloss {
namespace {

namespace fs = std::filesystem;
using store::Store;

constexpr const char* kFolderVariable = "TALLYRUN_DIRECT_WRITER";
constexpr std::size_t kBlocks = 60, kSynced = 50, kRetained = 8, kPayloadBytes = 140'000;

std::unique_ptr<store::Archive> open_archive(const fs::path& folder) {
  return store::Archive::open(store::posix_file_system(), {.owner = {store::kNetwork, store::kSelf},
                                                           .origin_directory = folder / "origin",
                                                           .replica_directory = folder / "replicas",
                                                           .segment_bytes = 8 << 10})
      .value();
}

store::TestStream make_stream() {
  store::TestStream stream{store::kPeer};
  while (stream.blocks.size() < kBlocks) stream.grow(1, kPayloadBytes);
  return stream;
}

bool has_direct_descriptor() {
  return std::ranges::any_of(fs::directory_iterator{"/proc/self/fd"}, [](const fs::path& entry) {
    const int flags = ::fcntl(std::stoi(entry.filename()), F_GETFL);
    return flags >= 0 && (flags & O_DIRECT) != 0;
  });
}

// Its pace calls for direct writes, and it trims, so that the later ones go over spares.
void write_and_die(const fs::path& folder) {
  const store::TestStream stream = make_stream();
  const std::unique_ptr<store::Archive> archive = open_archive(folder);
  for (std::size_t height = 1; height <= kBlocks; ++height) {
    ASSERT_OK(archive->append(stream.blocks[height - 1]));
    if (height > kSynced || height % 10 != 0) continue;
    archive->trim(store::kPeer, stream.tips[height - kRetained]);
    archive->plan(Store::kReplicas);
    ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  }
  ASSERT_TRUE(has_direct_descriptor());
  std::raise(SIGKILL);
}

TEST(DirectWrites, SurviveAPowerLossExactlyIfTheyWereSynced) {
  if (const char* folder = std::getenv(kFolderVariable)) return write_and_die(folder);

  const fs::path folder = "/var/tmp/lab-direct-" + std::to_string(::getpid());
  const absl::Cleanup remove_folder = [&] { fs::remove_all(folder); };
  const std::unique_ptr<Disk> disk = Disk::create({{folder}}).value();
  store::FileSystem& files = store::posix_file_system();
  ASSERT_OK(files.open(folder / "probe", store::Access::kWrite));
  if (!files.open(folder / "probe", store::Access::kWriteDirectly).ok()) GTEST_SKIP() << "no O_DIRECT there";

  wan::Command writer{{fs::read_symlink("/proc/self/exe"), "--gtest_filter=DirectWrites.*"},
                      disk->environment()};
  writer.environment.insert(writer.environment.end(), {kFolderVariable + ('=' + folder.string()),
                                                       "GTEST_TOTAL_SHARDS=1", "GTEST_SHARD_INDEX=0"});
  ASSERT_EQ(wan::Process::spawn(writer).value().wait(), 128 + SIGKILL);
  ASSERT_OK(disk->lose_power());

  const store::TestStream stream = make_stream();
  const std::unique_ptr<store::Archive> archive = open_archive(folder);
  const Range kept = stream.range(kSynced - kRetained + 1, kSynced);
  EXPECT_EQ(archive->extent(store::kPeer).end, stream.tips[kSynced]);
  EXPECT_THAT(archive->damage(), testing::IsEmpty());
  EXPECT_TRUE(as_text(archive->read_bytes(store::kPeer, kept).value().view()) == as_text(stream.view(kept)));
}

}  // namespace
}  // namespace tallyrun::lab::powerloss
