// Makes a log durable: syncs its segments, writes its manifest, and gives up the segments that nothing needs.
// Any thread may call; they take turns, and appends go on meanwhile.
#pragma once

#include "store/appender.h"
#include "store/carried_files.h"
#include "store/mirror.h"

namespace tallyrun::store {

Mirror manifest_file(FileSystem& files, const std::string& directory);

class Committer {
 public:
  Committer(Directory& directory, Catalog& catalog, Appender& appender, Spares& spares);

  absl::StatusOr<Mirror::Found> read_manifest() { return manifest_file_.read(); }
  // Blocks that a later copy than any of those may have carried.
  Bytes read_carried() const { return carried_files_.read_after(manifest_file_.generation()); }
  absl::Status renew_manifest(ByteView value) { return manifest_file_.write_all(value); }
  // If not, a refused read is no sign of a bad sector.
  bool is_disk_in_order() const { return directory_.latch.status().ok() && manifest_file_.can_be_read(); }
  absl::Status sync(Haste haste = Haste::kNone);
  absl::Status settle();
  absl::Status cut(MemberId origin, const ledger::Tip& tip, Keep keep);

 private:
  Bytes encode(Manifest manifest) const;
  absl::Status commit(Haste haste = Haste::kNone);
  absl::Status commit_and_make_room();
  absl::Status carry_out(const Catalog::Commit& commit, Haste haste);
  absl::Status carry_out_in_haste(const Catalog::Commit& commit);
  absl::Status sync_segments(const Catalog::Commit& commit);
  // True if the blocks are in a carried file too.
  absl::StatusOr<bool> sync_segments_beside_copies(const Catalog::Commit& commit, ByteView carried);
  absl::Status write_manifest(const Catalog::Commit& commit, Mirror::Copies copies);
  bool find_room_for(std::size_t carried_bytes);
  bool has_ample_room_for(std::size_t manifest_bytes) const;

  Directory& directory_;
  Catalog& catalog_;
  Appender& appender_;
  Spares& spares_;
  std::mutex mutex_;  // taken before the appender's
  Mirror manifest_file_;
  CarriedFiles carried_files_{directory_};
  Bytes encoded_;  // the last commit's manifest, with its amendments
  std::size_t amended_bytes_max_ = 0;
  bool was_hasty_ = false;  // so two copies may not have that yet
};

}  // namespace tallyrun::store
