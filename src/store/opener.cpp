#include "store/opener.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/hex.h"
#include "store/blocks.h"
#include "store/inventory.h"
#include "store/orphans.h"

namespace tallyrun::store {
namespace {

const char* describe(Store store) { return store == Store::kOrigin ? "the origin log" : "the replica store"; }

absl::Status check_owner(const Manifest& manifest, const LogOptions& options) {
  if (manifest.owner == options.owner && manifest.store == options.store) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} is {} of member {} in network {}, and not {} of member {} in network {}; give each its "
                  "own directory",
                  options.directory, describe(manifest.store), index_of(manifest.owner.member),
                  ledger::to_hex(manifest.owner.network), describe(options.store),
                  index_of(options.owner.member), ledger::to_hex(options.owner.network)));
}

// After a failed sync, Linux goes on showing bytes that it will never write, unless they are written again.
absl::Status write_again(File& file, Range range) {
  Bytes buffer(std::min<std::uint64_t>(range.size(), 1 << 20));
  for (; !range.empty(); range.begin += buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(range.size(), buffer.size()));
    TALLYRUN_TRY(file.read(range.begin, buffer));
    TALLYRUN_TRY(file.write(range.begin, buffer));
  }
  return absl::OkStatus();
}

std::uint64_t bytes_of_records(std::span<const Scanned> records) {
  std::uint64_t bytes = 0;
  for (const Scanned& record : records) bytes += kRecordHeaderBytes + record.entry.length;
  return bytes;
}

// It reads all before it changes any segment, and leaves as it is each segment of which a read has failed.
class Opener {
 public:
  explicit Opener(Log& log) : log_{log}, files_{log.directory.files}, options_{log.directory.options} {}

  absl::StatusOr<Findings> run() {
    TALLYRUN_TRY(lock_directory());
    TALLYRUN_TRY(list_files());
    TALLYRUN_TRY(load_manifest());
    if (writable()) TALLYRUN_TRY(remove_unused_indexes());
    TALLYRUN_TRY(load_files());
    TALLYRUN_TRY(check_tail());
    if (writable()) TALLYRUN_TRY(put_right());
    log_.catalog.finish_opening(orphaned_);
    check_newest_segments();
    TALLYRUN_TRY(reinstate_carried());
    if (writable()) TALLYRUN_TRY(sync());
    return std::move(findings_);
  }

 private:
  // A segment that has no table to go by.
  struct Unfinished {
    std::shared_ptr<Segment> segment;
    Range unsynced;  // its intact records past the last sync, after which it ends
    bool is_read = false;
  };

  bool writable() const { return options_.access == Access::kWrite; }

  absl::Status lock_directory() {
    if (writable()) TALLYRUN_TRY(files_.make_directory(options_.directory));
    absl::StatusOr<std::unique_ptr<File>> file = files_.open(options_.directory + "/lock", options_.access);
    if (!writable() && absl::IsNotFound(file.status())) return absl::OkStatus();
    TALLYRUN_TRY(file);
    log_.directory.lock = *std::move(file);
    const absl::Status locked = log_.directory.lock->lock();
    if (!absl::IsFailedPrecondition(locked)) return locked;
    return absl::FailedPreconditionError(
        fmt::format("{} is locked by a running node; stop that one first, or choose another directory",
                    options_.directory));
  }

  absl::Status list_files() {
    absl::StatusOr<Inventory> found = Inventory::take(log_.directory);
    TALLYRUN_TRY(found);
    inventory_ = *std::move(found);
    log_.indexer.number_from(inventory_.next_index);
    if (inventory_.has_log_set_aside) {
      findings_.warnings.push_back(
          fmt::format("an old log is kept as *{0}*{1}, and takes room until it is deleted; it may hold "
                      "batches that the stream lacks, which `tallyrun resubmit {2}` saves again",
                      kOrphanInfix, kAsideSuffix, options_.directory));
    }
    return absl::OkStatus();
  }

  absl::Status load_manifest() {
    const absl::StatusOr<Mirror::Found> found = log_.committer.read_manifest();
    if (writable() && is_damage(found.status())) return begin_anew(found.status());
    const absl::StatusOr<Manifest> manifest = found.ok() ? parse_manifest(found->value) : found.status();
    TALLYRUN_TRY(manifest);
    if (writable()) TALLYRUN_TRY(check_owner(*manifest, options_));
    for (const std::string& path : found->spoiled) {
      findings_.warnings.push_back(path + " was torn or damaged; another copy is whole");
    }
    for (const std::string& path : found->unread)
      findings_.warnings.push_back(path + " could not be read; another copy is whole");
    options_.owner = manifest->owner;
    options_.store = manifest->store;
    log_.directory.salt = manifest->salt;
    log_.catalog.load(*manifest);
    manifest_ = *manifest;
    Writer{manifest_.carried}.bytes(log_.committer.read_carried());
    // Every block is held against these, and most concern no segment that is here.
    std::erase_if(manifest_.cuts, [&](const Cut& cut) {
      return inventory_.segments.empty() || cut.next_segment <= inventory_.segments.front();
    });
    copies_ = *found;
    note_absent_segments();
    // An index file lacks what a newer manifest has trimmed.
    return may_manifest_be_old() ? absl::OkStatus() : inventory_.adopt_indexes(log_.directory, manifest_);
  }

