#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <filesystem>
#include <future>
#include <random>

#include "base/check.h"
#include "base/try.h"
#include "store/direct_parts.h"
#include "store/failure.h"
#include "store/file_system.h"

namespace tallyrun::store {
namespace {

// Of the whole process, as a quota is its user's.
std::atomic<std::uint64_t> refusals_by_quota = 0;

// Abseil's own codes will not do: it takes a device that is away for a file that is missing.
absl::Status failure(absl::StatusCode otherwise, const char* action, const std::string& path, int error) {
  const absl::Status status = absl::ErrnoToStatus(error, std::string{"cannot "} + action + ' ' + path);
  if (error == EDQUOT) ++refusals_by_quota;
  const bool is_plain = error == ENOENT || error == ENOTDIR || absl::IsPermissionDenied(status) ||
                        absl::IsResourceExhausted(status);
  return is_plain ? status : absl::Status{otherwise, status.message()};
}

// Of a call that changes nothing.
absl::Status refusal(const char* action, const std::string& path, int error = errno) {
  return failure(absl::StatusCode::kUnavailable, action, path, error);
}

absl::Status failure(const char* action, const std::string& path) {
  return failure(absl::StatusCode::kInternal, action, path, errno);
}

absl::Status outcome(int result, const char* action, const std::string& path) {
  return result == 0 ? absl::OkStatus() : failure(action, path);
}

// It asks for no times: the kernel would then store finer ones with the next write.
absl::Status check_place(int descriptor, const std::string& path) {
  struct statx opened {};
  struct statx named {};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_INO, &opened) != 0 ||
      ::statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &named) != 0)
    return fatal(failure("find the open file", path));
  const auto identity = [](const struct statx& it) {
    return std::tuple{it.stx_dev_major, it.stx_dev_minor, it.stx_ino};
  };
  if (identity(opened) == identity(named)) return absl::OkStatus();
  return absl::InternalError(path + " was replaced while it was in use; has a volume been mounted there?");
}

std::span<iovec> left_after(std::span<iovec> vectors, std::size_t count) {
  for (; !vectors.empty() && vectors.front().iov_len <= count; vectors = vectors.subspan(1)) {
    count -= vectors.front().iov_len;
  }
  if (count > 0)
    vectors.front() = {static_cast<char*>(vectors[0].iov_base) + count, vectors[0].iov_len - count};
  return vectors;
}

// Btrfs hands out a removed file's room only after its next transaction, up to half a minute later. Forcing
// one is dear, so only if blocks may be waiting for it.
void hurry_room(const std::string& directory) {
  constexpr std::uint64_t kLittleBytes = 64 << 20;
  struct statfs system {};
  if (::statfs(directory.c_str(), &system) != 0 || system.f_type != BTRFS_SUPER_MAGIC ||
      system.f_bavail * system.f_bsize >= kLittleBytes)
    return;
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return;
  ::syncfs(descriptor);  // if it fails, the room comes later
  ::close(descriptor);
}

// NFS has no nameless files, and may refuse a write only when its file is closed.
bool exceeds_quota(const std::string& directory) {
  constexpr off_t kTrialBytes = 1 << 20;  // with less, a store counts as full anyway
  const std::string path = directory + "/quota-trial";
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600);
  if (descriptor < 0) return errno == EDQUOT;
  ::unlink(path.c_str());
  const bool is_refused = ::posix_fallocate(descriptor, 0, kTrialBytes) == EDQUOT;
  return (::close(descriptor) != 0 && errno == EDQUOT) || is_refused;
}

bool may_be_on_nfs(int descriptor) {
  struct statfs system {};
  return ::fstatfs(descriptor, &system) != 0 || system.f_type == NFS_SUPER_MAGIC;
}

// Follows the quicker syncs, since a slow one may only have waited for other writes.
class SyncTimer {
 public:
  Duration usual() const { return usual_; }
  void note(Duration taken) {
    const Duration usual = usual_;
    usual_ = taken < usual ? (usual + taken) / 2 : usual + std::min(taken - usual, usual + 1ms) / 16;
  }

