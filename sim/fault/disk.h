// One disk of a machine, with a record of which blocks lie on it. The record comes from watching the writes
// and syncs and from comparing bytes, never from asking the stores.
#pragma once

#include <functional>
#include <set>

#include "ledger/block.h"
#include "sim/fault/dice.h"
#include "store/memory_file_system.h"

namespace tallyrun::sim::fault {

struct Entry;

class Disk {
 public:
  struct Watchers {
    std::function<Entry*(ByteView bytes)> on_write;  // null unless the bytes are a block
    std::function<void(Entry&)> on_sync;
  };
  struct Copy {
    // Stranded: its sync failed, so no later one will write it.
    enum class State { kDirty, kStranded, kSynced };
    Entry* entry = nullptr;
    std::string path;
    std::uint64_t position = 0;
    State state = State::kDirty;
    // Near damage, or unsynced at a power loss: the store may or may not find it again.
    bool damaged = false, torn = false;
  };
  struct Backup {
    std::shared_ptr<const store::MemoryFileSystem::Image> image;
    std::vector<Copy> copies;
  };

  // The shares of the node's calls that fail, and change nothing.
  struct Trouble {
    double reads = 0, opens = 0;
    bool lacks_descriptors = false;  // why opens fail
  };

  Disk(std::uint64_t seed, Watchers watchers);

  store::MemoryFileSystem& files() { return files_; }
  absl::StatusOr<std::unique_ptr<store::File>> open(const std::string& path, store::Access access);
  // Whether the store certainly has this block, synced or not.
  bool holds(const Entry& entry);
  // Whether its bytes are there, whether or not the store will find them.
  bool has_bytes_of(const Entry& entry);
  // All of which that is so.
  std::set<Entry*> blocks();

  void set_trouble(Trouble trouble) { trouble_ = trouble; }
  // A start that cannot read what was never synced may take it for a torn tail.
  void on_start();
  void lose_power();
  Backup backup() const { return {files_.snapshot(), copies_}; }
  void restore(const Backup& backup);
  void wipe();
  // Flips a bit in a file, shortens it or loses it, and says which.
  std::string damage(Dice& dice);

 private:
  class WatchedFile;

  absl::Status allow(store::MemoryFileSystem::Attempt attempt, const std::string& path);
  bool is_in(store::File& file, const Copy& copy);
  bool is_intact(const Copy& copy);
  void written(const std::string& path, std::uint64_t position, ByteView bytes);
  void synced(const std::string& path, store::File& file, bool succeeded);

  store::MemoryFileSystem files_;
  Watchers watchers_;
  std::vector<Copy> copies_;
  Dice dice_;
  Trouble trouble_;
};

// A machine's two disks, as one tree of files.
class Mounts final : public store::FileSystem {
 public:
  Mounts(Disk& origin_log, Disk& replicas) : origin_log_{origin_log}, replicas_{replicas} {}

  absl::StatusOr<std::unique_ptr<store::File>> open(const std::string& path, store::Access access) override {
    return disk_of(path).open(path, access);
  }
  absl::Status rename(const std::string& from, const std::string& to) override {
    return of(from).rename(from, to);
  }
  absl::Status remove(const std::string& path) override { return of(path).remove(path); }
  absl::Status make_directory(const std::string& path) override { return of(path).make_directory(path); }
  absl::Status sync_directory(const std::string& path) override { return of(path).sync_directory(path); }
  absl::Status for_each_name(const std::string& path, NameVisitor visit) override {
    return of(path).for_each_name(path, visit);
  }
  absl::StatusOr<std::uint64_t> free_bytes(const std::string& path) override {
    return of(path).free_bytes(path);
  }
  Duration sync_time(const std::string& path) override { return of(path).sync_time(path); }
  bool are_on_one_disk(const std::string& path, const std::string& other) override {
    return &disk_of(path) == &disk_of(other);
  }
  std::uint32_t entropy() override { return origin_log_.files().entropy(); }

 private:
  Disk& disk_of(const std::string& path) { return path.starts_with("origin") ? origin_log_ : replicas_; }
  store::FileSystem& of(const std::string& path) { return disk_of(path).files(); }

  Disk& origin_log_;
  Disk& replicas_;
};

}  // namespace tallyrun::sim::fault
