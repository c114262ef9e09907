#include "archiving/writer.h"

#include <set>

#include "base/try.h"
#include "ledger/block.h"

namespace tallyrun::archiving {
namespace {

store::FileSystem& files() { return store::posix_file_system(); }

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
absl::Status check_last_files(const std::filesystem::path& folder, const Index& index) {
  for (const auto& [origin, stream] : index.streams) {
    const std::filesystem::path path = stream.end.file(folder, origin);
    std::error_code missing;
    const std::uint64_t size = std::filesystem::file_size(path, missing);
    if ((missing ? 0 : size) < stream.end.file_position)
      return absl::DataLossError(path.string() + " is missing, or shorter than the index says");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Writer> Writer::open(std::filesystem::path folder, const ledger::NetworkId& network) {
  TALLYRUN_TRY(files().make_directory(folder));
  if (!is_archive(folder)) TALLYRUN_TRY(check_unused(folder));
  absl::StatusOr<std::unique_ptr<store::File>> lock = files().open(folder / "lock", store::Access::kWrite);
  TALLYRUN_TRY(lock);
  TALLYRUN_TRY((*lock)->lock());
  if (!is_archive(folder)) TALLYRUN_TRY(write_index(folder, {network}));
  absl::StatusOr<Index> index = read_index(folder);
  TALLYRUN_TRY(index);
  if (index->network != network)
    return absl::FailedPreconditionError(folder.string() + " is an archive of another network");
  TALLYRUN_TRY(check_last_files(folder, *index));
  return Writer{std::move(folder), *std::move(lock), *std::move(index)};
}

std::optional<ledger::Tip> Writer::end(MemberId origin) const {
  if (!appended_.contains(origin)) return std::nullopt;
  return appended_.at(origin).end.tip;
}

void Writer::begin(MemberId origin, const ledger::Tip& tip) {
  TALLYRUN_CHECK(appended_.try_emplace(origin, Index::Stream{tip, {tip}}).second);
}

absl::Status Writer::append(MemberId origin, const Slice& bytes) {
  Place& end = appended_.at(origin).end;
  absl::StatusOr<ledger::Block> block = ledger::parse_block(bytes);
  TALLYRUN_TRY(block);
  if (!block->header.follows(end.tip))
    return absl::FailedPreconditionError("the node has another history than the archive");
  TALLYRUN_TRY(turn_to(end.file(folder_, origin)));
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
  next.begun |= std::ranges::all_of(goals, [&](const auto& goal) { return end(goal.first) == goal.second; });
  std::set<const quorum::Certificate*> needed;
  for (const auto& [origin, stream] : next.streams) needed.insert(next.certificate_of(origin));
  needed.erase(nullptr);
  std::vector<quorum::Certificate> kept;
  kept.reserve(needed.size());
  for (const quorum::Certificate* certificate : needed) kept.push_back(*certificate);
  next.certificates = std::move(kept);
  TALLYRUN_TRY(write_index(folder_, next));
  index_ = std::move(next);
  return absl::OkStatus();
}

ledger::Cursor Writer::cursor() const {
  ledger::Cursor cursor;
  for (const auto& [origin, stream] : index_.streams)
    cursor.positions[origin] = ledger::Position::at(stream.end.tip);
  return cursor;
}

absl::Status Writer::turn_to(const std::filesystem::path& path) {
  if (file_ && path == path_) return absl::OkStatus();
  TALLYRUN_TRY(close_file());
  TALLYRUN_TRY(files().make_directory(path.parent_path()));
  absl::StatusOr<std::unique_ptr<store::File>> file = files().open(path, store::Access::kWrite);
  TALLYRUN_TRY(file);
  file_ = *std::move(file);
  path_ = path;
  return absl::OkStatus();
}

absl::Status Writer::close_file() {
  if (!file_) return absl::OkStatus();
  TALLYRUN_TRY(std::exchange(file_, nullptr)->sync());
  return files().sync_directory(path_.parent_path());
}

}  // namespace tallyrun::archiving
