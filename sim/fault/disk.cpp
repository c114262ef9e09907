#include "sim/fault/disk.h"

#include <fmt/format.h>

#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

class Disk::WatchedFile final : public store::File {
 public:
  WatchedFile(Disk& disk, std::string path, std::unique_ptr<File> file)
      : disk_{disk}, path_{std::move(path)}, file_{std::move(file)} {}

  absl::Status write(std::uint64_t position, std::span<const ByteView> parts) override {
    absl::Status status = file_->write(position, parts);
    for (const ByteView part : parts) {
      disk_.written(path_, position, part);
      position += part.size();
    }
    return status;
  }
  absl::Status sync_once() override {
    absl::Status status = file_->sync();
    if (!disk_.files_.dead()) disk_.synced(path_, *file_, status.ok());
    return status;
  }
  absl::Status read(std::uint64_t position, MutableByteView to) override { return file_->read(position, to); }
  absl::Status truncate(std::uint64_t size) override { return file_->truncate(size); }
  absl::StatusOr<std::uint64_t> size() override { return file_->size(); }
  absl::Status keep_in_place() override { return file_->keep_in_place(); }
  absl::Status lock() override { return file_->lock(); }

 private:
  Disk& disk_;
  std::string path_;
  std::unique_ptr<File> file_;
};

Disk::Disk(std::uint64_t seed, Watchers watchers)
    : files_{seed}, watchers_{std::move(watchers)}, dice_{~seed} {
  // On half of the disks, the manifest carries the blocks.
  files_.set_sync_time(Random{seed}.chance(0.5) ? 10ms : 0ms);
  files_.set_trouble(std::bind_front(&Disk::allow, this));
}

absl::Status Disk::allow(store::MemoryFileSystem::Attempt attempt, const std::string& path) {
  const bool is_read = attempt == store::MemoryFileSystem::Attempt::kRead;
  const double share = is_read ? trouble_.reads : trouble_.opens;
  if (share == 0 || !dice_.chance(share)) return absl::OkStatus();
  if (!is_read && trouble_.lacks_descriptors)
    return absl::ResourceExhaustedError("no descriptor for " + path);
  return absl::UnavailableError((is_read ? "cannot read " : "cannot open ") + path);
}

absl::StatusOr<std::unique_ptr<store::File>> Disk::open(const std::string& path, store::Access access) {
  absl::StatusOr<std::unique_ptr<store::File>> file = files_.open(path, access);
  if (!file.ok()) return file;
  return std::make_unique<WatchedFile>(*this, path, *std::move(file));
}

void Disk::written(const std::string& path, std::uint64_t position, ByteView bytes) {
  for (Copy& copy : copies_) {
    const bool covered = copy.position >= position && copy.position < position + bytes.size();
    if (copy.state == Copy::State::kStranded && covered && copy.path == path)
      copy.state = Copy::State::kDirty;
  }
  if (path.find("/orphans/") != std::string::npos) return;
  if (Entry* entry = watchers_.on_write(bytes)) copies_.push_back({entry, path, position});
}

void Disk::synced(const std::string& path, store::File& file, bool succeeded) {
  for (Copy& copy : copies_) {
    if (copy.state != Copy::State::kDirty || copy.path != path) continue;
    copy.state = succeeded ? Copy::State::kSynced : Copy::State::kStranded;
    if (succeeded && (copy.damaged || is_in(file, copy))) watchers_.on_sync(*copy.entry);
  }
}

// A block that was written again, because it could not be read for a while, is looked for only in its new
// place.
bool Disk::holds(const Entry& entry) {
  for (auto copy = copies_.rbegin(); copy != copies_.rend(); ++copy) {
    if (copy->entry != &entry) continue;
    if (copy->damaged) return false;
    if (!copy->torn && is_intact(*copy)) return true;
  }
  return false;
}

bool Disk::has_bytes_of(const Entry& entry) {
  return std::ranges::any_of(copies_,
                             [&](const Copy& copy) { return copy.entry == &entry && is_intact(copy); });
}

std::set<Entry*> Disk::blocks() {
  std::set<Entry*> found;
  for (const Copy& copy : copies_) {
    if (is_intact(copy)) found.insert(copy.entry);
  }
  return found;
}

// The record's own looks at the disk never fail.
bool Disk::is_in(store::File& file, const Copy& copy) {
  const ByteView block = copy.entry->block.bytes.view();
  Bytes found(block.size());
  const Trouble trouble = std::exchange(trouble_, {});
  const absl::Status read = file.read(copy.position, found);
  trouble_ = trouble;
  return read.ok() && as_text(found) == as_text(block);
}

bool Disk::is_intact(const Copy& copy) {
  const Trouble trouble = std::exchange(trouble_, {});
  const auto file = files_.open(copy.path, store::Access::kRead);
  trouble_ = trouble;
  return file.ok() && is_in(**file, copy);
}

void Disk::on_start() {
  if (trouble_.reads == 0 && trouble_.opens == 0) return;
  for (Copy& copy : copies_) copy.torn |= copy.state != Copy::State::kSynced;
}

void Disk::lose_power() {
  files_.lose_power();
  // An unsynced block may survive, and yet be of no use because what leads to it is torn.
  for (Copy& copy : copies_) copy.torn |= copy.state != Copy::State::kSynced;
}

void Disk::restore(const Backup& backup) {
  files_.restore(*backup.image);
  copies_ = backup.copies;
}

void Disk::wipe() {
  files_.wipe();
  copies_.clear();
}

std::string Disk::damage(Dice& dice) {
  std::vector<store::MemoryFileSystem::Listing> files = files_.files();
  const bool any_file = dice.chance(0.3);
  std::erase_if(files, [&](const auto& file) {
    return file.size == 0 || !(any_file || file.path.ends_with(".segment"));
  });
  if (files.empty()) return "nothing to damage";
  const auto& file = dice.pick(files);
  const bool touches_all = file.path.find("manifest") != std::string::npos;
  for (Copy& copy : copies_) copy.damaged |= (touches_all || copy.path == file.path) && is_intact(copy);
  // Damage among unsynced writes is taken for a torn end, and so costs those that follow, in any file.
  bool is_torn = false;
  for (Copy& copy : copies_) {
    if (copy.state == Copy::State::kSynced) continue;
    is_torn |= copy.path == file.path;
    copy.torn |= is_torn;
  }

  const std::uint64_t position = dice.below(file.size);
  switch (dice.below(3)) {
    case 0:
      files_.flip_bit(file.path, 8 * position + dice.below(8));
      return fmt::format("a bit flips in byte {} of {}", position, file.path);
    case 1:
      files_.truncate_file(file.path, position);
      return fmt::format("{} shrinks from {} to {} bytes", file.path, file.size, position);
    default:
      files_.lose_file(file.path);
      return file.path + " is lost";
  }
}

}  // namespace tallyrun::sim::fault