  // Each sync writes two copies of the manifest. If those may both be missing here, so may its promises.
  bool may_manifest_be_old() const { return copies_.unread.size() + copies_.spoiled.size() > 1; }

  // After a power loss, only one copy may tell of the last sync. Its blocks must then be found past the
  // manifest.
  bool may_last_sync_be_untold() const { return !copies_.unread.empty() || !copies_.spoiled.empty(); }

  // Other blocks will take the places of those that were never synced, and the segment may come back.
  void note_absent_segments() {
    std::map<std::uint64_t, std::uint64_t> unfinished = manifest_.untouched;
    if (!may_manifest_be_old()) unfinished.emplace(manifest_.open_segment, manifest_.synced_bytes);
    for (const auto& [number, size] : unfinished) {
      if (!std::ranges::binary_search(inventory_.segments, number)) log_.catalog.add_absent(number, size);
    }
  }

  // Without a manifest nobody can say which blocks were cut off. Replicas can be fetched again, but the
  // origin log may hold the only copy of something.
  absl::Status begin_anew(const absl::Status& reason) {
    findings_.empty = true;
    log_.directory.salt = files_.entropy();
    if (absl::IsNotFound(reason) && inventory_.segments.empty()) return absl::OkStatus();
    const bool keep = options_.store == Store::kOrigin;
    const std::string fate =
        keep ? fmt::format("kept as *{}*, and `tallyrun resubmit {}` saves again what only they hold",
                           kOrphanInfix, options_.directory)
             : "removed";
    findings_.warnings.push_back(fmt::format("{} has lost its manifest, and begins anew; its segments are {}",
                                             options_.directory, fate));
    const std::vector<std::uint64_t> numbers = std::exchange(inventory_.segments, {});
    if (keep) return make_orphans(files_, options_.directory, numbers);
    for (const std::uint64_t number : numbers) TALLYRUN_TRY(files_.remove(log_.directory.path_of(number)));
    return absl::OkStatus();
  }

  // Only what was never synced can be a torn tail.
  std::uint64_t synced_bytes_of(std::uint64_t segment) const {
    if (manifest_.untouched.contains(segment)) return manifest_.untouched.at(segment);
    if (segment == manifest_.open_segment) return manifest_.synced_bytes;
    return segment < manifest_.open_segment ? UINT64_MAX : 0;
  }

  absl::Status remove_unused_indexes() {
    for (const std::uint64_t number : inventory_.unused_indexes)
      TALLYRUN_TRY(files_.remove(log_.directory.path_of(index_name(number))));
    return absl::OkStatus();
  }

  // In the order in which they were written, since the later copy of a block counts.
  absl::Status load_files() {
    const std::size_t between_folds = std::max<std::size_t>(options_.roots_max / 16, 1);
    for (std::size_t count = 0; const std::uint64_t number : inventory_.segments) {
      load_indexes_before(number);
      const auto segment = std::make_shared<Segment>(Segment{.number = number});
      log_.catalog.add_segment(segment);
      TALLYRUN_TRY(load_segment(segment));
      if (!segment->suspect) unchecked_.push_back({number, segment->size});
      if (++count % between_folds == 0 && number < manifest_.open_segment) TALLYRUN_TRY(fold());
    }
    load_indexes_before(UINT64_MAX);
    return absl::OkStatus();
  }

  void load_indexes_before(std::uint64_t segment) {
    auto& indexes = inventory_.indexes;
    for (; !indexes.empty() && indexes.begin()->first < segment; indexes.erase(indexes.begin()))
      log_.catalog.add_index(indexes.begin()->second);
  }

  // So that a store without index files fits the memory too. The last run may have died before it synced the
  // manifest.
  absl::Status fold() {
    if (!writable() || may_last_sync_be_untold()) return absl::OkStatus();
    absl::Status renewed;
    while (log_.indexer.fold([&] { return renewed = renew_manifest(); }).value_or(false)) continue;
    return absl::IsResourceExhausted(renewed) ? absl::OkStatus() : renewed;
  }

  absl::Status renew_manifest() {
    if (!is_manifest_renewed_) TALLYRUN_TRY(log_.committer.renew_manifest(copies_.value));
    is_manifest_renewed_ = true;
    return absl::OkStatus();
  }

