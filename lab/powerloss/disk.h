// A node's disk, which can be slow, lose power or go back in time. A library preloaded into the node journals
// how to undo each change to the disk's folders, and each sync. The product knows nothing of it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::lab::powerloss {

struct DiskOptions {
  // They are created if need be, and may be on different file systems. What they hold now counts as synced.
  // Beside each FOLDER, a FOLDER.undo lives as long as the Disk.
  std::vector<std::filesystem::path> folders;
  // How far roll_back() can go. Deleted files take up space for this long.
  Duration history{};
  // The node's syncs return at once and do nothing, as in a build that forgot them.
  bool ignore_syncs = false;
};

// One write that would now survive a power loss: its file and the file's name are both synced.
struct DurableWrite {
  std::filesystem::path file;      // The node's name for it.
  std::filesystem::path contents;  // Readable during the callback, even if the node has deleted the file.
  Range bytes;
  Instant at;  // On the steady clock: after the sync ended, and before the node knew.
};

// Any thread may call any method.
class Disk {
 public:
  // `on_durable` is called from within the other methods, for each file's writes in their order.
  static absl::StatusOr<std::unique_ptr<Disk>> create(
      DiskOptions options, std::function<void(const DurableWrite&)> on_durable = {});
  ~Disk();

  // NAME=value entries for the node's environment. Call it anew for each start, when no node is running.
  std::vector<std::string> environment();

  // Reads what the node has journalled, and frees what is no longer needed. Call it about once a second.
  void follow();

  // Every sync that begins from now on ends this much later. Those of several threads wait side by side.
  void set_sync_delay(Duration delay);

  // The rest need the node to be dead.

  // Undoes every write, truncation, creation, rename and deletion that was not synced.
  [[nodiscard]] absl::Status lose_power();
  // Leaves the disk as a power loss at `moment` would have. No copy is taken, so the node was never paused.
  [[nodiscard]] absl::Status roll_back(Instant moment);
  // Empties the folders, and forgets their history.
  [[nodiscard]] absl::Status wipe();

 private:
  struct Parts;
  explicit Disk(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::lab::powerloss
