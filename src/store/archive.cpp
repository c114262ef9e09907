#include "store/archive.h"

#include <algorithm>

#include "base/try.h"
#include "store/blocks.h"
#include "store/compactor.h"
#include "store/opener.h"
#include "store/records.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kNameBytesMax = 80;
constexpr std::size_t kValueBytesMax = 1 << 30;
// Few records ever need as much as they might.
constexpr std::size_t kReservedBytesMax = 16 << 20;

LogOptions options_of(const Settings& settings, Store store) {
  const bool origin = store == Store::kOrigin;
  const std::size_t origin_cache_bytes = settings.cache_bytes / 2;
  return {.directory = origin ? settings.origin_directory : settings.replica_directory,
          .owner = settings.owner,
          .store = store,
          .segment_bytes = settings.segment_bytes,
          .cache_bytes = origin ? origin_cache_bytes : settings.cache_bytes - origin_cache_bytes,
          .check_at_open_bytes = settings.check_at_open_bytes,
          .roots_max = settings.roots_max,
          .slice_bytes = settings.slice_bytes};
}

absl::Status check_record(std::string_view name, ByteView value) {
  if (!name.empty() && name.size() <= kNameBytesMax && value.size() <= kValueBytesMax)
    return absl::OkStatus();
  return absl::InvalidArgumentError("a record needs a name of 1 to 80 bytes, and a value of at most 1 GiB");
}

}  // namespace

struct Archive::Parts {
  Parts(std::shared_ptr<FileSystem> of_origin, std::shared_ptr<FileSystem> of_replicas,
        const Settings& settings)
      : origin_files{std::move(of_origin)},
        replica_files{std::move(of_replicas)},
        origin{*origin_files, options_of(settings, Store::kOrigin)},
        replicas{*replica_files, options_of(settings, Store::kReplicas)},
        origin_records{*origin_files, settings.origin_directory},
        replica_records{*replica_files, settings.replica_directory} {}

  Log& log(Store store) { return store == Store::kOrigin ? origin : replicas; }
  Log& log(MemberId member) { return member == origin.options().owner.member ? origin : replicas; }

  Records& records(Store store) { return store == Store::kOrigin ? origin_records : replica_records; }

  std::vector<Damage> of_both(std::vector<Damage> (Catalog::*find)() const) const {
    std::vector<Damage> found = (origin.catalog.*find)();
    for (const Damage& replica : (replicas.catalog.*find)()) found.push_back(replica);
    return found;
  }

  std::shared_ptr<FileSystem> origin_files;
  std::shared_ptr<FileSystem> replica_files;
  Log origin;
  Log replicas;
  Compactor origin_compactor{origin};  // a log that was fetched again has old and new blocks side by side
  Compactor replica_compactor{replicas};
  Records origin_records;
  Records replica_records;
  Opening opening;
  mutable std::mutex last_read_mutex;
  std::map<MemberId, std::array<ledger::Digest, 2>> last_read;  // the newer first
};

absl::StatusOr<std::unique_ptr<Archive>> Archive::open(FileSystem& files, const Settings& settings) {
  if (settings.origin_directory == settings.replica_directory) {
    return absl::InvalidArgumentError(
        "the origin log and the replica store each need a directory of their own");
  }
  const auto origin_files = files.hold(settings.origin_directory);
  TALLYRUN_TRY(origin_files);
  const auto replica_files = files.hold(settings.replica_directory);
  TALLYRUN_TRY(replica_files);
  auto parts = std::make_unique<Parts>(*origin_files, *replica_files, settings);
  const absl::StatusOr<Findings> origin = open_log(parts->origin);
  TALLYRUN_TRY(origin);
  const absl::StatusOr<Findings> replicas = open_log(parts->replicas);
  TALLYRUN_TRY(replicas);
  if (files.are_on_one_disk(settings.origin_directory, settings.replica_directory)) {
    parts->origin.appender.share_disk_with(parts->replicas.catalog);
    parts->replicas.appender.share_disk_with(parts->origin.catalog);
  }
  parts->opening = {*origin, *replicas};
  TALLYRUN_TRY(
      parts->origin_records.load(Access::kWrite, parts->opening.origin.warnings, settings.migrate_record));
  TALLYRUN_TRY(
      parts->replica_records.load(Access::kWrite, parts->opening.replicas.warnings, settings.migrate_record));
  return std::unique_ptr<Archive>{new Archive{std::move(parts)}};
}

