#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <filesystem>
#include <thread>

#include "store/file_system.h"

namespace tallyrun::store {
namespace {

bool filter_calls(std::span<sock_filter> rules) {
  const sock_fprog filter{static_cast<std::uint16_t>(rules.size()), rules.data()};
  return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

// From now on that call fails in this thread, unless it is for the spared descriptor.
bool fail_call(std::uint32_t call, std::uint32_t error, int spared = -1) {
  std::array<sock_filter, 6> rules{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[0])),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(spared), 1, 0),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  return filter_calls(rules);
}

int descriptor_that_writes(const std::string& path) {
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int descriptor = std::stoi(entry.path().filename());
    if (std::error_code ignored; std::filesystem::equivalent(entry, path, ignored) &&
                                 (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR)
      return descriptor;
  }
  return -1;
}

// From now on, the kernel answers this thread as if its user's quota were used up, and as NFS would to a
// request for a nameless file.
bool use_up_quota() {
  std::array<sock_filter, 10> rules{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_openat, 0, 4),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, O_TMPFILE & ~O_DIRECTORY, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwritev, 1, 0),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EDQUOT), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  return filter_calls(rules);
}

TEST(ADisk, HasNoRoomWhileItsUsersQuotaIsUsedUp) {
  std::string directory = std::filesystem::temp_directory_path() / "tallyrun-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  const std::shared_ptr<FileSystem> files = posix_file_system().hold(directory).value();
  const std::unique_ptr<File> file = files->open(directory + "/file", Access::kWrite).value();
  std::optional<std::uint64_t> room;
  std::jthread{[&] {
    if (!use_up_quota()) return;
    EXPECT_TRUE(absl::IsResourceExhausted(file->write(0, as_bytes("a"))));
    room = files->free_bytes(directory).value();
  }}.join();
  EXPECT_GT(files->free_bytes(directory).value(), 0) << "this thread has no quota";
  std::filesystem::remove_all(directory);
  if (!room) GTEST_SKIP() << "this system has no seccomp";
  EXPECT_EQ(room, 0);
}

// As on NFS: the first write is lost, and the second is told. Only other open files still get that error.
TEST(ADisk, FailsTheSyncOfBytesWhoseErrorALaterWriteHasTaken) {
  std::string directory = std::filesystem::temp_directory_path() / "tallyrun-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  const std::string path = directory + "/file";
  std::optional<absl::Status> synced;
  std::jthread{[&] {
    if (!fail_call(SYS_fstatfs, ENOSYS)) return;  // so the file may be anywhere
    const std::unique_ptr<File> file = posix_file_system().open(path, Access::kWrite).value();
    EXPECT_EQ(file->write(0, as_bytes("a")), absl::OkStatus());
    ASSERT_TRUE(use_up_quota() && fail_call(SYS_fdatasync, EDQUOT, descriptor_that_writes(path)));
    EXPECT_TRUE(absl::IsResourceExhausted(file->write(1, as_bytes("b"))));
    synced = file->sync();
  }}.join();
  std::filesystem::remove_all(directory);
  if (!synced) GTEST_SKIP() << "this system has no seccomp";
  EXPECT_TRUE(absl::IsInternal(*synced)) << *synced;
}

}  // namespace
}  // namespace tallyrun::store
