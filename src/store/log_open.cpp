#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/try.h"
#include "ledger/hex.h"
#include "store/log.h"

namespace tallyrun::store {
namespace {

// A power loss may tear one copy while another is damaged.
constexpr unsigned kManifestCopies = 3;

const char* describe(Store store) { return store == Store::kOrigin ? "the origin log" : "the replica store"; }

absl::Status check_owner(const Manifest& manifest, const Log::Options& options) {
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

}  // namespace

// Rebuilds a Log from its directory. Nobody else has the Log yet.
class Log::Opener {
 public:
  explicit Opener(Log& log) : log_{log}, files_{log.files_}, options_{log.options_} {}

  absl::StatusOr<Findings> run() {
    TALLYRUN_TRY(lock_directory());
    TALLYRUN_TRY(list_segments());
    TALLYRUN_TRY(load_manifest());
    for (auto segment = log_.segments_.begin(); segment != log_.segments_.end(); ++segment) {
      TALLYRUN_TRY(load_segment(segment->second));
    }
    for (const MemberId origin : orphaned_) {
      log_.cuts_.push_back({origin, log_.streams_[origin].extent.end.offset, log_.next_segment_});
    }
    for (auto& [origin, stream] : log_.streams_) stream.extent.durable = stream.extent.end;
    check_newest_segments();
    log_.changed_ = log_.names_changed_ = log_.needs_all_copies_ = true;
    if (writable()) TALLYRUN_TRY(log_.commit());
    return std::move(findings_);
  }

 private:
  bool writable() const { return options_.access == Access::kWrite; }

  absl::Status lock_directory() {
    if (writable()) TALLYRUN_TRY(files_.make_directory(options_.directory));
    absl::StatusOr<std::unique_ptr<File>> file = files_.open(options_.directory + "/lock", options_.access);
    if (!writable() && absl::IsNotFound(file.status())) return absl::OkStatus();
    TALLYRUN_TRY(file);
    log_.directory_lock_ = *std::move(file);
    const absl::Status locked = log_.directory_lock_->lock();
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
      log_.segments_[*number] = std::make_shared<Segment>(Segment{.number = *number});
      log_.next_segment_ = std::max(log_.next_segment_, *number + 1);
    }
    return absl::OkStatus();
  }

  absl::Status load_manifest() {
    const absl::StatusOr<Mirror::Found> found = log_.manifest_file_.read();
    const absl::StatusOr<Manifest> manifest = found.ok() ? parse_manifest(found->value) : found.status();
    if (writable() && is_damage(manifest.status())) return begin_anew(manifest.status());
    TALLYRUN_TRY(manifest);
    if (writable()) TALLYRUN_TRY(check_owner(*manifest, options_));
    for (const std::string& path : found->spoiled) {
      findings_.warnings.push_back(path + " was torn or damaged; another copy is whole");
    }
    options_.owner = manifest->owner;
    options_.store = manifest->store;
    log_.salt_ = manifest->salt;
    log_.cuts_ = manifest->cuts;
    log_.next_segment_ = std::max(log_.next_segment_, manifest->open_segment + 1);
    for (const auto& [origin, extent] : manifest->streams) log_.streams_[origin].extent = extent;
    open_segment_ = manifest->open_segment;
    synced_bytes_ = manifest->synced_bytes;
    return absl::OkStatus();
  }

  // Without a manifest nobody can say which blocks were cut off. Replicas can be fetched again, but the
  // origin log may hold the only copy of something.
  absl::Status begin_anew(const absl::Status& reason) {
    findings_.empty = true;
    log_.salt_ = files_.entropy();
    if (absl::IsNotFound(reason) && log_.segments_.empty()) return absl::OkStatus();
    const bool keep = options_.store == Store::kOrigin;
    const std::string suffix = fmt::format(".lost-{:08x}", files_.entropy());
    findings_.warnings.push_back(fmt::format("{} has lost its manifest, and begins anew; its segments are {}",
                                             options_.directory, keep ? "kept as *" + suffix : "removed"));
    for (const auto& [number, segment] : std::exchange(log_.segments_, {})) {
      const std::string path = log_.path_of(number);
      TALLYRUN_TRY(keep ? files_.rename(path, path + suffix) : files_.remove(path));
    }
    return absl::OkStatus();
  }

