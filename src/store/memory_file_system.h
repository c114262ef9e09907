// A disk in memory that fails as real ones do, repeatably from a seed. For tests and the simulator.
#pragma once

#include <functional>

#include "store/file_system.h"

namespace tallyrun::store {

class MemoryFileSystem final : public FileSystem {
 public:
  explicit MemoryFileSystem(std::uint64_t seed = 0);
  ~MemoryFileSystem() override;

  // Where a block then lies in its file depends on its address, so a run repeats only if those do.
  void allow_direct_writes();
  // It only says so.
  void set_sync_time(Duration time);
  // Ever, for tests that count costs.
  std::uint64_t bytes_written() const;
  // The same. Of tasks that run side by side, only the longest counts.
  std::uint64_t syncs_in_a_row() const;

  // Killing a process is just destroying its Archive, which writes nothing. For these, destroy it first.

  enum class Loss { kRandom, kAllUnsynced };
  // Unsynced writes are dropped, kept, or torn at any byte or sector; unsynced names come and go.
  void lose_power(Loss loss = Loss::kRandom);
  void wipe();
  // What a backup would hold. Pages are shared, so it is cheap.
  struct Image;
  std::shared_ptr<const Image> snapshot() const;
  void restore(const Image& image);

  // Damage, at any time. It is durable at once, and a path or position that does not exist is ignored.

  struct Listing {
    std::string path;
    std::uint64_t size = 0;
  };
  std::vector<Listing> files() const;
  void flip_bit(const std::string& path, std::uint64_t bit);
  void truncate_file(const std::string& path, std::uint64_t size);
  void lose_file(const std::string& path);

  // Failures.

  // Files cannot grow past this total.
  void set_capacity(std::uint64_t bytes);
  std::uint64_t used_bytes() const;
  // From now on even overwriting needs room, as on btrfs, unless the file is kept in place.
  void copy_on_write();
  // As on Linux, what a failed sync should have written stays readable, and no later sync writes it.
  void fail_syncs(bool failing);
  // For what other threads do meanwhile. Set it only while nobody syncs.
  void before_each_sync(std::function<void(const std::string& path)> act);
  // Is asked before each read, and before each call that needs a descriptor. Its error is that call's.
  // A read may hang in it, and others go on meanwhile. So set it only while nobody reads.
  enum class Attempt { kRead, kOpen };
  using Trouble = std::function<absl::Status(Attempt attempt, const std::string& path)>;
  void set_trouble(Trouble trouble);
  // For as long as the file lasts, the 512 bytes around this position can be neither read nor changed.
  void spoil_sector(const std::string& path, std::uint64_t position);
  // After this many more writes, syncs and changes of names, all such calls fail, as if the process had
  // died there. Lasts until revive or lose_power.
  void die_after(std::uint64_t changes);
  bool dead() const;
  void revive();

  absl::StatusOr<std::unique_ptr<File>> open(const std::string& path, Access access) override;
  absl::Status rename(const std::string& from, const std::string& to) override;
  absl::Status remove(const std::string& path) override;
  absl::Status make_directory(const std::string& directory) override;
  absl::Status sync_directory(const std::string& directory) override;
  absl::Status for_each_name(const std::string& directory, NameVisitor visit) override;
  Duration sync_time(const std::string& directory) override;
  void run_side_by_side(std::span<const std::function<void()>> tasks) override;
  absl::StatusOr<std::uint64_t> free_bytes(const std::string& directory) override;
  bool are_on_one_disk(const std::string&, const std::string&) override { return true; }
  std::uint32_t entropy() override;

 private:
  struct Disk;
  class OpenFile;
  std::shared_ptr<Disk> disk_;
};

}  // namespace tallyrun::store
