#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "absl/status/status.h"
#include "lab/powerloss/disk.h"
#include "lab/powerloss/journal.h"

namespace tallyrun::lab::powerloss {

// The changes to a disk that can still be undone. It promises only what POSIX does: a file's sync covers its
// contents, and a folder's sync covers its entries.
class Changes {
 public:
  explicit Changes(std::function<void(const DurableWrite&)> on_durable)
      : on_durable_{std::move(on_durable)} {}

  void learn(JournalEntry entry);
  // Makes final what was durable before `moment`, and frees the files that it deleted.
  void settle_before(Instant moment);
  // Undoes, newest first, whatever was not durable at `moment`.
  [[nodiscard]] absl::Status undo_back_to(Instant moment);
  void forget();

 private:
  struct Change : JournalEntry {
    std::uint64_t turn;
    Instant durable_at = kNever;
  };
  // A file or a folder. Its changes become durable in their order.
  struct Subject {
    std::deque<Change> changes;
    std::size_t durable_count = 0;
    std::string name;
    std::string keepsake;
  };
  // A new file whose name is not durable yet, with the writes that wait for nothing else.
  struct Newcomer {
    Inode folder;
    Instant created_at;
    std::vector<Range> synced;
  };

  void learn_sync(const Record& sync);
  void report(Inode file, Range bytes, Instant at);
  absl::Status undo(const Change& change);
  void free_file(Inode file, const std::string& keepsake);

  std::function<void(const DurableWrite&)> on_durable_;
  std::map<Inode, Subject> subjects_;
  std::map<Inode, Newcomer> newcomers_;
  std::uint64_t turns_ = 0;
  Instant settled_up_to_ = kLongAgo;
};

}  // namespace tallyrun::lab::powerloss
