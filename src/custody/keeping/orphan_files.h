// Orphans are the blocks that a node leaves when it adopts a later epoch. They may hold the only copy of a
// receipted batch, so they go to files of their own first, in the folder `orphans` of their stream's store.
//
// Each file is one parcel: whole blocks back to back, as their origin signed them. Its name has its checksum.
// Every call may come from any thread, and touches the disk.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "store/archive.h"

namespace tallyrun::custody {

absl::StatusOr<Slice> read_parcel(store::FileSystem& files, const std::string& path);
absl::Status write_synced(store::FileSystem& files, const std::string& path, ByteView bytes);
// False if the file is damaged, or was renamed.
bool matches_its_name(std::string_view path, ByteView parcel);
// The blocks of a parcel, up to the first that does not parse or fit.
std::vector<ledger::Block> blocks_of(const Slice& parcel);

class OrphanFiles {
 public:
  // A larger block is a parcel by itself.
  static constexpr std::size_t kParcelBytesMax = 1 << 20;

  struct File {
    MemberId origin{};
    std::string path;
    bool is_set_aside = false;
  };

  // Each origin's may take an eighth of the disk's free room, or else `bytes_granted`. A store keeps four
  // times that in all.
  OrphanFiles(store::FileSystem& files, store::Archive& archive, const store::Settings& settings,
              std::uint64_t bytes_granted);

  // Before the blocks above `height` are cut off. They are durable when it returns, but for those that are
  // damaged or beyond the bound. It may be repeated.
  absl::Status keep(MemberId origin, std::uint64_t height);
  // A parcel from another member. RESOURCE_EXHAUSTED: it is beyond the bound.
  absl::StatusOr<File> keep_aside(MemberId origin, ByteView parcel);
  // The node's own log goes on from `tip`, and its segments are kept as *.lost-*.
  absl::Status set_log_aside(const ledger::Tip& tip);

  // Each origin's are in the order in which it saved them.
  absl::StatusOr<std::vector<File>> list(store::Store store);
  // Those of the store in that directory, which no node need have open.
  static absl::StatusOr<std::vector<File>> list(store::FileSystem& files, const std::string& store_directory);
  struct SetAside {
    std::size_t parcels = 0;
    std::size_t own = 0;  // parcels of the node's own stream, and *.lost-* files
  };
  absl::StatusOr<SetAside> count_set_aside();
  absl::StatusOr<Slice> read(const File& file) { return read_parcel(files_, file.path); }
  // After a loss of power these two may be undone, and then are only done again.
  absl::Status remove(const File& file);
  absl::StatusOr<File> set_aside(const File& file);

  // These touch no disk. Whether `keep` has run since `take_news`, which at first it may have.
  bool has_news() const { return has_news_; }
  bool take_news() { return has_news_.exchange(false); }
  // Likewise, whether a file was set aside.
  bool has_set_aside() const { return has_set_aside_; }
  bool take_set_aside() { return has_set_aside_.exchange(false); }
  // By origin, how many blocks `keep` has left out since the last call.
  std::map<MemberId, std::uint64_t> take_dropped();

 private:
  const std::string& directory_of(store::Store store) const;
  absl::StatusOr<std::uint64_t> room_for(MemberId origin, bool may_take_spare);
  absl::StatusOr<std::optional<File>> write(MemberId origin, ByteView parcel, bool is_set_aside,
                                            std::uint64_t& room);

  store::FileSystem& files_;
  store::Archive& archive_;
  const std::string origin_directory_, replica_directory_;
  const std::uint64_t bytes_granted_;
  std::atomic<bool> has_news_ = true, has_set_aside_ = true;
  std::mutex dropped_mutex_;
  std::map<MemberId, std::uint64_t> dropped_;
};

}  // namespace tallyrun::custody