  absl::Status load_segment(const std::shared_ptr<Segment>& segment) {
    const auto file = log_.directory.open_segment(segment->number, options_.access);
    const absl::StatusOr<std::uint64_t> size = file.ok() ? (*file)->file().size() : file.status();
    if (is_refusal(size.status())) {
      pass_over(*segment);
      return absl::OkStatus();
    }
    TALLYRUN_TRY(size);
    const bool was_untouched = manifest_.untouched.contains(segment->number);
    segment->size = was_untouched ? std::min(*size, synced_bytes_of(segment->number)) : *size;
    if (was_untouched) return scan_segment(segment, *file, segment->size, /*is_read=*/true);

    const absl::StatusOr<Table> table = (*file)->read_table(*size);
    if (is_damage(table.status()) || is_refusal(table.status()))
      return scan_segment(segment, *file, *size, !is_refusal(table.status()));
    TALLYRUN_TRY(table);
    // A table may have reached the disk before the records that it lists, unless a sync has come since.
    if (segment->number >= manifest_.open_segment)
      return scan_segment(segment, *file, table->position, /*is_read=*/true);
    log_.catalog.index_table(segment, *table,
                             [&](const Entry& entry) { return is_promised(entry, *segment); });
    return absl::OkStatus();
  }

  // A segment that would not even open.
  void pass_over(Segment& segment) {
    const std::uint64_t synced = synced_bytes_of(segment.number);
    segment.suspect = true;
    if (synced > 0) segment.unread.add({0, synced});
    if (synced != UINT64_MAX) segment.size = synced;
    is_end_unread_ |= segment.number >= manifest_.open_segment;
    leave_untouched(segment);
  }

  void leave_untouched(Segment& segment) {
    segment.untouched = synced_bytes_of(segment.number) != UINT64_MAX;
    is_tail_unread_ |= segment.number >= manifest_.open_segment;
    findings_.warnings.push_back(log_.directory.path_of(segment.number) +
                                 " could not be read in full, and is left as it is");
  }

  absl::Status scan_segment(const std::shared_ptr<Segment>& segment, std::shared_ptr<const SegmentFile> file,
                            std::uint64_t records_end, bool is_read) {
    const std::uint64_t synced = std::min(synced_bytes_of(segment->number), segment->size);
    absl::StatusOr<Scan> head = file->scan({0, std::min(synced, records_end)});
    TALLYRUN_TRY(head);
    const absl::StatusOr<Scan> tail = file->scan({synced, records_end});
    TALLYRUN_TRY(tail);
    segment->file = std::move(file);
    segment->suspect = true;
    if (bytes_of_records(head->records) < std::min(synced, records_end)) segment->rounds_since_damage = 0;
    for (const Range unread : head->unread) segment->unread.add(unread);
    is_end_unread_ |= !tail->unread.empty();
    // A power loss can leave a sector unreadable, so the tail ends at the first that is.
    const std::uint64_t tail_end = tail->unread.empty() ? records_end : tail->unread.front().begin;
    std::ranges::copy_if(tail->records, std::back_inserter(head->records),
                         [&](const Scanned& record) { return record.entry.position < tail_end; });

    const std::uint64_t kept = std::max(synced, add_blocks(head->records, segment));
    findings_.torn_bytes += records_end - std::min(records_end, kept);
    is_read = is_read && head->unread.empty() && tail->unread.empty();
    if (!is_read) leave_untouched(*segment);
    unfinished_.push_back({segment, {synced, kept}, is_read});
    return absl::OkStatus();
  }

  // Returns the position after the last one that counts.
  std::uint64_t add_blocks(std::span<const Scanned> records, const std::shared_ptr<Segment>& segment) {
    std::uint64_t kept = 0;
    for (const Scanned& record : records) {
      const bool promised = is_promised(record.entry, *segment);
      const std::optional<ledger::Tip> end = promised ? std::nullopt : extension_by(record, *segment);
      if (!promised && !end) continue;
      log_.catalog.add_block(record.entry, segment, end ? &*end : nullptr);
      kept = record.entry.position + kRecordHeaderBytes + record.entry.length;
    }
    return kept;
  }

