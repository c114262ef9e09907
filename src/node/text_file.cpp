#include "node/text_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "absl/cleanup/cleanup.h"
#include "base/read.h"
#include "base/try.h"
#include "store/file_system.h"

namespace tallyrun::node {
namespace {

// Only root may give a file away. Others keep at least its group, if they are in it.
bool copy_owner(const struct stat& model, int file) {
  return ::fchown(file, model.st_uid, model.st_gid) == 0 || ::fchown(file, -1, model.st_gid) == 0 ||
         errno == EPERM || errno == EINVAL;
}

bool copy_access_list(const std::filesystem::path& model, int file) {
  constexpr const char* kName = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::getxattr(model.c_str(), kName, list.data(), list.size());
  return size <= 0 || ::fsetxattr(file, kName, list.data(), size, 0) == 0;
}

// Whoever may use the file at `path` may use the draft, and nobody else.
absl::Status write_draft(const std::string& draft, const std::filesystem::path& path, std::string_view text) {
  struct stat old {};
  const bool replaces = ::stat(path.c_str(), &old) == 0;
  ::unlink(draft.c_str());
  const int file = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, replaces ? 0600 : 0666);
  if (file < 0) return absl::ErrnoToStatus(errno, "cannot write " + path.string());
  const absl::Cleanup closer = [file] { ::close(file); };
  for (ssize_t count = 0; !text.empty(); text.remove_prefix(count)) {
    count = ::write(file, text.data(), text.size());
    if (count < 0) return absl::ErrnoToStatus(errno, "cannot write " + path.string());
  }
  if (replaces && !(copy_owner(old, file) && copy_access_list(path, file) &&
                    ::fchmod(file, old.st_mode & ACCESSPERMS) == 0))
    return absl::ErrnoToStatus(errno, "cannot keep the owner and mode of " + path.string());
  return ::fsync(file) == 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot sync " + path.string());
}

}  // namespace

absl::StatusOr<std::string> read_text_file(const std::filesystem::path& path) { return read_file(path); }

absl::Status write_text_file(const std::filesystem::path& path, std::string_view text) {
  std::error_code ignored;  // the write reports it
  std::filesystem::create_directories(path.parent_path(), ignored);
  const std::string draft = path.string() + ".new";
  TALLYRUN_TRY(write_draft(draft, path, text));
  store::FileSystem& files = store::posix_file_system();
  TALLYRUN_TRY(files.rename(draft, path));
  return files.sync_directory(std::filesystem::absolute(path).parent_path());
}

absl::Status give_to_owner_of(const std::filesystem::path& model, const std::filesystem::path& file) {
  struct stat facts {};
  if (::stat(model.c_str(), &facts) == 0 && ::lchown(file.c_str(), facts.st_uid, -1) == 0)
    return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot give " + file.string() + " to the owner of " + model.string());
}

}  // namespace tallyrun::node
