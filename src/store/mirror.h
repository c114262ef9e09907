#pragma once

#include <set>

#include "store/file_system.h"

namespace tallyrun::store {

// The disk format that is written, and the oldest that is read.
inline constexpr std::uint32_t kFormatVersion = 9, kFormatVersionMin = 3;

// One small value in several files, NAME.0, NAME.1 and so on. They are overwritten in place, which is far
// cheaper than a rename, and one at a time, so that a power loss can tear only one. One thread at a time.
class Mirror {
 public:
  Mirror(FileSystem& files, std::string directory, std::string name, unsigned copies)
      : files_{files},
        directory_{std::move(directory)},
        name_{std::move(name)},
        copies_{copies},
        held_(copies),
        used_(copies) {}

  struct Found {
    Bytes value;                            // the newest
    std::vector<std::string> spoiled;       // copies that are torn, damaged or missing
    std::vector<std::string> unread;        // the disk has refused, so they may be whole, and newer
    bool has_older = false;                 // some whole copy is of an earlier write
    std::uint32_t format = kFormatVersion;  // of the newest
  };
  // Comes before any write. NOT_FOUND if no write ever finished, DATA_LOSS if every copy is spoiled,
  // UNAVAILABLE if none is whole but some are unread, and FAILED_PRECONDITION for an unknown format.
  absl::StatusOr<Found> read();
  // Whether the disk hands out any copy. This alone may be called from any thread.
  bool can_be_read() const;

  // Afterwards, a value of this size needs no more of the disk.
  absl::Status reserve(std::size_t value_bytes);
  // Besides, the next write then needs no file to be opened.
  absl::Status prepare(std::size_t value_bytes);
  // The oldest copies, which a write replaces. One that is left unsynced stays the oldest, so there is never
  // more than one that a power loss can tear.
  struct Copies {
    unsigned synced = 0;
    bool and_one_unsynced = false;
  };
  // Should all of those be damaged later, the value before comes back. While one is unsynced the files
  // stay open, since the next write or `settle` is soon to come.
  absl::Status write(ByteView value, Copies copies);
  // This also wipes what longer values have left behind.
  absl::Status write_all(ByteView value) { return write(value, {copies_}); }
  // As write, for a value that begins with the last one, whose write succeeded. It writes only what each copy
  // lacks, and leaves the files open. These copies also get `rider`, with which the next value need not
  // begin.
  absl::Status extend(ByteView value, Copies copies, ByteView rider = {});
  // Syncs a copy that has been left unsynced since before the last call. One that is in use needs none.
  absl::Status settle();
  // Syncs it now.
  absl::Status catch_up();
  // Of the last write, or else of the newest copy that was read.
  std::uint64_t generation() const { return generation_; }
  // By how much the last value can be extended.
  std::size_t room() const;

 private:
  std::string path(unsigned copy) const { return directory_ + '/' + name_ + '.' + std::to_string(copy); }
  absl::StatusOr<std::unique_ptr<File>> open(unsigned copy, std::size_t size);
  absl::Status open_all(std::size_t value_bytes);
  absl::Status write_oldest(ByteView header, ByteView value, ByteView rider, ByteView trailer, bool wipes);
  absl::Status sync_oldest();
  absl::Status sync_names();

  FileSystem& files_;
  std::string directory_;
  std::string name_;
  unsigned copies_;
  std::uint64_t generation_ = 0;
  unsigned oldest_ = 0;
  enum class Oldest { kSynced, kJustWritten, kUnsynced } oldest_is_ = Oldest::kSynced;
  std::size_t reserved_bytes_ = 0;
  // These copies get new files. To write into a bad page the kernel would have to read it, and a file that
  // was copied here may need room for every write.
  std::set<unsigned> to_replace_;
  bool names_changed_ = true;
  std::size_t value_bytes_ = 0;  // of the last write
  std::uint32_t value_checksum_ = 0;
  // These by copy.
  std::vector<std::size_t> held_;  // of the last value
  std::vector<std::size_t> used_;  // beyond which its file has only zeros
  std::vector<std::unique_ptr<File>> prepared_, open_;
};

}  // namespace tallyrun::store
