#include "archiving/writer.h"

#include <random>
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

std::uint64_t draw_mark() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>{1}(entropy);
}

// An archive of an earlier release has none. Its backup from the upgrade must come to the same. An older one
// need not: that looks like a finished archive, which must not.
std::uint64_t derive_mark(const std::filesystem::path& folder, const Index& index) {
  std::error_code ignored;
  ledger::Hasher hasher;
  hasher.bytes(as_bytes(std::filesystem::canonical(folder, ignored).string()));
  for (const auto& [origin, stream] : index.streams) hasher.bytes(stream.back().end.tip.hash);
  return ledger::mark_of(hasher.finish()) | 1;
}

void join_last_parts(Index::Stream& parts) {
  if (parts.size() < 2 || parts.end()[-2].end != parts.back().begin) return;
  parts.end()[-2].end = parts.back().end;
  parts.pop_back();
}

}  // namespace

absl::StatusOr<Writer> Writer::open(std::filesystem::path folder, const ledger::NetworkId& network) {
  const auto files = store::posix_file_system().hold(folder);
  TALLYRUN_TRY(files);
  if (!is_archive(folder)) TALLYRUN_TRY(check_unused(folder));
  absl::StatusOr<std::unique_ptr<store::File>> lock = (*files)->open(folder / "lock", store::Access::kWrite);
  TALLYRUN_TRY(lock);
  TALLYRUN_TRY((*lock)->lock());
  if (!is_archive(folder)) TALLYRUN_TRY(write_index(folder, {.network = network, .mark = draw_mark()}));
  absl::StatusOr<Index> index = read_index(folder);
  TALLYRUN_TRY(index);
  if (index->network != network)
    return absl::FailedPreconditionError(folder.string() + " is an archive of another network");
  for (const auto& [origin, stream] : index->streams)
    TALLYRUN_TRY(check_file(folder, origin, stream.back().end));
  if (index->mark == 0) {
    index->mark = derive_mark(folder, *index);
    TALLYRUN_TRY(write_index(folder, *index));
  }
  return Writer{std::move(folder), *files, *std::move(lock), *std::move(index)};
}

std::optional<ledger::Tip> Writer::end(MemberId origin) const {
  if (!appended_.contains(origin)) return std::nullopt;
  return appended_.at(origin).back().end.tip;
}

absl::Status Writer::skip_to(MemberId origin, const ledger::Tip& tip) {
  if (has_blocks_in_last_part(origin)) TALLYRUN_TRY(keep_uncertified(origin));
  Index::Stream parts = index_.streams.contains(origin) ? index_.streams.at(origin) : Index::Stream{};
  if (parts.empty() && index_.begun && tip.next_sequence > ledger::kFirstSequence) parts.emplace_back();
  Place begin{tip};
  if (!parts.empty()) begin = parts.back().end.after_gap(tip);
  parts.push_back({begin, begin});
  appended_[origin] = std::move(parts);
  return absl::OkStatus();
}

bool Writer::contradicts(MemberId origin, const ledger::Tip& tip) const {
  return std::ranges::any_of(appended_.at(origin), [&](const Index::Part& part) {
    if (tip.offset == part.end.tip.offset) return tip != part.end.tip;
    return tip.offset >= part.begin.tip.offset && tip.offset < part.end.tip.offset &&
           !leads_to(origin, tip, part.end).value_or(true);
  });
}

