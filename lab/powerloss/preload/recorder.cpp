#include "lab/powerloss/preload/recorder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <sstream>
#include <thread>

namespace tallyrun::lab::powerloss {
namespace {

namespace fs = std::filesystem;
using Kind = Record::Kind;
using Status = struct stat;

// A disk that cannot be put back would make the run's verdict a lie.
void require(bool condition, const char* what) {
  if (condition) return;
  std::fprintf(stderr, "the lab's disk cannot %s (errno %d)\n", what, errno);
  std::abort();
}

Inode inode_of(const Status& status) { return {status.st_dev, status.st_ino}; }
std::string path_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

std::optional<Status> status_of(const fs::path& path) {
  Status status;
  return ::lstat(path.c_str(), &status) == 0 ? std::optional{status} : std::nullopt;
}

// All zero for a bad descriptor.
Status status_of(int descriptor) {
  Status status{};
  ::fstat(descriptor, &status);
  return status;
}

std::string keepsake_of(const fs::path& file, const Status& status, const fs::path& undo_folder) {
  const fs::path keepsake = undo_folder / std::to_string(status.st_ino);
  require(::linkat(AT_FDCWD, file.c_str(), AT_FDCWD, keepsake.c_str(), 0) == 0 || errno == EEXIST,
          "keep a file");
  return keepsake;
}

// The node's own descriptor may be unable to read.
std::string contents(int descriptor, Range bytes) {
  if (bytes.empty()) return {};
  std::string data(bytes.size(), '\0');
  const int reader = ::open(path_of(descriptor).c_str(), O_RDONLY | O_CLOEXEC);
  require(::pread(reader, data.data(), data.size(), bytes.begin) == std::ssize(data),
          "read what is overwritten");
  ::close(reader);
  data.resize(data.find_last_not_of('\0') + 1);
  return data;
}

}  // namespace

Recorder::Recorder(const char* journal, std::string_view folders, const char* sync_delay, bool ignore_syncs)
    : journal_{::open(journal, O_WRONLY | O_APPEND | O_CLOEXEC)},
      sync_delay_{::open(sync_delay, O_RDONLY | O_CLOEXEC)},
      ignore_syncs_{ignore_syncs} {
  require(journal_ >= 0 && sync_delay_ >= 0, "open its journal");
  std::istringstream lines{std::string{folders}};
  for (std::string folder; std::getline(lines, folder);) {
    folders_.push_back(folder);
    devices_.push_back(status_of(fs::path{folder}).value_or(Status{}).st_dev);
  }
}

// Only files with a keepsake, which is a second link unless they have been deleted. For the others on that
// device, reading what is overwritten would only slow the disk.
bool Recorder::follows(int descriptor) const {
  const Status status = status_of(descriptor);
  const auto has_keepsake = [&](const std::string& folder) {
    return status_of(fs::path{folder + kUndoSuffix} / std::to_string(status.st_ino)).has_value();
  };
  return descriptor != journal_ && S_ISREG(status.st_mode) &&
         std::ranges::count(devices_, status.st_dev) > 0 &&
         (status.st_nlink > 1 || std::ranges::any_of(folders_, has_keepsake));
}

ssize_t Recorder::open(Place place, int flags, Call call) {
  const bool changes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_CREAT);
  const std::optional<Entry> entry = changes ? find(place) : std::nullopt;
  if (!entry) return call();

  const std::lock_guard lock{entries_lock_};
  const std::optional<Status> before = status_of(entry->path);
  if (before && !S_ISREG(before->st_mode)) return call();
  if (before) record_name(*entry, Kind::kNamed);
  if (!before && (flags & O_CREAT)) record_entry(*entry, false);
  // The caller leaves O_TRUNC out, and truncates through us.
  const ssize_t descriptor = call();
  if (descriptor >= 0 && !before) record_name(*entry, Kind::kCreated);
  return descriptor;
}

ssize_t Recorder::write(int descriptor, std::optional<Offset> offset, std::size_t size, Call call) {
  const int flags = ::fcntl(descriptor, F_GETFL);
  if (flags & O_APPEND) offset = ::lseek(descriptor, 0, SEEK_END);
  if (!offset) offset = ::lseek(descriptor, 0, SEEK_CUR);
  const ssize_t written = change(descriptor, Kind::kWrite, {*offset, *offset + size}, call);
  if (written > 0 && (flags & O_DSYNC)) sync(descriptor, [] { return 0; });
  return written;
}

