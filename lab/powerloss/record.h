// What the preloaded library tells the lab. The journal is a run of records, each followed by its path and
// its data. A change is recorded before it is made, so a node that is killed leaves none unrecorded.
#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::lab::powerloss {

inline constexpr const char* kJournalVariable = "TALLYRUN_LAB_JOURNAL";
inline constexpr const char* kFoldersVariable = "TALLYRUN_LAB_FOLDERS";  // One on each line.
inline constexpr const char* kIgnoreSyncsVariable = "TALLYRUN_LAB_IGNORE_SYNCS";
// Names a file that holds a Duration: how much later each sync is to end.
inline constexpr const char* kSyncDelayVariable = "TALLYRUN_LAB_SYNC_DELAY";

// Each file that the node changes gets a second name, its *keepsake*, in FOLDER.undo. Through it a deleted
// file can come back, and it keeps the file's number from being used again.
inline constexpr const char* kUndoSuffix = ".undo";

struct Inode {
  std::uint64_t device = 0;
  std::uint64_t number = 0;

  auto operator<=>(const Inode&) const = default;
};

struct Record {
  enum class Kind : std::uint32_t {
    // The subject is a file. The path is its name, and the data is its keepsake.
    kNamed,
    kCreated,  // Also: it is new in the folder `other`.

    // The subject is a file. The data is what `bytes` held, without trailing zeros.
    kWrite,
    kResize,

    // The subject is a folder, and the path is an entry of it. The data is the keepsake of the file `other`
    // that had this name; there is none if the name was free.
    kEntryChanged,
    kFileDeleted,  // Also: that was the file's last name.

    // The subject's changes from before `began` are durable.
    kSynced,
  };

  Kind kind;
  std::uint32_t path_size = 0;
  std::uint64_t data_size = 0;
  Inode subject;
  Inode other;
  Range bytes;
  Offset size_before = 0;
  Instant began;
  Instant at;
};

}  // namespace tallyrun::lab::powerloss
