#include "node/slate_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/check.h"
#include "ledger/hex.h"

namespace tallyrun::node {
namespace {

// A length, and that many bytes. It is written by one call, which the end of the process cannot tear.
using Page = std::array<std::uint8_t, 64>;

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

  Bytes read() const {
    Page page{};
    if (pread(descriptor_, page.data(), page.size(), 0) != std::ssize(page) || page[0] >= page.size())
      return {};
    return {page.begin() + 1, page.begin() + 1 + page[0]};
  }

  // False if it has been emptied instead.
  bool write(ByteView bytes) const {
    Page page{static_cast<std::uint8_t>(bytes.size())};
    TALLYRUN_CHECK(bytes.size() < page.size());
    std::ranges::copy(bytes, page.begin() + 1);
    if (pwrite(descriptor_, page.data(), page.size(), 0) == std::ssize(page)) return true;
    TALLYRUN_CHECK(ftruncate(descriptor_, 0) == 0);  // or an old disk might fit what is left
    return false;
  }

 private:
  const int descriptor_;
};

}  // namespace

std::filesystem::path slate_file(const ledger::NetworkId& network, MemberId member) {
  const char* const named = secure_getenv("RUNTIME_DIRECTORY");
  const std::string_view directories = named != nullptr && *named != 0 ? named : "/dev/shm";
  return std::filesystem::path{directories.substr(0, directories.find(':'))} /
         fmt::format("tallyrun-{:.16}-{}.mark", ledger::to_hex(network), index_of(member));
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