ssize_t Recorder::change(int descriptor, Kind kind, Range bytes, Call call) {
  if (!follows(descriptor)) return call();
  const Inode file = inode_of(status_of(descriptor));
  const std::lock_guard lock{lock_of(file)};
  const Offset size = status_of(descriptor).st_size;
  append({.kind = kind, .subject = file, .bytes = bytes, .size_before = size}, {},
         contents(descriptor, bytes.within({0, size})));
  return call();
}

ssize_t Recorder::sync(int descriptor, Call call) {
  if (ignore_syncs_) return 0;
  const Status status = status_of(descriptor);
  Record record{.kind = Kind::kSynced, .subject = inode_of(status)};
  {
    const std::lock_guard no_change_under_way{S_ISDIR(status.st_mode) ? entries_lock_
                                                                      : lock_of(record.subject)};
    record.began = Instant::clock::now();
  }
  Duration delay{};  // The file is empty until the disk is first slowed.
  require(::pread(sync_delay_, &delay, sizeof delay, 0) >= 0, "read its delay");
  const ssize_t result = call();
  if (result != 0) return result;
  std::this_thread::sleep_for(delay);
  if (std::ranges::count(devices_, status.st_dev) > 0) append(record);
  return result;
}

ssize_t Recorder::change_entry(Place place, bool deletes, Call call) {
  const std::optional<Entry> entry = find(place);
  if (!entry) return call();
  const std::lock_guard lock{entries_lock_};
  const bool will_work = status_of(entry->path).has_value() == deletes;
  if (will_work) record_entry(*entry, deletes);
  return call();
}

ssize_t Recorder::rename(Place from, Place to, Call call) {
  const std::optional<Entry> source = find(from), target = find(to);
  if (!source && !target) return call();
  require(source && target, "follow a file that moves in or out");
  const std::lock_guard lock{entries_lock_};
  if (!status_of(source->path)) return call();
  record_entry(*source, false);
  record_entry(*target, true);
  const ssize_t result = call();
  if (result == 0) record_name(*target, Kind::kNamed);
  return result;
}

std::optional<Recorder::Entry> Recorder::find(Place place) const {
  fs::path path =
      place.folder == AT_FDCWD ? fs::path{"."} / place.path : fs::path{path_of(place.folder)} / place.path;
  if (!path.has_filename()) path = path.parent_path();
  std::error_code missing;
  const fs::path parent = fs::canonical(path.parent_path(), missing);
  for (const std::string& folder : folders_) {
    if (!(parent.string() + "/").starts_with(folder + "/")) continue;
    return Entry{parent / path.filename(), folder + kUndoSuffix, inode_of(*status_of(parent))};
  }
  return std::nullopt;
}

void Recorder::record_entry(const Entry& entry, bool deletes) {
  Record record{.kind = Kind::kEntryChanged, .subject = entry.folder};
  const std::optional<Status> file = status_of(entry.path);
  if (!file) return append(record, entry.path.native());
  require(!S_ISDIR(file->st_mode), "bring back a folder that is moved or deleted");
  const std::string keepsake = keepsake_of(entry.path, *file, entry.undo_folder);
  record.other = inode_of(*file);
  if (deletes && file->st_nlink <= 2) record.kind = Kind::kFileDeleted;
  append(record, entry.path.native(), keepsake);
}

void Recorder::record_name(const Entry& entry, Kind kind) {
  const Status file = *status_of(entry.path);
  append({.kind = kind, .subject = inode_of(file), .other = entry.folder}, entry.path.native(),
         keepsake_of(entry.path, file, entry.undo_folder));
}

void Recorder::append(Record record, std::string_view path, std::string_view data) const {
  record.path_size = path.size();
  record.data_size = data.size();
  record.at = Instant::clock::now();
  const iovec parts[] = {{&record, sizeof record},
                         {const_cast<char*>(path.data()), path.size()},
                         {const_cast<char*>(data.data()), data.size()}};
  const ssize_t size = sizeof record + path.size() + data.size();
  require(::writev(journal_, parts, std::size(parts)) == size, "write its journal");
}

}  // namespace tallyrun::lab::powerloss