 private:
  std::atomic<Duration> usual_{};
};

class PosixFile : public File {
 public:
  PosixFile(int descriptor, std::string path, std::shared_ptr<SyncTimer> timer = nullptr)
      : descriptor_{descriptor}, path_{std::move(path)}, timer_{std::move(timer)} {}
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override {
    ::close(descriptor_);
    if (witness_ >= 0) ::close(witness_);
  }

  // NFS hands the error of an earlier writeback to a write that meets a full disk or a quota, and the next
  // sync passes. Each open file is told once, so one that never writes still has it to tell.
  absl::Status open_witness(int directory, const char* name) {
    witness_ = ::openat(directory, name, O_RDONLY | O_CLOEXEC);
    return witness_ >= 0 ? absl::OkStatus() : refusal("open", path_);
  }

  absl::Status read(std::uint64_t position, MutableByteView to) override {
    while (!to.empty()) {
      const ssize_t count = ::pread(descriptor_, to.data(), to.size(), static_cast<off_t>(position));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return refusal("read", path_);
      if (count == 0) return absl::OutOfRangeError(path_ + " ends too early");
      to = to.subspan(count);
      position += count;
    }
    return absl::OkStatus();
  }

  void stop_reading_ahead() override { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM); }

  void prefetch(std::uint64_t position, std::uint64_t size) override {
    ::posix_fadvise(descriptor_, static_cast<off_t>(position), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  absl::Status write(std::uint64_t position, std::span<const ByteView> parts) override {
    std::vector<iovec> vectors;
    vectors.reserve(parts.size());
    for (const ByteView part : parts)
      vectors.push_back({const_cast<std::uint8_t*>(part.data()), part.size()});
    for (std::span<iovec> left = left_after(vectors, 0); !left.empty();) {
      const int at_once = static_cast<int>(std::min<std::size_t>(left.size(), IOV_MAX));
      const ssize_t count = ::pwritev(descriptor_, left.data(), at_once, static_cast<off_t>(position));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return failure("write", path_);
      left = left_after(left, count);
      unsynced_bytes_ += count;
      position += count;
    }
    return absl::OkStatus();
  }

  absl::Status truncate(std::uint64_t size) override {
    return outcome(::ftruncate(descriptor_, static_cast<off_t>(size)), "truncate", path_);
  }

  absl::Status sync_once() override {
    constexpr std::uint64_t kSmallBytes = 64 << 10;
    const std::uint64_t bytes = unsynced_bytes_.exchange(0);
    const Instant begun = std::chrono::steady_clock::now();
    TALLYRUN_TRY(fatal(outcome(::fdatasync(descriptor_), "sync", path_)));
    if (witness_ >= 0) TALLYRUN_TRY(fatal(outcome(::fdatasync(witness_), "sync", path_)));
    if (timer_ && bytes > 0 && bytes <= kSmallBytes) timer_->note(std::chrono::steady_clock::now() - begun);
    return check_place(descriptor_, path_);
  }

  absl::StatusOr<std::uint64_t> size() override {
    struct stat facts {};
    if (::fstat(descriptor_, &facts) != 0) return refusal("measure", path_);
    return facts.st_size;
  }

  // Btrfs takes the flag only from an empty file, and ignores it for one that is smaller than a block.
  absl::Status keep_in_place() override {
    struct statfs system {};
    int flags = 0;
    if (::fstatfs(descriptor_, &system) != 0 || system.f_type != BTRFS_SUPER_MAGIC ||
        ::ioctl(descriptor_, FS_IOC_GETFLAGS, &flags) != 0)
      return absl::OkStatus();
    const absl::StatusOr<std::uint64_t> found = size();
    TALLYRUN_TRY(found);
    if ((flags & FS_NOCOW_FL) == 0) {
      if (*found > 0) return absl::FailedPreconditionError(path_ + " is copied on every write");
      flags = (flags & ~(FS_COMPR_FL | FS_NOCOMP_FL)) | FS_NOCOW_FL;
      if (::ioctl(descriptor_, FS_IOC_SETFLAGS, &flags) != 0) return absl::OkStatus();  // it works as before
    }
    const std::uint64_t block_bytes = system.f_bsize;
    return *found < block_bytes ? File::write(*found, Bytes(block_bytes - *found)) : absl::OkStatus();
  }

  absl::Status lock() override {
    if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return absl::OkStatus();
    return errno == EWOULDBLOCK ? absl::FailedPreconditionError(path_ + " is locked")
                                : failure("lock", path_);
  }

 private:
  int descriptor_, witness_ = -1;
  std::string path_;
  std::shared_ptr<SyncTimer> timer_;
  std::atomic<std::uint64_t> unsynced_bytes_ = 0;
};

class DirectFile final : public PosixFile {
 public:
  using PosixFile::PosixFile;

  // Some take the flag and copy all the same, as tmpfs. Those state no alignment.
  static absl::StatusOr<std::unique_ptr<File>> open(int directory, const char* name,
                                                    const std::string& path) {
    struct statx facts {};
    if (::statx(directory, name, 0, STATX_DIOALIGN, &facts) != 0) return refusal("measure", path);
    const std::size_t alignment = std::max(facts.stx_dio_offset_align, facts.stx_dio_mem_align);
    if (alignment == 0 || alignment > kPageBytes) return refusal("write directly to", path, ENOTSUP);
    const int descriptor = ::openat(directory, name, O_WRONLY | O_DIRECT | O_CLOEXEC);
    if (descriptor < 0) return refusal("open", path);
    return std::make_unique<DirectFile>(descriptor, path);
  }

  absl::Status write(std::uint64_t position, std::span<const ByteView> parts) override {
    return PosixFile::write(position, DirectParts{parts}.parts());
  }
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem() = default;
  PosixFileSystem(int held, std::string path) : held_{held}, held_path_{std::move(path)} {}
  PosixFileSystem(const PosixFileSystem&) = delete;
  ~PosixFileSystem() override {
    if (held_ != AT_FDCWD) ::close(held_);
  }

  absl::StatusOr<std::unique_ptr<File>> open(const std::string& path, Access access) override {
    if (access == Access::kWriteDirectly) return DirectFile::open(held_, name_of(path), path);
    const int flags = access == Access::kRead ? O_RDONLY : O_RDWR | O_CREAT;
    const int descriptor = ::openat(held_, name_of(path), flags | O_CLOEXEC, 0640);
    if (descriptor < 0) return refusal("open", path);
    auto file = std::make_unique<PosixFile>(descriptor, path, timer_);
    if (access == Access::kWrite && may_be_on_nfs(descriptor))
      TALLYRUN_TRY(file->open_witness(held_, name_of(path)));
    return file;
  }

  absl::Status rename(const std::string& from, const std::string& to) override {
    return outcome(::renameat(held_, name_of(from), held_, name_of(to)), "rename", from);
  }

  absl::Status remove(const std::string& path) override {
    TALLYRUN_TRY(outcome(::unlinkat(held_, name_of(path), 0), "remove", path));
    hurry_room(std::filesystem::path{path}.parent_path());
    return absl::OkStatus();
  }

  absl::StatusOr<std::shared_ptr<FileSystem>> hold(const std::string& directory) override {
    TALLYRUN_TRY(make_directory(directory));
    const int descriptor = open_directory(directory);
    if (descriptor < 0) return refusal("open", directory);
    return std::make_shared<PosixFileSystem>(descriptor,
                                             (std::filesystem::path{directory} / "").parent_path());
  }

  absl::Status make_directory(const std::string& directory) override {
    if (directory.empty() || ::faccessat(held_, name_of(directory), F_OK, 0) == 0) return absl::OkStatus();
    const std::string parent = std::filesystem::path{directory}.parent_path();
    TALLYRUN_TRY(make_directory(parent));
    if (::mkdirat(held_, name_of(directory), 0750) != 0 && errno != EEXIST)
      return failure("create", directory);
    return sync_directory(parent.empty() ? "." : parent);
  }

  absl::Status sync_directory(const std::string& directory) override {
    const int descriptor = open_directory(directory);
    if (descriptor < 0) return refusal("open", directory);
    const PosixFile closer{descriptor, directory};
    TALLYRUN_TRY(fatal(outcome(::fsync(descriptor), "sync", directory)));
    return check_place(descriptor, directory);
  }

  absl::Status for_each_name(const std::string& directory, NameVisitor visit) override {
    std::error_code error;
    for (std::filesystem::directory_iterator entry{directory, error}, end; !error && entry != end;
         entry.increment(error)) {
      if (std::error_code ignored; !entry->is_directory(ignored)) visit(entry->path().filename().native());
    }
    if (error) return refusal("list", directory, error.value());
    return held_ == AT_FDCWD ? absl::OkStatus() : check_place(held_, held_path_);
  }

  Duration sync_time(const std::string&) override { return timer_->usual(); }

  // Only slow syncs come here, beside which a new thread costs nothing. If none can be had, they take turns.
  void run_side_by_side(std::span<const std::function<void()>> tasks) override {
    std::vector<std::future<void>> others;
    for (const std::function<void()>& task : tasks.subspan(1))
      others.push_back(std::async(std::launch::async | std::launch::deferred, std::cref(task)));
    tasks.front()();
    for (std::future<void>& other : others) other.get();
  }

  absl::StatusOr<std::uint64_t> free_bytes(const std::string& directory) override {
    struct statvfs facts {};
    if (::statvfs(directory.c_str(), &facts) != 0) return refusal("measure", directory);
    // Bytes are of no use without a file to put them in. Some count no files, as btrfs.
    if (facts.f_files != 0 && facts.f_favail == 0) return 0;
    if (is_quota_used_up(directory)) return 0;
    // Some tell no size, as ramfs. Only a write can find those full.
    constexpr std::uint64_t kPlenty = std::uint64_t{1} << 50;
    if (facts.f_blocks == 0) return kPlenty;
    return std::uint64_t{facts.f_bavail} * facts.f_frsize;
  }

  bool are_on_one_disk(const std::string& directory, const std::string& other) override {
    struct stat first {};
    struct stat second {};
    return ::stat(directory.c_str(), &first) == 0 && ::stat(other.c_str(), &second) == 0 &&
           first.st_dev == second.st_dev;
  }

  std::uint32_t entropy() override { return std::random_device{}(); }

 private:
  // `statvfs` knows no quota. So after a refusal, only a trial can tell whether there is room again.
  bool is_quota_used_up(const std::string& directory) {
    const std::uint64_t refusals = refusals_by_quota;
    if (refusals == refusals_outlived_) return false;
    if (exceeds_quota(directory)) return true;
    refusals_outlived_ = refusals;
    return false;
  }

  // The end of the path, from the held directory on.
  const char* name_of(const std::string& path) const {
    if (held_ == AT_FDCWD) return path.c_str();
    TALLYRUN_CHECK(path.starts_with(held_path_));
    const std::size_t name = path.find_first_not_of('/', held_path_.size());
    return name == path.npos ? "." : &path[name];
  }

  int open_directory(const std::string& directory) const {
    return ::openat(held_, name_of(directory), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  }

  const int held_ = AT_FDCWD;
  const std::string held_path_;  // without a slash at its end
  std::atomic<std::uint64_t> refusals_outlived_ = 0;
  const std::shared_ptr<SyncTimer> timer_ = std::make_shared<SyncTimer>();
};

}  // namespace

FileSystem& posix_file_system() {
  static PosixFileSystem files;
  return files;
}

}  // namespace tallyrun::store
