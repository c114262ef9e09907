#include "store/memory_file_system.h"

#include <map>
#include <mutex>
#include <optional>

#include "base/try.h"
#include "store/memory_file.h"

namespace tallyrun::store {
namespace {

using Names = std::map<std::string, std::shared_ptr<MemoryFile>>;

// Creating has no `from`, and removing no `to`.
struct NameChange {
  std::string from;
  std::string to;
  std::shared_ptr<MemoryFile> file;

  void apply(Names& names) const {
    names.erase(from);
    if (!to.empty()) names[to] = file;
  }
};

std::string directory_of(const std::string& path) { return path.substr(0, path.rfind('/')); }

absl::Status missing(const std::string& path) { return absl::NotFoundError(path + " does not exist"); }

}  // namespace

struct MemoryFileSystem::Image {
  std::set<std::string> directories;
  std::map<std::string, MemoryFile> files;
};

struct MemoryFileSystem::Disk {
  Random random;
  std::mutex mutex;
  std::set<std::string> directories;
  Names names;
  Names durable_names;
  std::map<std::string, std::vector<NameChange>> unsynced;  // by directory
  std::set<const MemoryFile*> locked;
  std::uint64_t capacity = std::uint64_t{1} << 40;
  std::uint64_t bytes_written = 0, syncs_in_a_row = 0;
  Duration sync_time{};
  bool syncs_fail = false;
  bool copies_on_write = false;
  bool writes_directly = false;
  std::optional<std::uint64_t> changes_left;
  bool dead = false;
  Trouble trouble;
  std::function<void(const std::string& path)> before_sync;

  absl::Status allow(Attempt attempt, const std::string& path) const {
    return trouble ? trouble(attempt, path) : absl::OkStatus();
  }

  std::uint64_t used_bytes() const {
    std::uint64_t used = 0;
    for (const auto& [path, file] : names) used += file->size();
    return used;
  }
  std::uint64_t free_bytes() const { return capacity - std::min(capacity, used_bytes()); }

  absl::Status allow_change() {
    dead = dead || (changes_left && (*changes_left)-- == 0);
    return dead ? absl::AbortedError("the process has died") : absl::OkStatus();
  }

  absl::Status change_name(NameChange change) {
    TALLYRUN_TRY(allow_change());
    change.apply(names);
    const std::string directory = directory_of(change.to.empty() ? change.from : change.to);
    unsynced[directory].push_back(std::move(change));
    return absl::OkStatus();
  }
};

class MemoryFileSystem::OpenFile final : public File {
 public:
  OpenFile(std::shared_ptr<Disk> disk, std::shared_ptr<MemoryFile> file, std::string path, Access access)
      : disk_{std::move(disk)}, file_{std::move(file)}, path_{std::move(path)}, access_{access} {}

  ~OpenFile() override {
    const std::lock_guard guard{disk_->mutex};
    if (has_lock_) disk_->locked.erase(file_.get());
  }

  absl::Status read(std::uint64_t position, MutableByteView to) override {
    TALLYRUN_TRY(disk_->allow(Attempt::kRead, path_));
    const std::lock_guard guard{disk_->mutex};
    if (file_->has_bad_sector(position, to.size())) return absl::UnavailableError("cannot read " + path_);
    if (position + to.size() > file_->size()) return absl::OutOfRangeError(path_ + " ends too early");
    file_->read(position, to);
    return absl::OkStatus();
  }

  absl::Status write(std::uint64_t position, std::span<const ByteView> parts) override {
    const std::lock_guard guard{disk_->mutex};
    TALLYRUN_TRY(disk_->allow_change());
    check_alignment(position);
    const bool is_copied = disk_->copies_on_write && !file_->is_kept_in_place;
    const std::uint64_t size_max = (is_copied ? position : file_->size()) + disk_->free_bytes();
    for (const ByteView part : parts) {
      if (file_->has_bad_sector(position, part.size())) return absl::InternalError("cannot write " + path_);
      const std::uint64_t room = size_max - std::min(size_max, position);
      if (room > 0) file_->write(position, part.first(std::min<std::uint64_t>(part.size(), room)));
      if (part.size() > room) return absl::ResourceExhaustedError("no space left for " + path_);
      position += part.size();
      disk_->bytes_written += part.size();
    }
    check_alignment(position);
    return absl::OkStatus();
  }

  absl::Status truncate(std::uint64_t size) override {
    const std::lock_guard guard{disk_->mutex};
    TALLYRUN_TRY(disk_->allow_change());
    if (file_->has_bad_sector(size, 1)) return absl::InternalError("cannot truncate " + path_);
    file_->truncate(size);
    return absl::OkStatus();
  }