absl::Status Archive::check_unused(FileSystem& files, const Settings& settings) {
  const auto is_of_store = [](const std::string& name) {
    return name.starts_with("manifest.") || name.starts_with("record-") || name.find(".segment") != name.npos;
  };
  for (const std::string& directory : {settings.origin_directory, settings.replica_directory}) {
    const absl::StatusOr<std::vector<std::string>> names = files.list(directory);
    if (absl::IsNotFound(names.status())) continue;
    TALLYRUN_TRY(names);
    if (std::ranges::any_of(*names, is_of_store))
      return absl::FailedPreconditionError(directory + " has been used before");
  }
  return absl::OkStatus();
}

Archive::Archive(std::unique_ptr<Parts> parts) : parts_{std::move(parts)} {}
Archive::~Archive() = default;

const Opening& Archive::opening() const { return parts_->opening; }
Store Archive::store_of(MemberId origin) const { return parts_->log(origin).options().store; }
Extent Archive::extent(MemberId origin) const { return parts_->log(origin).catalog.extent(origin); }

std::vector<MemberId> Archive::origins() const {
  std::vector<MemberId> origins = parts_->replicas.catalog.origins();
  for (const MemberId own : parts_->origin.catalog.origins()) origins.push_back(own);
  std::sort(origins.begin(), origins.end());
  return origins;
}

absl::Status Archive::append(std::span<const ledger::HashedBlock> blocks) {
  return blocks.empty() ? absl::OkStatus()
                        : parts_->log(blocks.front().header.origin).appender.append(blocks);
}

std::vector<absl::Status> Archive::append_replicas(std::span<const std::vector<ChecksummedBlock>> appends) {
  for (const std::vector<ChecksummedBlock>& blocks : appends)
    TALLYRUN_CHECK(store_of(blocks.at(0).header.origin) == Store::kReplicas);
  return parts_->replicas.appender.append_together(appends);
}

absl::Status Archive::sync(Store store, Haste haste) { return parts_->log(store).committer.sync(haste); }

absl::Status Archive::settle(Store store) {
  Log& log = parts_->log(store);
  TALLYRUN_TRY(log.committer.settle());
  return log.directory.latch.note(parts_->records(store).settle());
}

absl::Status Archive::cut(MemberId origin, const ledger::Tip& tip) {
  return parts_->log(origin).committer.cut(origin, tip, Keep::kBefore);
}

absl::Status Archive::reset(MemberId origin, const ledger::Tip& tip) {
  return parts_->log(origin).committer.cut(origin, tip, Keep::kNothing);
}

absl::Status Archive::set_aside(const ledger::Tip& tip) {
  return parts_->origin.committer.cut(parts_->origin.options().owner.member, tip, Keep::kOrphans);
}

void Archive::trim(MemberId origin, const ledger::Tip& tip) { parts_->log(origin).catalog.trim(origin, tip); }

void Archive::untrim(MemberId origin, const ledger::Tip& tip) {
  parts_->log(origin).catalog.untrim(origin, tip);
}

absl::Status Archive::skip(const ledger::Tip& tip) {
  parts_->origin.catalog.skip(parts_->origin.options().owner.member, tip);
  return sync(Store::kOrigin);
}

void Archive::omit(MemberId origin, const Omission& omission) {
  parts_->log(origin).catalog.omit(origin, omission);
}

ledger::Position Archive::position_at(MemberId origin, const ledger::Tip& begin) const {
  const std::lock_guard lock{parts_->last_read_mutex};
  for (const ledger::Digest& hash : parts_->last_read[origin]) {
    if (ledger::mark_of(hash) == begin.mark) return {begin.next_sequence, hash};
  }
  return ledger::Position::at(begin);
}

void Archive::note_last_read(MemberId origin, const ledger::Digest& hash) {
  const std::lock_guard lock{parts_->last_read_mutex};
  auto& [newer, older] = parts_->last_read[origin];
  if (newer != hash) older = std::exchange(newer, hash);
}