  absl::Status check_tail() const {
    const bool may_learn_more = is_tail_unread_ || (findings_.torn_bytes > 0 && !copies_.unread.empty());
    const bool may_cut_confirmed =
        may_manifest_be_old() ? may_learn_more : is_end_unread_ && may_last_sync_be_untold();
    if (!may_cut_confirmed) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("cannot read enough of {} to tell whether its last bytes were confirmed; nothing was "
                    "changed, so start again once the disk works",
                    options_.directory));
  }

  absl::Status put_right() {
    for (const std::string& spare : inventory_.spares)
      TALLYRUN_TRY(files_.remove(log_.directory.path_of(spare)));
    for (const auto& [segment, unsynced, is_read] : std::exchange(unfinished_, {})) {
      if (is_read) TALLYRUN_TRY(segment->file->file().truncate(unsynced.end));
      TALLYRUN_TRY(write_again(segment->file->file(), unsynced));
      segment->size = unsynced.end;
      segment->unsynced = true;
      if (is_read) TALLYRUN_TRY(log_.appender.seal(segment));
    }
    return absl::OkStatus();
  }

  // Where the segments lack one, it was either torn or damaged. With a whole copy at hand, that does not
  // matter.
  absl::Status reinstate_carried() {
    std::map<MemberId, ledger::Tip> ends;
    Slice rest = Slice::adopt(std::move(manifest_.carried));
    for (const std::size_t size : sizes_of_blocks(rest.view())) {
      absl::StatusOr<ledger::Block> block =
          ledger::parse_block(std::exchange(rest, rest.after(size)).part(0, size));
      TALLYRUN_TRY(block);
      const MemberId origin = block->header.origin;
      ledger::Tip& end = ends.try_emplace(origin, log_.catalog.extent(origin).end).first->second;
      if (!block->header.follows(end)) continue;
      const ledger::HashedBlock hashed = ledger::hash_block(options_.owner.network, *std::move(block));
      if (writable()) {
        TALLYRUN_TRY(log_.appender.reinstate(hashed));
      } else {
        log_.only_carried.push_back({hashed, end.offset, hashed.hash});
      }
      end = hashed.tip_after(end);
    }
    return absl::OkStatus();
  }

  // Nearly every start lists one more absent segment, for which a full disk may have no room.
  absl::Status sync() {
    absl::Status status = log_.committer.sync();
    while (absl::IsResourceExhausted(status) && log_.catalog.forget_an_absent())
      status = log_.committer.sync();
    TALLYRUN_TRY(status);
    // The rest of a start may need some room.
    return log_.spares.reclaim().status();
  }

  bool is_cut(const Entry& entry, const Segment& segment) const {
    return is_void(entry, segment.number, manifest_.cuts);
  }

  bool is_promised(const Entry& entry, const Segment& segment) const {
    return !is_cut(entry, segment) && entry.end().offset <= log_.catalog.extent(entry.origin()).end.offset;
  }

  // An intact block past the manifest is kept: a subscriber may have seen it, or a newer manifest been lost.
  std::optional<ledger::Tip> extension_by(const Scanned& record, const Segment& segment) {
    const Entry& entry = record.entry;
    if (is_cut(entry, segment)) return std::nullopt;
    const ledger::Tip end = log_.catalog.extent(entry.origin()).end;
    if (entry.begin != Place::at(end) || record.previous != end.hash) {
      orphaned_.insert(entry.origin());
      return std::nullopt;
    }
    return ledger::Tip{entry.end().offset, entry.begin.height, entry.end().sequence, record.hash,
                       entry.batch_count > 0 ? ledger::mark_of(record.hash) : end.mark};
  }

  void check_newest_segments() {
    std::set<std::uint64_t> chosen;
    std::uint64_t bytes = 0;
    for (auto at = unchecked_.rbegin(); at != unchecked_.rend(); ++at) {
      if ((bytes += at->size) > options_.check_at_open_bytes) break;
      chosen.insert(at->number);
    }
    for (const auto& [origin, range] : log_.catalog.ranges_in(chosen)) log_.reader.check(origin, range);
  }

  Log& log_;
  FileSystem& files_;
  LogOptions& options_;
  Findings findings_;
  Inventory inventory_;
  std::vector<SizedSegment> unchecked_;  // of which only the tables were read
  Mirror::Found copies_;                 // of the manifest
  Manifest manifest_;
  std::vector<Unfinished> unfinished_;
  bool is_manifest_renewed_ = false;
  bool is_tail_unread_ = false;  // any part of the segments from the open one on
  bool is_end_unread_ = false;   // any that lies past the manifest
  std::set<MemberId> orphaned_;  // streams with blocks behind a torn one, which must never count again
};

}  // namespace

absl::Status check_directory(FileSystem& files, const LogOptions& options) {
  const absl::StatusOr<Mirror::Found> found = manifest_file(files, options.directory).read();
  if (!found.ok()) return absl::IsFailedPrecondition(found.status()) ? found.status() : absl::OkStatus();
  const absl::StatusOr<Manifest> manifest = parse_manifest(found->value);
  return manifest.ok() ? check_owner(*manifest, options) : absl::OkStatus();
}

absl::StatusOr<Findings> open_log(Log& log) { return Opener{log}.run(); }

}  // namespace tallyrun::store
