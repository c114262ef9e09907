// All that the stores ask of a disk. Every call may come from any thread.
// Errors name the path. These have a meaning:
//
//   NOT_FOUND, OUT_OF_RANGE  there is no such file, or it is shorter
//   RESOURCE_EXHAUSTED       the disk is full, or the process has no descriptor left
//   UNAVAILABLE              the disk has refused to read or to open. That may pass, and has changed nothing
//   INTERNAL                 a change or a sync has failed, and nobody knows what the disk holds
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "base/time.h"
#include "base/try.h"

namespace tallyrun::store {

inline constexpr std::size_t kPageBytes = 4096;

// 0 where a page begins.
constexpr std::size_t rest_of_page(std::uint64_t position) { return -position % kPageBytes; }
inline std::uint64_t address_of(const void* memory) { return reinterpret_cast<std::uintptr_t>(memory); }

class File {
 public:
  virtual ~File() = default;

  // Fills all of `to`, or fails; at the file's end with OUT_OF_RANGE.
  virtual absl::Status read(std::uint64_t position, MutableByteView to) = 0;
  // From now on the disk reads only what is asked for. The kernel's guess may be megabytes.
  virtual void stop_reading_ahead() {}
  // These bytes will soon be read, so the disk may begin. Does not wait for it.
  virtual void prefetch(std::uint64_t /*position*/, std::uint64_t /*size*/) {}
  // Writes the parts back to back. After a failure, any beginning of them may have been written.
  virtual absl::Status write(std::uint64_t position, std::span<const ByteView> parts) = 0;
  absl::Status write(std::uint64_t position, ByteView bytes) { return write(position, {&bytes, 1}); }
  virtual absl::Status truncate(std::uint64_t size) = 0;
  // Makes the contents durable, but not the name. Fails if the path by which it was opened no longer leads to
  // this file, since nobody would find them.
  // Linux reports a failed write to only one sync of an open file, and never writes those bytes again. So
  // syncs take turns, and all that follow a failure fail too.
  absl::Status sync() {
    const std::lock_guard turn{syncing_};
    if (synced_.ok()) synced_ = sync_once();
    return synced_;
  }
  virtual absl::StatusOr<std::uint64_t> size() = 0;
  // From now on, overwriting needs no room, also where the file system would write a copy. There it may fill
  // the file up with zeros, and says FAILED_PRECONDITION if it has been written without this call.
  virtual absl::Status keep_in_place() = 0;
  // Until this File is destroyed. FAILED_PRECONDITION if another has the lock.
  virtual absl::Status lock() = 0;

 private:
  virtual absl::Status sync_once() = 0;

  std::mutex syncing_;
  absl::Status synced_;
};

enum class Access {
  kRead,
  kWrite,  // also reads, and creates what is missing
  // Only writes whole pages, past the page cache. They still need a sync, of any File with that path.
  // Not every file system has it.
  kWriteDirectly,
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual absl::StatusOr<std::unique_ptr<File>> open(const std::string& path, Access access) = 0;
  virtual absl::Status rename(const std::string& from, const std::string& to) = 0;
  virtual absl::Status remove(const std::string& path) = 0;

  // For the paths in this directory, which is made if need be. They stay with it if it is moved, or another
  // is mounted in its place. So that other is never touched, and syncs fail. A simulated directory cannot
  // move.
  virtual absl::StatusOr<std::shared_ptr<FileSystem>> hold(const std::string& directory) {
    TALLYRUN_TRY(make_directory(directory));
    return std::shared_ptr<FileSystem>{this, [](FileSystem*) {}};
  }

  // With its parents, durably. It may exist already.
  virtual absl::Status make_directory(const std::string& directory) = 0;
  // Makes the names in it durable.
  virtual absl::Status sync_directory(const std::string& directory) = 0;
  // Of its files, in any order. A store may have millions.
  using NameVisitor = absl::FunctionRef<void(std::string_view name)>;
  virtual absl::Status for_each_name(const std::string& directory, NameVisitor visit) = 0;
  // All of them, sorted.
  absl::StatusOr<std::vector<std::string>> list(const std::string& directory) {
    std::vector<std::string> names;
    const absl::Status listed =
        for_each_name(directory, [&](std::string_view name) { names.emplace_back(name); });
    if (!listed.ok()) return listed;
    std::ranges::sort(names);
    return names;
  }

  // Of a small write, as it has lately been. Zero if it is not known.
  virtual Duration sync_time(const std::string& /*directory*/) { return {}; }
  // Returns once all have run. A simulated disk runs them in turn.
  virtual void run_side_by_side(std::span<const std::function<void()>> tasks) {
    for (const std::function<void()>& task : tasks) task();
  }

  virtual absl::StatusOr<std::uint64_t> free_bytes(const std::string& directory) = 0;
  // As far as it can tell.
  virtual bool are_on_one_disk(const std::string& directory, const std::string& other) = 0;
  // Unpredictable on a real disk, and repeatable in a simulated one.
  virtual std::uint32_t entropy() = 0;
};

// Somebody may have removed it by hand.
inline absl::Status remove_if_there(FileSystem& files, const std::string& path) {
  const absl::Status removed = files.remove(path);
  return absl::IsNotFound(removed) ? absl::OkStatus() : removed;
}

// The real one.
FileSystem& posix_file_system();

}  // namespace tallyrun::store
