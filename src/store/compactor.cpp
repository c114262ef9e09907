#include "store/compactor.h"

#include "absl/cleanup/cleanup.h"
#include "store/checksum.h"

namespace tallyrun::store {

void Compactor::set_pinned(std::set<MemberId> origins) {
  const std::lock_guard guard{pinned_mutex_};
  pinned_ = std::move(origins);
}

// The new segment has a spare's name, which a start removes, until it is whole and durable. The old ones stay
// until a sync has made its own name durable too.
absl::StatusOr<bool> Compactor::compact(std::size_t bytes) {
  const std::lock_guard compacting{mutex_};
  const std::set<std::uint64_t> sources = choose_sources(bytes);
  log_.indexer.set_compacting(!sources.empty());
  if (sources.empty()) return false;
  TALLYRUN_TRY(reserve_numbers_above(*sources.rbegin()));
  TALLYRUN_TRY(log_.committer.sync());  // or a copy could outlive a block that a power loss takes back

  FileSystem& files = log_.directory.files;
  const std::uint64_t number = numbers_.begin++;
  const std::string path = log_.directory.path_of(number), draft = path + std::string{Spares::kSuffix};
  absl::StatusOr<std::unique_ptr<File>> file = files.open(draft, Access::kWrite);
  TALLYRUN_TRY(file);
  absl::Cleanup discard = [&] {
    for (const std::string& name : {draft, path}) files.remove(name).IgnoreError();
  };
  Table table;
  const absl::StatusOr<std::uint64_t> size =
      fill({*std::move(file), log_.directory.salt, number}, table, log_.catalog.ranges_in(sources), bytes);
  TALLYRUN_TRY(size);
  if (*size == 0) return false;
  TALLYRUN_TRY(files.rename(draft, path));
  if (!log_.catalog.adopt({number, *size}, table, history_)) return false;
  std::move(discard).Cancel();
  TALLYRUN_TRY(log_.committer.sync());
  return true;
}

// While there is room, waiting is free until only pinned streams are left: most segments empty by themselves.
// It takes only those that it has the room to empty. A copy that stops half way would free nothing.
std::set<std::uint64_t> Compactor::choose_sources(std::size_t bytes) {
  constexpr int kUnfoldingsMax = 8;  // a segment may lie below several levels of index files
  const Usage usage = log_.usage();
  const bool has_room = usage.room_bytes > usage.used_bytes / 8;
  const std::set<MemberId> pinned = [this] {
    const std::lock_guard guard{pinned_mutex_};
    return pinned_;
  }();
  if (has_room && pinned.empty()) return {};

  const auto is_pinned = [&](MemberId origin) { return pinned.contains(origin); };
  const auto may_move = [&](MemberId origin) { return !has_room || is_pinned(origin); };
  // Copying should free more than it writes. But waiting frees nothing of a pinned stream's segments.
  const auto find_sparse_roots = [&, active_bytes_min = log_.options().segment_bytes / 4] {
    const std::vector<Catalog::Root> roots = log_.catalog.sparse_roots(may_move, 2, active_bytes_min);
    return has_room || !roots.empty() ? roots : log_.catalog.sparse_roots(is_pinned, 6, UINT64_MAX);
  };
  const std::uint64_t room_bytes = log_.appender.measure_room(usage.free_bytes).for_copies();
  const Search search{bytes_trimmed(), log_.catalog.history(), room_bytes,
                      has_room ? pinned : std::set<MemberId>{}};
  for (int unfoldings = 0;; ++unfoldings) {
    std::set<std::uint64_t> sources;
    std::shared_ptr<const IndexFile> index;
    std::uint64_t live_bytes = 0;
    for (const Catalog::Root& root : find_sparse_roots()) {
      if (!index) index = root.index;
      if (root.index || live_bytes + root.live_bytes > room_bytes) continue;
      if ((live_bytes += root.live_bytes) > bytes && !sources.empty()) break;
      sources.insert(root.last_segment);
    }
    if (!sources.empty()) in_vain_.reset();
    if (!sources.empty() || unfoldings == kUnfoldingsMax || (in_vain_ && in_vain_->covers(search)))
      return sources;
    const absl::StatusOr<bool> has_unfolded = unfold(index, has_room);
    if (has_unfolded.value_or(false)) continue;
    if (has_unfolded.ok()) in_vain_ = search;
    return {};
  }
}

absl::StatusOr<bool> Compactor::unfold(const std::shared_ptr<const IndexFile>& sparse, bool has_room) {
  if (!sparse) return has_room ? false : log_.indexer.unfold_sparsest();
  TALLYRUN_TRY(log_.indexer.unfold(sparse));
  return true;
}

std::uint64_t Compactor::bytes_trimmed() const {
  std::uint64_t bytes = 0;
  for (const MemberId origin : log_.catalog.origins()) bytes += log_.catalog.extent(origin).begin.offset;
  return bytes;
}

// Of two copies of a block, a start takes the one in the later segment. Reserving ends the active segment
// early, but the numbers last until that one is compacted in its turn.
absl::Status Compactor::reserve_numbers_above(std::uint64_t source) {
  constexpr std::uint64_t kNumbers = 256;
  if (!numbers_.empty() && numbers_.begin > source && history_ == log_.catalog.history())
    return absl::OkStatus();
  const Appender::Pause pause = log_.appender.pause();
  TALLYRUN_TRY(log_.directory.latch.status());
  TALLYRUN_TRY(log_.directory.latch.note(log_.appender.seal_active()));
  numbers_ = log_.catalog.skip_numbers(kNumbers);
  history_ = log_.catalog.history();
  return absl::OkStatus();
}

absl::StatusOr<std::uint64_t> Compactor::fill(const SegmentFile& file, Table& table,
                                              const Catalog::Ranges& ranges, std::size_t bytes) {
  const auto is_full = [&] { return table.position > bytes || table.entries.size() >= kSegmentRecordsMax; };
  const auto copy = [&](const Entry& entry, const Record& record) -> absl::Status {
    ledger::HashedBlock block;
    block.bytes = record.block;
    block.hash = record.hash;
    Outgoing outgoing{&block, checksum(block.bytes.view()), entry.begin.offset};
    const absl::StatusOr<std::uint64_t> end = file.write_records(table.position, {&outgoing, 1}, 0);
    TALLYRUN_TRY(end);
    table.entries.emplace_back(entry).position = static_cast<std::uint32_t>(outgoing.position);
    table.position = *end;
    return absl::OkStatus();
  };
  for (const auto& [origin, range] : ranges) {
    if (is_full()) break;
    absl::Status copied;
    const auto visit = [&, end = range.end](const Entry& entry, const Record& record) {
      copied = copy(entry, record);
      return copied.ok() && !is_full() && entry.end().offset < end;
    };
    // What cannot be read stays where it is, and the catalog has been told.
    log_.reader.walk(origin, &Place::offset, range.begin, BlockReader::Cache::kBypass, visit, range.size())
        .IgnoreError();
    TALLYRUN_TRY(copied);
  }
  if (table.entries.empty()) return 0;
  absl::StatusOr<std::uint64_t> size = file.write_table(table);
  TALLYRUN_TRY(size);
  TALLYRUN_TRY(file.file().sync());
  return size;
}

}  // namespace tallyrun::store