// A part's blocks lie back to back in its files, so the bytes in between tell where the tip's next would be.
absl::StatusOr<bool> Writer::leads_to(MemberId origin, const ledger::Tip& tip, const Place& end) const {
  std::uint64_t bytes_after = end.tip.offset - tip.offset, file_end = end.file_position;
  for (std::uint64_t number = end.file_number(); number > Place{tip}.file_number(); --number) {
    bytes_after -= file_end;
    std::error_code error;
    file_end = std::filesystem::file_size(blocks_file(folder_, origin, number - 1), error);
    if (error) return absl::DataLossError(error.message());
  }
  if (bytes_after == 0 || bytes_after > file_end) return false;
  const auto file = files_->open(Place{tip}.file(folder_, origin), store::Access::kRead);
  TALLYRUN_TRY(file);
  Bytes bytes(std::min<std::uint64_t>(bytes_after, ledger::kBlockOverheadMax));
  TALLYRUN_TRY((*file)->read(file_end - bytes_after, bytes));
  const std::optional<ledger::BlockHeader> next = ledger::parse_block_header(bytes);
  return next && next->follows(tip);
}

bool Writer::has_stream(MemberId origin) const {
  return index_.streams.contains(origin) || has_blocks_in_last_part(origin);
}

bool Writer::has_blocks_in_last_part(MemberId origin) const {
  return appended_.contains(origin) && appended_.at(origin).back().begin != appended_.at(origin).back().end;
}

std::vector<MemberId> Writer::unexplained() const {
  std::vector<MemberId> origins;
  for (const auto& [origin, stream] : index_.streams) {
    if (stream.front().begin.tip.height > 0 && !index_.trim_notes.contains(origin)) origins.push_back(origin);
  }
  return origins;
}

absl::Status Writer::append(MemberId origin, const Slice& bytes) {
  Place& end = appended_.at(origin).back().end;
  absl::StatusOr<ledger::Block> block = ledger::parse_block(bytes);
  TALLYRUN_TRY(block);
  if (!block->header.follows(end.tip))
    return absl::FailedPreconditionError("the node has another history than the archive");
  index_.needs_newer_reader |= block->header.opens_epoch;
  TALLYRUN_TRY(turn_to(origin, end));
  TALLYRUN_TRY(file_->write(end.file_position, bytes.view()));
  const Place next = end.at(ledger::hash_block(index_.network, *std::move(block)).tip_after(end.tip));
  // A full file is read to its end, where a run that was killed before a skip may have left other blocks.
  if (next.file_number() != end.file_number())
    TALLYRUN_TRY(file_->truncate(end.file_position + bytes.size()));
  end = next;
  return absl::OkStatus();
}

absl::Status Writer::certify(const quorum::Certificate& cut, const quorum::Tips& goals) {
  TALLYRUN_TRY(close_file());
  Index next = index_;
  next.certificates.insert(next.certificates.begin(), cut);
  for (const auto& [origin, goal] : goals) {
    if (end(origin) != goal) continue;
    join_last_parts(appended_.at(origin));
    next.streams[origin] = appended_.at(origin);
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

absl::Status Writer::keep_uncertified(MemberId origin) {
  const Place durable = index_.streams.contains(origin) ? index_.streams.at(origin).back().end : Place{};
  if (end(origin).value_or(durable.tip) == durable.tip) return absl::OkStatus();
  TALLYRUN_TRY(close_file());
  Index::Stream& parts = appended_.at(origin);
  if (parts.back().begin.tip.offset < durable.tip.offset &&
      index_.certificate_of(origin, durable.tip) != nullptr)
    parts.push_back({durable, std::exchange(parts.back().end, durable)});
  Index next = index_;
  next.streams[origin] = parts;
  return replace_index(std::move(next));
}

absl::Status Writer::set_halted(std::set<MemberId> origins) {
  if (origins == index_.halted) return absl::OkStatus();
  Index next = index_;
  next.halted = std::move(origins);
  return replace_index(std::move(next));
}

absl::Status Writer::set_begun() {
  Index next = index_;
  next.begun = true;
  return replace_index(std::move(next));
}

absl::Status Writer::set_home(MemberId member) {
  Index next = index_;
  next.begun &= next.home.has_value();  // earlier releases set it too soon
  next.home = member;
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

std::uint64_t Writer::height(MemberId origin) const {
  return index_.streams.at(origin).back().end.tip.height;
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
