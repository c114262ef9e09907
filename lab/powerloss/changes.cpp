#include "lab/powerloss/changes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

namespace tallyrun::lab::powerloss {
namespace {

namespace fs = std::filesystem;
using Kind = Record::Kind;

absl::Status restore_contents(const std::string& keepsake, const Record& record, std::string old_bytes) {
  old_bytes.resize(record.bytes.within({0, record.size_before}).size());
  const wan::Descriptor file{::open(keepsake.c_str(), O_WRONLY | O_CLOEXEC)};
  const bool restored =
      file.valid() && ::ftruncate(file.get(), record.size_before) == 0 &&
      ::pwrite(file.get(), old_bytes.data(), old_bytes.size(), record.bytes.begin) == std::ssize(old_bytes);
  return restored ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot restore " + keepsake);
}

absl::Status restore_entry(const std::string& path, const std::string& keepsake) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error && !keepsake.empty()) fs::create_hard_link(keepsake, path, error);
  return absl::ErrnoToStatus(error.value(), "cannot restore " + path);
}

}  // namespace

void Changes::learn(JournalEntry entry) {
  const Record record = entry.record;
  switch (record.kind) {
    case Kind::kCreated:
      subjects_.erase(record.subject);
      newcomers_[record.subject] = {record.other, record.at};
      [[fallthrough]];
    case Kind::kNamed:
      subjects_[record.subject].name = std::move(entry.path);
      subjects_[record.subject].keepsake = std::move(entry.data);
      return;
    case Kind::kWrite:
    case Kind::kResize:
      // The file is not on this disk, or can never come back.
      if (!subjects_.contains(record.subject)) return;
      [[fallthrough]];
    case Kind::kEntryChanged:
    case Kind::kFileDeleted:
      return subjects_[record.subject].changes.push_back({std::move(entry), turns_++});
    case Kind::kSynced:
      return learn_sync(record);
  }
}

void Changes::learn_sync(const Record& sync) {
  const auto found = subjects_.find(sync.subject);
  if (found == subjects_.end()) return;
  for (Subject& subject = found->second; subject.durable_count < subject.changes.size();
       ++subject.durable_count) {
    Change& change = subject.changes[subject.durable_count];
    if (change.record.at > sync.began) break;
    change.durable_at = sync.at;
    if (change.record.kind == Kind::kWrite) report(sync.subject, change.record.bytes, sync.at);
  }
  for (auto next = newcomers_.begin(); next != newcomers_.end();) {
    const auto each = next++;
    if (each->second.folder != sync.subject || each->second.created_at > sync.began) continue;
    const auto named = newcomers_.extract(each);
    for (const Range bytes : named.mapped().synced) report(named.key(), bytes, sync.at);
  }
}

void Changes::report(Inode file, Range bytes, Instant at) {
  if (!on_durable_) return;
  if (newcomers_.contains(file)) return newcomers_[file].synced.push_back(bytes);
  on_durable_({subjects_[file].name, subjects_[file].keepsake, bytes, at});
}

void Changes::settle_before(Instant moment) {
  std::vector<Change> deletions;
  for (auto& [inode, subject] : subjects_) {
    for (; !subject.changes.empty() && subject.changes.front().durable_at < moment; --subject.durable_count) {
      Change& change = subject.changes.front();
      settled_up_to_ = std::max(settled_up_to_, change.durable_at);
      if (change.record.kind == Kind::kFileDeleted) deletions.push_back(std::move(change));
      subject.changes.pop_front();
    }
  }
  for (const Change& deletion : deletions) free_file(deletion.record.other, deletion.data);
}

absl::Status Changes::undo_back_to(Instant moment) {
  if (moment < settled_up_to_)
    return absl::OutOfRangeError("the disk's history does not reach that far back");
  std::vector<Change> lost;
  for (auto& [inode, subject] : subjects_) {
    for (; !subject.changes.empty() && subject.changes.back().durable_at > moment;
         subject.changes.pop_back()) {
      lost.push_back(std::move(subject.changes.back()));
    }
    subject.durable_count = subject.changes.size();
  }
  newcomers_.clear();
  std::sort(lost.begin(), lost.end(), [](const Change& a, const Change& b) { return a.turn > b.turn; });
  absl::Status status;
  for (const Change& change : lost) status.Update(undo(change));
  return status;
}

void Changes::forget() { *this = Changes{std::move(on_durable_)}; }

absl::Status Changes::undo(const Change& change) {
  const Record& record = change.record;
  if (record.kind == Kind::kEntryChanged || record.kind == Kind::kFileDeleted)
    return restore_entry(change.path, change.data);
  return restore_contents(subjects_[record.subject].keepsake, record, change.data);
}

void Changes::free_file(Inode file, const std::string& keepsake) {
  // It still has a name if the node was killed between recording the deletion and making it.
  std::error_code ignored;
  if (fs::hard_link_count(keepsake, ignored) != 1) return;
  fs::remove(keepsake, ignored);
  subjects_.erase(file);
  newcomers_.erase(file);
}

}  // namespace tallyrun::lab::powerloss
