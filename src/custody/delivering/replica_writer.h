#pragma once

#include <mutex>

#include "custody/state/context.h"

namespace tallyrun::custody {

// Appends others' blocks to the replica store. All that comes while the disk is busy, of any origins, shares
// the next write. So the slower a disk answers, the larger its writes, and one thread keeps it busy.
class ReplicaWriter {
 public:
  using OnWritten = absl::AnyInvocable<void(const absl::Status& outcome, Instant now)>;

  explicit ReplicaWriter(const Context& context) : context_{context} {}

  // Blocks of one origin. Appends end in the order in which they were given.
  void append(std::vector<store::ChecksummedBlock> blocks, OnWritten on_written);

 private:
  // One job. It grows until that begins.
  struct Group {
    std::mutex mutex;
    bool has_begun = false;
    std::shared_ptr<const ledger::Roster> roster;
    std::size_t bytes = 0;
    std::vector<std::vector<store::ChecksummedBlock>> appends;
    std::vector<OnWritten> on_written;
  };

  bool can_grow(const Group& group) const;
  void start(const std::shared_ptr<Group>& group);
  // On the executor.
  std::vector<absl::Status> write(Group& group) const;

  const Context& context_;
  std::weak_ptr<Group> latest_;
};

}  // namespace tallyrun::custody
