#include "store/opener.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/hex.h"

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
    const absl::Status read = file.read(range.begin, buffer);
    if (!is_damage(read)) TALLYRUN_TRY(read.ok() ? file.write(range.begin, buffer) : read);
  }
  return absl::OkStatus();
}

class Opener {
 public:
  explicit Opener(Log& log) : log_{log}, files_{log.directory.files}, options_{log.directory.options} {}

  absl::StatusOr<Findings> run() {
    TALLYRUN_TRY(lock_directory());
    TALLYRUN_TRY(list_segments());
    TALLYRUN_TRY(load_manifest());
    for (const auto& [number, segment] : segments_) log_.catalog.add_segment(segment);
    for (const auto& [number, segment] : segments_) TALLYRUN_TRY(load_segment(segment));
    log_.catalog.finish_opening(orphaned_);
    check_newest_segments();
    segments_.clear();  // a segment stays for as long as anybody holds it
    if (writable()) TALLYRUN_TRY(log_.committer.sync());
    return std::move(findings_);
  }

 private:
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

  absl::Status list_segments() {
    const absl::StatusOr<std::vector<std::string>> names = files_.list(options_.directory);
    TALLYRUN_TRY(names);
    for (const std::string& name : *names) {
      if (writable() && Spares::is_spare(name)) TALLYRUN_TRY(files_.remove(options_.directory + '/' + name));
      const std::optional<std::uint64_t> number = segment_number(name);
      if (!number) continue;
      segments_[*number] = std::make_shared<Segment>(Segment{.number = *number});
    }
    return absl::OkStatus();
  }

  absl::Status load_manifest() {
    const absl::StatusOr<Mirror::Found> found = log_.committer.read_manifest();
    const absl::StatusOr<Manifest> manifest = found.ok() ? parse_manifest(found->value) : found.status();
    if (writable() && is_damage(manifest.status())) return begin_anew(manifest.status());
    TALLYRUN_TRY(manifest);
    if (writable()) TALLYRUN_TRY(check_owner(*manifest, options_));
    for (const std::string& path : found->spoiled) {
      findings_.warnings.push_back(path + " was torn or damaged; another copy is whole");
    }
    options_.owner = manifest->owner;
    options_.store = manifest->store;
    log_.directory.salt = manifest->salt;
    log_.catalog.load(*manifest);
    cuts_ = manifest->cuts;
    open_segment_ = manifest->open_segment;
    synced_bytes_ = manifest->synced_bytes;
    return absl::OkStatus();
  }

  // Without a manifest nobody can say which blocks were cut off. Replicas can be fetched again, but the
  // origin log may hold the only copy of something.
  absl::Status begin_anew(const absl::Status& reason) {
    findings_.empty = true;
    log_.directory.salt = files_.entropy();
    if (absl::IsNotFound(reason) && segments_.empty()) return absl::OkStatus();
    const bool keep = options_.store == Store::kOrigin;
    const std::string suffix = fmt::format(".lost-{:08x}", files_.entropy());
    findings_.warnings.push_back(fmt::format("{} has lost its manifest, and begins anew; its segments are {}",
                                             options_.directory, keep ? "kept as *" + suffix : "removed"));
    for (const auto& [number, segment] : std::exchange(segments_, {})) {
      const std::string path = log_.directory.path_of(number);
      TALLYRUN_TRY(keep ? files_.rename(path, path + suffix) : files_.remove(path));
    }
    return absl::OkStatus();
  }

  absl::Status load_segment(const std::shared_ptr<Segment>& segment) {
    const auto file = log_.directory.open_segment(segment->number, options_.access);
    TALLYRUN_TRY(file);
    const absl::StatusOr<std::uint64_t> size = (*file)->file().size();
    TALLYRUN_TRY(size);
    segment->size = *size;
    const absl::StatusOr<Table> table = (*file)->read_table(*size);
    if (!table.ok() && !is_damage(table.status())) return table.status();
    // A table may have reached the disk before the records that it lists, unless a sync has come since.
    if (table.ok() && segment->number < open_segment_) {
      log_.catalog.index_table(segment, *table,
                               [&](const Entry& entry) { return is_promised(entry, *segment); });
      return absl::OkStatus();
    }
    segment->file = *file;
    segment->suspect = true;
    return scan_segment(segment, table.ok() ? table->position : *size);
  }

  absl::Status scan_segment(const std::shared_ptr<Segment>& segment, std::uint64_t records_end) {
    const absl::StatusOr<std::vector<Scanned>> records = segment->file->scan(records_end);
    TALLYRUN_TRY(records);
    // Only what was never synced can be a torn tail.
    const std::uint64_t synced = segment->number < open_segment_    ? segment->size
                                 : segment->number == open_segment_ ? std::min(synced_bytes_, segment->size)
                                                                    : 0;
    std::uint64_t kept = synced;
    for (const Scanned& record : *records) {
      const bool promised = is_promised(record.entry, *segment);
      const std::optional<ledger::Tip> end = promised ? std::nullopt : extension_by(record, *segment);
      if (!promised && !end) continue;
      log_.catalog.add_block(record.entry, segment, end ? &*end : nullptr);
      kept = std::max<std::uint64_t>(kept, record.entry.position + kRecordHeaderBytes + record.entry.length);
    }
    findings_.torn_bytes += records_end - std::min(records_end, kept);
    if (!writable()) return absl::OkStatus();

    TALLYRUN_TRY(segment->file->file().truncate(kept));
    TALLYRUN_TRY(write_again(segment->file->file(), {synced, kept}));
    segment->size = kept;
    segment->unsynced = true;
    return log_.appender.seal(segment);
  }

  bool is_cut(const Entry& entry, const Segment& segment) const {
    return std::any_of(cuts_.begin(), cuts_.end(), [&](const Cut& cut) {
      return cut.origin == entry.origin() && segment.number < cut.next_segment &&
             entry.end().offset > cut.offset;
    });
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
    for (auto at = segments_.rbegin(); at != segments_.rend(); ++at) {
      if (at->second->suspect) continue;  // just scanned
      if ((bytes += at->second->size) > options_.check_at_open_bytes) break;
      chosen.insert(at->first);
    }
    for (const auto& [origin, range] : log_.catalog.ranges_in(chosen)) log_.reader.check(origin, range);
  }

  Log& log_;
  FileSystem& files_;
  LogOptions& options_;
  Findings findings_;
  std::map<std::uint64_t, std::shared_ptr<Segment>> segments_;
  std::vector<Cut> cuts_;
  std::uint64_t open_segment_ = 0;
  std::uint64_t synced_bytes_ = 0;
  std::set<MemberId> orphaned_;  // streams with blocks behind a torn one, which must never count again
};

}  // namespace

absl::StatusOr<Findings> open_log(Log& log) { return Opener{log}.run(); }

}  // namespace tallyrun::store
