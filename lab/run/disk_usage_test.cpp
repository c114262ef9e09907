#include "lab/run/disk_usage.h"

#include <gtest/gtest.h>

#include <fstream>

namespace tallyrun::lab {
namespace {

namespace fs = std::filesystem;

TEST(DiskUsage, CountsEachFileOnceAndADeletedOneWhileItIsOpen) {
  constexpr std::size_t kBytes = 1 << 20;
  std::string name = "/dev/shm/tallyrun-test-XXXXXX";
  const fs::path folders[] = {::mkdtemp(name.data())};
  const fs::path file = folders[0] / "segment";
  std::ofstream stream{file};
  stream << std::string(kBytes, 'x') << std::flush;
  const std::uint64_t allocated = allocated_bytes(folders, std::nullopt);
  EXPECT_GE(allocated, kBytes);
  EXPECT_EQ(allocated_bytes(folders, ::getpid()), allocated);

  fs::remove(file);
  EXPECT_EQ(allocated_bytes(folders, ::getpid()), allocated);
  stream.close();
  EXPECT_EQ(allocated_bytes(folders, ::getpid()), 0);
  fs::remove(folders[0]);
}

}  // namespace
}  // namespace tallyrun::lab
