#include "custody/delivering/replica_writer.h"

namespace tallyrun::custody {
namespace {

// A disk that others keep busy may take 20 ms over any write. With this much, that still lets 3 GB/s through.
constexpr std::size_t kGroupBytes = 60 << 20;

}  // namespace

void ReplicaWriter::append(std::vector<store::ChecksummedBlock> blocks, OnWritten on_written) {
  const auto add_to = [&](Group& group) {
    for (const store::ChecksummedBlock& block : blocks) group.bytes += block.bytes.size();
    group.appends.push_back(std::move(blocks));
    group.on_written.push_back(std::move(on_written));
  };
  if (const std::shared_ptr<Group> latest = latest_.lock()) {
    const std::lock_guard lock{latest->mutex};
    if (can_grow(*latest)) return add_to(*latest);
  }
  const auto group = std::make_shared<Group>();
  group->roster = context_.roster;
  add_to(*group);
  start(group);
}

// A new roster is stored by the same executor, and no block that it verifies may overtake it.
bool ReplicaWriter::can_grow(const Group& group) const {
  return !group.has_begun && group.roster == context_.roster && group.bytes < kGroupBytes;
}

void ReplicaWriter::start(const std::shared_ptr<Group>& group) {
  latest_ = group;
  context_.run(
      Executor::kReplicas, [this, group] { return write(*group); },
      [group](const std::vector<absl::Status>& outcomes, Instant now) {
        for (std::size_t index = 0; index < outcomes.size(); ++index)
          group->on_written[index](outcomes[index], now);
      });
}

std::vector<absl::Status> ReplicaWriter::write(Group& group) const {
  std::unique_lock lock{group.mutex};
  group.has_begun = true;
  lock.unlock();
  const std::vector<std::vector<store::ChecksummedBlock>> appends = std::move(group.appends);
  return context_.archive.append_replicas(appends);
}

}  // namespace tallyrun::custody
