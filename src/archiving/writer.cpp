#include "archiving/writer.h"

#include <set>

#include "base/try.h"
#include "ledger/block.h"

namespace tallyrun::archiving {
namespace {

// But for what a first run leaves if it is killed at once, and what a new file system has.
absl::Status check_unused(const std::filesystem::path& folder) {
  static const std::set<std::filesystem::path> kHarmless{"lock", "index.new", "lost+found"};
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator{folder, error}) {
    if (!kHarmless.contains(entry.path().filename()))
      return absl::FailedPreconditionError(folder.string() + " is not empty, and has no archive's index");
  }
  return error ? absl::ErrnoToStatus(error.value(), "cannot list " + folder.string()) : absl::OkStatus();
}

// To go on behind a hole would let the node trim what belongs there.
absl::Status check_file(const std::filesystem::path& folder, MemberId origin, const Place& end) {
  const std::filesystem::path path = end.file(folder, origin);
  std::error_code missing;
  const std::uint64_t size = std::filesystem::file_size(path, missing);
  if ((missing ? 0 : size) >= end.file_position) return absl::OkStatus();
  return absl::DataLossError(path.string() + " is missing, or shorter than the index says");
}

}  // namespace

absl::StatusOr<Writer> Writer::open(std::filesystem::path folder, const ledger::NetworkId& network) {
  const auto files = store::posix_file_system().hold(folder);
  TALLYRUN_TRY(files);
  if (!is_archive(folder)) TALLYRUN_TRY(check_unused(folder));
  absl::StatusOr<std::unique_ptr<store::File>> lock = (*files)->open(folder / "lock", store::Access::kWrite);
  TALLYRUN_TRY(lock);
  TALLYRUN_TRY((*lock)->lock());
  if (!is_archive(folder)) TALLYRUN_TRY(write_index(folder, {network}));
  absl::StatusOr<Index> index = read_index(folder);
  TALLYRUN_TRY(index);
  if (index->network != network)
    return absl::FailedPreconditionError(folder.string() + " is an archive of another network");
  for (const auto& [origin, stream] : index->streams)
    TALLYRUN_TRY(check_file(folder, origin, stream.back().end));
  return Writer{std::move(folder), *files, *std::move(lock), *std::move(index)};
}

std::optional<ledger::Tip> Writer::end(MemberId origin) const {
  if (!appended_.contains(origin)) return std::nullopt;
  return appended_.at(origin).back().end.tip;
}

void Writer::skip_to(MemberId origin, const ledger::Tip& tip) {
  Index::Stream parts = index_.streams.contains(origin) ? index_.streams.at(origin) : Index::Stream{};
  Place begin{tip};
  if (!parts.empty()) begin = parts.back().end.after_gap(tip);
  parts.push_back({begin, begin});
  appended_[origin] = std::move(parts);
}

absl::Status Writer::append(MemberId origin, const Slice& bytes) {
  Place& end = appended_.at(origin).back().end;
  absl::StatusOr<ledger::Block> block = ledger::parse_block(bytes);
  TALLYRUN_TRY(block);
  if (!block->header.follows(end.tip))
    return absl::FailedPreconditionError("the node has another history than the archive");
  TALLYRUN_TRY(turn_to(origin, end));
  TALLYRUN_TRY(file_->write(end.file_position, bytes.view()));
  end = end.at(ledger::hash_block(index_.network, *std::move(block)).tip_after(end.tip));
  return absl::OkStatus();
}

absl::Status Writer::certify(const quorum::Certificate& cut, const quorum::Tips& goals) {
  TALLYRUN_TRY(close_file());
  Index next = index_;
  next.certificates.insert(next.certificates.begin(), cut);
  for (const auto& [origin, goal] : goals) {
    if (end(origin) == goal) next.streams[origin] = appended_.at(origin);
  }
  std::set<const quorum::Certificate*> needed;
  for (const auto& [origin, stream] : next.streams) {
    for (const Index::Part& part : stream) needed.insert(next.certificate_of(origin, part.end.tip));
  }
  needed.erase(nullptr);
  std::vector<quorum::Certificate> kept;
  kept.reserve(needed.size());
  for (const quorum::Certificate* certificate : needed) kept.push_back(*certificate);
  next.certificates = std::move(kept);
  return replace_index(std::move(next));
}

absl::Status Writer::set_begun() {
  Index next = index_;
  next.begun = true;
  return replace_index(std::move(next));
}

// The index is written by its path. The syncs fail unless that leads to the locked folder.
absl::Status Writer::replace_index(Index next) {
  TALLYRUN_TRY(lock_->sync());
  TALLYRUN_TRY(write_index(folder_, next));
  TALLYRUN_TRY(lock_->sync());
  index_ = std::move(next);
  return absl::OkStatus();
}

ledger::Cursor Writer::cursor() const {
  ledger::Cursor cursor;
  for (const auto& [origin, stream] : index_.streams)
    cursor.positions[origin] = ledger::Position::at(stream.back().end.tip);
  return cursor;
}

absl::Status Writer::turn_to(MemberId origin, const Place& end) {
  TALLYRUN_TRY(check_file(folder_, origin, end));
  const std::filesystem::path path = end.file(folder_, origin);
  if (file_ && path == path_) return absl::OkStatus();
  TALLYRUN_TRY(close_file());
  TALLYRUN_TRY(files_->make_directory(path.parent_path()));
  absl::StatusOr<std::unique_ptr<store::File>> file = files_->open(path, store::Access::kWrite);
  TALLYRUN_TRY(file);
  file_ = *std::move(file);
  path_ = path;
  return absl::OkStatus();
}

absl::Status Writer::close_file() {
  if (!file_) return absl::OkStatus();
  TALLYRUN_TRY(std::exchange(file_, nullptr)->sync());
  return files_->sync_directory(path_.parent_path());
}

}  // namespace tallyrun::archiving
