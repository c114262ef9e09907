#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "lab/powerloss/record.h"

namespace tallyrun::lab::powerloss {

// Writes the journal, inside the node. Each method records, and makes the node's own `call` in between.
// A change holds a lock until it is made, so a sync that begins later really covers it.
class Recorder {
 public:
  using Call = const std::function<ssize_t()>&;
  struct Place {
    int folder;  // A descriptor, or AT_FDCWD.
    const char* path;
  };

  Recorder(const char* journal, std::string_view folders, const char* sync_delay, bool ignore_syncs);

  // Any regular file on the folders' file systems: the lab passes over those that are not on the disk.
  bool follows(int descriptor) const;

  ssize_t open(Place place, int flags, Call call);
  // Without an offset, at the descriptor's position.
  ssize_t write(int descriptor, std::optional<Offset> offset, std::size_t size, Call call);
  ssize_t truncate(int descriptor, Offset size, Call call) {
    return change(descriptor, Record::Kind::kResize, {size, kEnd}, call);
  }
  ssize_t allocate(int descriptor, Range bytes, Call call) {
    return change(descriptor, Record::Kind::kResize, bytes, call);
  }
  ssize_t sync(int descriptor, Call call);
  // Makes or deletes the entry.
  ssize_t change_entry(Place place, bool deletes, Call call);
  ssize_t rename(Place from, Place to, Call call);

 private:
  static constexpr Offset kEnd = ~Offset{0};

  struct Entry {
    std::filesystem::path path;
    std::filesystem::path undo_folder;
    Inode folder;
  };

  std::optional<Entry> find(Place place) const;
  ssize_t change(int descriptor, Record::Kind kind, Range bytes, Call call);
  void record_entry(const Entry& entry, bool deletes);
  void record_name(const Entry& entry, Record::Kind kind);
  void append(Record record, std::string_view path = {}, std::string_view data = {}) const;
  std::mutex& lock_of(Inode file) { return file_locks_[file.number % file_locks_.size()]; }

  int journal_;
  int sync_delay_;
  std::vector<std::string> folders_;
  std::vector<dev_t> devices_;
  bool ignore_syncs_;
  std::mutex entries_lock_;
  std::array<std::mutex, 251> file_locks_;
};

}  // namespace tallyrun::lab::powerloss