  absl::Status sync_once() override {
    if (disk_->before_sync) disk_->before_sync(path_);
    const std::lock_guard guard{disk_->mutex};
    TALLYRUN_TRY(disk_->allow_change());
    if (disk_->syncs_fail) {
      file_->fail_sync();
      return absl::InternalError("cannot sync " + path_);
    }
    file_->sync();
    ++disk_->syncs_in_a_row;
    return absl::OkStatus();
  }

  absl::StatusOr<std::uint64_t> size() override {
    const std::lock_guard guard{disk_->mutex};
    return file_->size();
  }

  absl::Status keep_in_place() override {
    const std::lock_guard guard{disk_->mutex};
    file_->is_kept_in_place |= file_->size() == 0;
    if (file_->is_kept_in_place || !disk_->copies_on_write) return absl::OkStatus();
    return absl::FailedPreconditionError(path_ + " is copied on every write");
  }

  absl::Status lock() override {
    const std::lock_guard guard{disk_->mutex};
    has_lock_ = has_lock_ || disk_->locked.insert(file_.get()).second;
    return has_lock_ ? absl::OkStatus() : absl::FailedPreconditionError(path_ + " is locked");
  }

 private:
  void check_alignment(std::uint64_t position) const {
    TALLYRUN_CHECK(access_ != Access::kWriteDirectly || rest_of_page(position) == 0);
  }

