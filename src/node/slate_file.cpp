#include "node/slate_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstddef>
#include <fstream>
#include <utility>

#include "base/check.h"
#include "ledger/hex.h"

namespace tallyrun::node {
namespace {

// Which file this is, in which boot. A copy has another.
struct Birth {
  std::array<char, 36> boot{};
  std::uint32_t inode = 0;

  bool operator==(const Birth&) const = default;
};

// It is written by one call, which the end of the process cannot tear.
struct Page {
  Birth birth;
  std::uint8_t size = 0;
  std::array<std::uint8_t, 63> bytes{};
  // What does not fit there, which is seldom anything. Only so much of it is written as is used.
  std::uint16_t more_size = 0;
  std::array<std::uint8_t, custody::Slate::kBytesMax> more;
};
static_assert(sizeof(Page) <= 4096);

Birth birth_of(int descriptor) {
  Birth birth;
  std::ifstream{"/proc/sys/kernel/random/boot_id"}.read(birth.boot.data(), std::ssize(birth.boot));
  struct stat file {};
  if (fstat(descriptor, &file) == 0) birth.inode = static_cast<std::uint32_t>(file.st_ino);
  return birth;
}

bool was_restored(const struct stat& file) {
  return file.st_mtim.tv_sec != file.st_ctim.tv_sec || file.st_mtim.tv_nsec != file.st_ctim.tv_nsec;
}

class SlateFile {
 public:
  explicit SlateFile(int descriptor) : descriptor_{descriptor} {}
  SlateFile(const SlateFile&) = delete;
  ~SlateFile() { close(descriptor_); }

  // Empty if it has none.
  std::string_view flaw() const {
    struct statfs system {};
    struct stat file {};
    if (fstatfs(descriptor_, &system) != 0 || system.f_type != TMPFS_MAGIC) return "it is not on a tmpfs";
    if (fstat(descriptor_, &file) != 0 || !S_ISREG(file.st_mode) || file.st_nlink != 1 ||
        file.st_uid != geteuid() || (file.st_mode & (S_IWGRP | S_IWOTH)) != 0)
      return "it is not this user's alone";
    return flock(descriptor_, LOCK_EX | LOCK_NB) == 0 ? "" : "another process uses it";
  }

  // Nothing of a file that has been restored: as another file, or in place and with its old time.
  Bytes read() const {
    Page page{};
    struct stat file {};
    if (std::cmp_less(pread(descriptor_, &page, sizeof page, 0), offsetof(Page, more_size)) ||
        page.size > page.bytes.size() || page.more_size > page.more.size() || page.birth != birth_ ||
        fstat(descriptor_, &file) != 0 || was_restored(file))
      return {};
    Bytes bytes{page.bytes.begin(), page.bytes.begin() + page.size};
    if (page.size == page.bytes.size())
      bytes.insert(bytes.end(), page.more.begin(), page.more.begin() + page.more_size);
    return bytes;
  }

  // False if it has been emptied instead.
  bool write(ByteView bytes) const {
    TALLYRUN_CHECK(bytes.size() <= custody::Slate::kBytesMax);
    Page page;
    page.birth = birth_;
    page.size = static_cast<std::uint8_t>(std::min(bytes.size(), page.bytes.size()));
    page.more_size = static_cast<std::uint16_t>(bytes.size() - page.size);
    std::ranges::copy(bytes.first(page.size), page.bytes.begin());
    std::ranges::copy(bytes.subspan(page.size), page.more.begin());
    const std::size_t used = offsetof(Page, more) + page.more_size;
    if (std::cmp_equal(pwrite(descriptor_, &page, used, 0), used)) return true;
    TALLYRUN_CHECK(ftruncate(descriptor_, 0) == 0);  // or an old disk might fit what is left
    return false;
  }

 private:
  const int descriptor_;
  const Birth birth_ = birth_of(descriptor_);
};

}  // namespace

std::filesystem::path slate_file(const ledger::NetworkId& network, MemberId member) {
  const char* const named = secure_getenv("RUNTIME_DIRECTORY");
  const std::string_view directories = named != nullptr && *named != 0 ? named : "/dev/shm";
  return std::filesystem::path{directories.substr(0, directories.find(':'))} /
         fmt::format("tallyrun-{:.16}-{}.mark", ledger::to_hex(network), index_of(member));
}

bool is_aged(const std::filesystem::path& directory) {
  // A network takes longer than this to grow, and its founder to be restored.
  constexpr std::time_t kSecondsMin = 60;
  struct stat found {};
  return stat(directory.c_str(), &found) != 0 || was_restored(found) ||
         std::abs(std::time(nullptr) - found.st_mtim.tv_sec) >= kSecondsMin;
}

absl::StatusOr<custody::Slate> open_slate(const std::filesystem::path& file) {
  const auto failure = [&](std::string_view why) {
    return absl::FailedPreconditionError(fmt::format("cannot use {}: {}", file.string(), why));
  };
  const int descriptor = open(file.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600);
  if (descriptor < 0) return failure(std::generic_category().message(errno));
  const auto slate = std::make_shared<const SlateFile>(descriptor);
  if (const std::string_view flaw = slate->flaw(); !flaw.empty()) return failure(flaw);
  Bytes found = slate->read();
  if (!slate->write(found)) return failure("there is no room");
  return custody::Slate{std::move(found), [slate](ByteView bytes) { slate->write(bytes); }};
}

}  // namespace tallyrun::node