  absl::Status load_segment(const std::shared_ptr<Segment>& segment) {
    const auto file = log_.open_segment(segment->number, options_.access);
    TALLYRUN_TRY(file);
    const absl::StatusOr<std::uint64_t> size = (*file)->file().size();
    TALLYRUN_TRY(size);
    segment->size = *size;
    const absl::StatusOr<Table> table = (*file)->read_table(*size);
    if (!table.ok() && !is_damage(table.status())) return table.status();
    // A table may have reached the disk before the records that it lists, unless a sync has come since.
    if (table.ok() && segment->number < open_segment_) {
      log_.index_table(segment, *table, [&](const Entry& entry) { return is_promised(entry, *segment); });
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
      if (!is_promised(record.entry, *segment) && !extend_stream(record, *segment)) continue;
      log_.streams_[record.entry.origin()].insert(record.entry, segment);
      kept = std::max<std::uint64_t>(kept, record.entry.position + kRecordHeaderBytes + record.entry.length);
    }
    findings_.torn_bytes += records_end - std::min(records_end, kept);
    if (!writable()) return absl::OkStatus();

    TALLYRUN_TRY(segment->file->file().truncate(kept));
    TALLYRUN_TRY(write_again(segment->file->file(), {synced, kept}));
    segment->size = kept;
    segment->unsynced = true;
    return log_.seal(segment);
  }

  bool is_cut(const Entry& entry, const Segment& segment) const {
    return std::any_of(log_.cuts_.begin(), log_.cuts_.end(), [&](const Cut& cut) {
      return cut.origin == entry.origin() && segment.number < cut.next_segment &&
             entry.end().offset > cut.offset;
    });
  }

  bool is_promised(const Entry& entry, const Segment& segment) const {
    return !is_cut(entry, segment) && entry.end().offset <= log_.extent(entry.origin()).end.offset;
  }

  // An intact block past the manifest is kept: a subscriber may have seen it, or a newer manifest been lost.
  bool extend_stream(const Scanned& record, const Segment& segment) {
    const Entry& entry = record.entry;
    if (is_cut(entry, segment)) return false;
    ledger::Tip& end = log_.streams_[entry.origin()].extent.end;
    if (entry.begin != Place::at(end) || record.previous != end.hash) {
      orphaned_.insert(entry.origin());
      return false;
    }
    end = {entry.end().offset, entry.begin.height, entry.end().sequence, record.hash,
           entry.batch_count > 0 ? ledger::mark_of(record.hash) : end.mark};
    return true;
  }

  void check_newest_segments() {
    std::set<const Segment*> chosen;
    std::uint64_t bytes = 0;
    for (auto at = log_.segments_.rbegin(); at != log_.segments_.rend(); ++at) {
      if (at->second->suspect) continue;  // just scanned
      if ((bytes += at->second->size) > options_.check_at_open_bytes) break;
      chosen.insert(at->second.get());
    }
    for (const auto& [origin, stream] : log_.streams_) {
      for (const Run& run : std::vector{stream.runs()}) {
        if (chosen.contains(run.segment.get())) log_.check(origin, {run.begin.offset, run.end.offset});
      }
    }
  }

  Log& log_;
  FileSystem& files_;
  Options& options_;
  Findings findings_;
  std::uint64_t open_segment_ = 0;
  std::uint64_t synced_bytes_ = 0;
  std::set<MemberId> orphaned_;  // streams with blocks behind a torn one, which must never count again
};

Log::Log(FileSystem& files, Options options)
    : files_{files},
      options_{std::move(options)},
      cache_{options_.cache_bytes},
      spares_{files, options_.directory},
      manifest_file_{files, options_.directory, "manifest", kManifestCopies} {}

absl::StatusOr<Findings> Log::open() { return Opener{*this}.run(); }

}  // namespace tallyrun::store
