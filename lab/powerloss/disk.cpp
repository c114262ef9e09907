#include "lab/powerloss/disk.h"

#include <sys/mman.h>

#include <mutex>

#include "base/check.h"
#include "fmt/format.h"
#include "lab/powerloss/changes.h"
#include "lab/powerloss/journal.h"

namespace tallyrun::lab::powerloss {
namespace {

namespace fs = std::filesystem;

fs::path undo_folder_of(const fs::path& folder) { return folder.string() + kUndoSuffix; }

fs::path preloaded_library() {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/exe", ignored).parent_path().parent_path() /
         "lib/libtallyrun-powerloss.so";
}

absl::Status make_empty(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (!error) fs::create_directories(folder, error);
  return absl::ErrnoToStatus(error.value(), "cannot empty " + folder.string());
}

}  // namespace

struct Disk::Parts {
  void read_journal() {
    while (std::optional<JournalEntry> entry = journal.next()) changes.learn(std::move(*entry));
    journal.free_what_was_read();
  }

  DiskOptions options;
  Changes changes;
  Journal journal;
  wan::Descriptor sync_delay{::memfd_create("sync-delay", MFD_CLOEXEC)};
  std::mutex mutex;
};

absl::StatusOr<std::unique_ptr<Disk>> Disk::create(DiskOptions options,
                                                   std::function<void(const DurableWrite&)> on_durable) {
  // The loader would only warn, and the node would run on a disk that loses nothing.
  if (!fs::exists(preloaded_library()))
    return absl::NotFoundError(preloaded_library().string() + " is missing");
  for (fs::path& folder : options.folders) {
    std::error_code error;
    fs::create_directories(folder, error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + folder.string());
    folder = fs::canonical(folder);
    if (absl::Status made = make_empty(undo_folder_of(folder)); !made.ok()) return made;
  }
  std::unique_ptr<Parts> parts{new Parts{std::move(options), Changes{std::move(on_durable)}}};
  return std::unique_ptr<Disk>{new Disk{std::move(parts)}};
}

Disk::Disk(std::unique_ptr<Parts> parts) : parts_{std::move(parts)} {}

Disk::~Disk() {
  std::error_code ignored;
  for (const fs::path& folder : parts_->options.folders) fs::remove_all(undo_folder_of(folder), ignored);
}

std::vector<std::string> Disk::environment() {
  const std::lock_guard lock{parts_->mutex};
  parts_->read_journal();
  parts_->journal.drop_the_rest();

  std::string folders;
  for (const fs::path& folder : parts_->options.folders) folders += folder.string() + "\n";
  const char* sanitizer_options = std::getenv("ASAN_OPTIONS");
  std::vector<std::string> entries{
      "LD_PRELOAD=" + preloaded_library().string(),
      fmt::format("{}={}", kJournalVariable, parts_->journal.path()),
      fmt::format("{}={}", kFoldersVariable, folders),
      fmt::format("{}=/proc/{}/fd/{}", kSyncDelayVariable, ::getpid(), parts_->sync_delay.get()),
      fmt::format("ASAN_OPTIONS=verify_asan_link_order=0:{}", sanitizer_options ? sanitizer_options : "")};
  if (parts_->options.ignore_syncs) entries.push_back(fmt::format("{}=1", kIgnoreSyncsVariable));
  return entries;
}

void Disk::follow() {
  const std::lock_guard lock{parts_->mutex};
  const Instant now = Instant::clock::now();
  parts_->read_journal();
  parts_->changes.settle_before(now - parts_->options.history);
}

void Disk::set_sync_delay(Duration delay) {
  TALLYRUN_CHECK(::pwrite(parts_->sync_delay.get(), &delay, sizeof delay, 0) == sizeof delay);
}

absl::Status Disk::lose_power() { return roll_back(Instant::clock::now()); }

absl::Status Disk::roll_back(Instant moment) {
  const std::lock_guard lock{parts_->mutex};
  parts_->read_journal();
  return parts_->changes.undo_back_to(moment);
}

absl::Status Disk::wipe() {
  const std::lock_guard lock{parts_->mutex};
  parts_->read_journal();
  parts_->changes.forget();
  absl::Status status;
  for (const fs::path& folder : parts_->options.folders) {
    status.Update(make_empty(folder));
    status.Update(make_empty(undo_folder_of(folder)));
  }
  return status;
}

}  // namespace tallyrun::lab::powerloss
