// Keeps the catalog small, however much a log holds. It folds the runs of many files into an index file, and
// unfolds that again when some of those files are trimmed or damaged. Any thread may call; they take turns,
// and neither appends nor syncs wait for them. See journal/index-files.md.
#pragma once

#include <atomic>

#include "store/catalog.h"

namespace tallyrun::store {

class Indexer {
 public:
  // Makes durable all that the catalog has now. An index file leaves out what is trimmed or has moved, so it
  // must not outlive a trim or a copy that a power loss takes back.
  using Sync = absl::FunctionRef<absl::Status()>;

  Indexer(const Directory& directory, Catalog& catalog) : directory_{directory}, catalog_{catalog} {}

  // Only while opening.
  void number_from(std::uint64_t number) { next_number_ = number; }

  // Folding would hide the segments that are next to be compacted, so meanwhile the catalog may be larger.
  void set_compacting(bool is_compacting) { is_compacting_ = is_compacting; }

  // Each of these three makes one step at most, and says whether it did.
  // If the catalog is too large.
  absl::StatusOr<bool> fold(Sync sync);
  // So that its trimmed segments can be removed.
  absl::StatusOr<bool> unfold_trimmed();
  // So that its segments can be compacted.
  absl::StatusOr<bool> unfold_sparsest();

  // The catalog may have changed meanwhile, and then nothing is done: look again.
  absl::Status unfold(const std::shared_ptr<const IndexFile>& index);
  // From a run in an index file down to the run in a segment that has `value`. That keeps its `index`.
  absl::StatusOr<Run> descend(MemberId origin, const Run& run, Scale scale, std::uint64_t value) const;

 private:
  // 1 if the catalog is just as large as it may be.
  double load(std::size_t files) const;
  absl::Status write(std::uint64_t number, ByteView bytes) const;
  void remove(std::uint64_t number) const;

  const Directory& directory_;
  Catalog& catalog_;
  std::mutex mutex_;  // taken before the committer's
  std::uint64_t next_number_ = 1;
  std::atomic<bool> is_compacting_ = false;
};

}  // namespace tallyrun::store