void Archive::set_pinned(std::set<MemberId> origins) {
  parts_->replica_compactor.set_pinned(std::move(origins));
}

absl::StatusOr<bool> Archive::compact(std::size_t bytes, Store store) {
  return (store == Store::kOrigin ? parts_->origin_compactor : parts_->replica_compactor).compact(bytes);
}

// Small blocks take half as much again on the disk. The log's others tell how small they are.
void Archive::set_log_missing(std::uint64_t bytes, bool comes_by_appends) {
  const Extent log = extent(parts_->origin.options().owner.member);
  const std::uint64_t block_bytes =
      log.bytes() / std::max<std::uint64_t>(log.end.height - log.begin.height, 1);
  if (block_bytes > 0) bytes += bytes / block_bytes * (kRecordHeaderBytes + sizeof(Entry));
  parts_->replicas.appender.owe(bytes);
  parts_->origin.appender.owe(comes_by_appends ? 0 : bytes);
}

void Archive::set_cache_bytes(std::size_t bytes) {
  for (Log* log : {&parts_->origin, &parts_->replicas}) log->cache.set_bytes_max(bytes / 2);
}

void Archive::plan(Store store) { parts_->log(store).plan(); }
absl::StatusOr<bool> Archive::tidy(Store store) { return parts_->log(store).tidy(); }

absl::StatusOr<Slice> Archive::read_bytes(MemberId origin, Range range) {
  return store::read_bytes(parts_->log(origin), origin, range);
}

absl::StatusOr<std::vector<StoredBlock>> Archive::read_batches(MemberId origin, ledger::Sequence from,
                                                               std::size_t bytes_max) {
  return store::read_blocks(parts_->log(origin), origin, &Place::sequence, from, bytes_max);
}

absl::StatusOr<std::vector<StoredBlock>> Archive::read_blocks(MemberId origin, Offset from,
                                                              std::size_t bytes_max) {
  return store::read_blocks(parts_->log(origin), origin, &Place::offset, from, bytes_max);
}

absl::StatusOr<StoredBlock> Archive::read_block(MemberId origin, std::uint64_t height) {
  return store::read_block(parts_->log(origin), origin, &Place::height, height);
}

absl::StatusOr<ledger::Tip> Archive::tip_at(MemberId origin, Offset offset) {
  return store::tip_at(parts_->log(origin), origin, offset);
}

std::vector<Damage> Archive::proven_damage() const { return parts_->of_both(&Catalog::proven_damage); }
std::vector<Damage> Archive::damage() const { return parts_->of_both(&Catalog::damage); }
std::vector<Damage> Archive::unreadable() const { return parts_->of_both(&Catalog::unreadable); }

absl::Status Archive::mend(MemberId origin, Offset offset, const Slice& bytes, const ledger::Tip& known) {
  return store::mend(parts_->log(origin), origin, offset, bytes, known);
}

void Archive::scrub(Store store, std::size_t bytes) {
  Log& log = parts_->log(store);
  if (log.catalog.has_refusals() && log.committer.is_disk_in_order()) log.catalog.count_round();
  log.reader.scrub(bytes);
}

absl::Status Archive::put(std::string_view name, ByteView value, Store store, Haste haste) {
  TALLYRUN_TRY(check_record(name, value));
  TALLYRUN_TRY(failure(store));
  return parts_->log(store).directory.latch.note(parts_->records(store).put(name, value, haste));
}

absl::Status Archive::reserve(std::string_view name, std::size_t value_bytes, Store store) {
  TALLYRUN_TRY(check_record(name, {}));
  TALLYRUN_TRY(failure(store));
  return parts_->log(store).directory.latch.note(
      parts_->records(store).reserve(name, std::min(value_bytes, kReservedBytesMax)));
}

absl::StatusOr<Bytes> Archive::get(std::string_view name, Store store) const {
  return parts_->records(store).get(name);
}
Usage Archive::usage(Store store) const { return parts_->log(store).usage(); }
absl::Status Archive::failure(Store store) const { return parts_->log(store).directory.latch.status(); }

}  // namespace tallyrun::store