  std::shared_ptr<Disk> disk_;
  std::shared_ptr<MemoryFile> file_;
  std::string path_;
  Access access_;
  bool has_lock_ = false;
};

MemoryFileSystem::MemoryFileSystem(std::uint64_t seed) : disk_{new Disk{Random{seed}}} {}
MemoryFileSystem::~MemoryFileSystem() = default;

void MemoryFileSystem::lose_power(Loss loss) {
  revive();
  const std::lock_guard guard{disk_->mutex};
  for (const auto& [directory, changes] : std::exchange(disk_->unsynced, {})) {
    for (const NameChange& change : changes) {
      if (loss == Loss::kRandom && disk_->random.chance(0.5)) change.apply(disk_->durable_names);
    }
  }
  disk_->names = disk_->durable_names;
  for (const auto& [path, file] : disk_->names) {
    loss == Loss::kRandom ? file->tear_unsynced(disk_->random) : file->drop_unsynced();
  }
}

void MemoryFileSystem::wipe() { restore({}); }

std::shared_ptr<const MemoryFileSystem::Image> MemoryFileSystem::snapshot() const {
  const std::lock_guard guard{disk_->mutex};
  Image image{disk_->directories};
  for (const auto& [path, file] : disk_->names) (image.files[path] = *file).settle();
  return std::make_shared<const Image>(std::move(image));
}

void MemoryFileSystem::restore(const Image& image) {
  const std::lock_guard guard{disk_->mutex};
  disk_->directories = image.directories;
  disk_->names.clear();
  for (const auto& [path, file] : image.files) disk_->names[path] = std::make_shared<MemoryFile>(file);
  disk_->durable_names = disk_->names;
  disk_->unsynced.clear();
}

std::vector<MemoryFileSystem::Listing> MemoryFileSystem::files() const {
  const std::lock_guard guard{disk_->mutex};
  std::vector<Listing> files;
  for (const auto& [path, file] : disk_->names) files.push_back({path, file->size()});
  return files;
}

void MemoryFileSystem::flip_bit(const std::string& path, std::uint64_t bit) {
  const std::lock_guard guard{disk_->mutex};
  if (disk_->names.contains(path)) disk_->names[path]->flip_bit(bit);
}

void MemoryFileSystem::truncate_file(const std::string& path, std::uint64_t size) {
  const std::lock_guard guard{disk_->mutex};
  if (disk_->names.contains(path)) disk_->names[path]->truncate_durably(size);
}

void MemoryFileSystem::lose_file(const std::string& path) {
  const std::lock_guard guard{disk_->mutex};
  disk_->names.erase(path);
  disk_->durable_names.erase(path);
  std::erase_if(disk_->unsynced[directory_of(path)],
                [&](const NameChange& change) { return change.to == path; });
}

void MemoryFileSystem::set_capacity(std::uint64_t bytes) {
  const std::lock_guard guard{disk_->mutex};
  disk_->capacity = std::min(bytes, std::uint64_t{1} << 60);
}

std::uint64_t MemoryFileSystem::bytes_written() const {
  const std::lock_guard guard{disk_->mutex};
  return disk_->bytes_written;
}

std::uint64_t MemoryFileSystem::syncs_in_a_row() const {
  const std::lock_guard guard{disk_->mutex};
  return disk_->syncs_in_a_row;
}

void MemoryFileSystem::run_side_by_side(std::span<const std::function<void()>> tasks) {
  const std::uint64_t before = syncs_in_a_row();
  std::uint64_t longest = before;
  for (const std::function<void()>& task : tasks) {
    task();
    const std::lock_guard guard{disk_->mutex};
    longest = std::max(longest, std::exchange(disk_->syncs_in_a_row, before));
  }
  const std::lock_guard guard{disk_->mutex};
  disk_->syncs_in_a_row = longest;
}

std::uint64_t MemoryFileSystem::used_bytes() const {
  const std::lock_guard guard{disk_->mutex};
  return disk_->used_bytes();
}

void MemoryFileSystem::allow_direct_writes() {
  const std::lock_guard guard{disk_->mutex};
  disk_->writes_directly = true;
}

void MemoryFileSystem::set_sync_time(Duration time) {
  const std::lock_guard guard{disk_->mutex};
  disk_->sync_time = time;
}

Duration MemoryFileSystem::sync_time(const std::string&) {
  const std::lock_guard guard{disk_->mutex};
  return disk_->sync_time;
}

void MemoryFileSystem::copy_on_write() {
  const std::lock_guard guard{disk_->mutex};
  disk_->copies_on_write = true;
}

void MemoryFileSystem::fail_syncs(bool failing) {
  const std::lock_guard guard{disk_->mutex};
  disk_->syncs_fail = failing;
}

void MemoryFileSystem::before_each_sync(std::function<void(const std::string& path)> act) {
  disk_->before_sync = std::move(act);
}

void MemoryFileSystem::set_trouble(Trouble trouble) {
  const std::lock_guard guard{disk_->mutex};
  disk_->trouble = std::move(trouble);
}

void MemoryFileSystem::spoil_sector(const std::string& path, std::uint64_t position) {
  const std::lock_guard guard{disk_->mutex};
  if (disk_->names.contains(path)) disk_->names[path]->spoil_sector(position);
}

void MemoryFileSystem::die_after(std::uint64_t changes) {
  const std::lock_guard guard{disk_->mutex};
  disk_->changes_left = changes;
}

bool MemoryFileSystem::dead() const {
  const std::lock_guard guard{disk_->mutex};
  return disk_->dead;
}

void MemoryFileSystem::revive() {
  const std::lock_guard guard{disk_->mutex};
  disk_->changes_left.reset();
  disk_->dead = false;
}

absl::StatusOr<std::unique_ptr<File>> MemoryFileSystem::open(const std::string& path, Access access) {
  const std::lock_guard guard{disk_->mutex};
  if (access == Access::kWriteDirectly && !disk_->writes_directly)
    return absl::UnavailableError("cannot write directly to " + path);
  TALLYRUN_TRY(disk_->allow(Attempt::kOpen, path));
  if (!disk_->names.contains(path)) {
    if (access == Access::kRead || !disk_->directories.contains(directory_of(path))) return missing(path);
    TALLYRUN_TRY(disk_->change_name({.to = path, .file = std::make_shared<MemoryFile>()}));
  }
  return std::make_unique<OpenFile>(disk_, disk_->names[path], path, access);
}

absl::Status MemoryFileSystem::rename(const std::string& from, const std::string& to) {
  const std::lock_guard guard{disk_->mutex};
  if (!disk_->names.contains(from)) return missing(from);
  return disk_->change_name({from, to, disk_->names[from]});
}

absl::Status MemoryFileSystem::remove(const std::string& path) { return rename(path, ""); }

absl::Status MemoryFileSystem::make_directory(const std::string& directory) {
  const std::lock_guard guard{disk_->mutex};
  disk_->directories.insert(directory);
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::sync_directory(const std::string& directory) {
  const std::lock_guard guard{disk_->mutex};
  TALLYRUN_TRY(disk_->allow(Attempt::kOpen, directory));
  TALLYRUN_TRY(disk_->allow_change());
  if (disk_->syncs_fail) return absl::InternalError("cannot sync " + directory);
  for (const NameChange& change : disk_->unsynced[directory]) change.apply(disk_->durable_names);
  disk_->unsynced.erase(directory);
  ++disk_->syncs_in_a_row;
  return absl::OkStatus();
}

absl::Status MemoryFileSystem::for_each_name(const std::string& directory, NameVisitor visit) {
  const std::lock_guard guard{disk_->mutex};
  TALLYRUN_TRY(disk_->allow(Attempt::kOpen, directory));
  if (!disk_->directories.contains(directory)) return missing(directory);
  for (const auto& [path, file] : disk_->names) {
    if (directory_of(path) == directory) visit(path.substr(directory.size() + 1));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::uint64_t> MemoryFileSystem::free_bytes(const std::string&) {
  const std::lock_guard guard{disk_->mutex};
  return disk_->free_bytes();
}

std::uint32_t MemoryFileSystem::entropy() {
  const std::lock_guard guard{disk_->mutex};
  return static_cast<std::uint32_t>(disk_->random.next());
}

}  // namespace tallyrun::store
