#include "store/committer.h"

#include "store/orphans.h"

namespace tallyrun::store {
namespace {

// A power loss may tear one copy while another is damaged.
constexpr unsigned kManifestCopies = 3;
// With fewer, one spoiled copy would make the last sync's blocks look as if they had never been confirmed.
constexpr unsigned kManifestCopiesInEachSync = 2;

}  // namespace

Mirror manifest_file(FileSystem& files, const std::string& directory) {
  return {files, directory, "manifest", kManifestCopies};
}

Committer::Committer(Directory& directory, Catalog& catalog, Appender& appender, Spares& spares)
    : directory_{directory},
      catalog_{catalog},
      appender_{appender},
      spares_{spares},
      manifest_file_{manifest_file(directory.files, directory.options.directory)} {}

absl::Status Committer::sync(Haste haste) {
  const std::lock_guard syncing{mutex_};
  // Or a full disk could stay full, although everything on it is trimmed.
  appender_.end_segment_if_unused();
  return commit(haste);
}

absl::Status Committer::settle() {
  const std::lock_guard syncing{mutex_};
  TALLYRUN_TRY(directory_.latch.status());
  return directory_.latch.note(manifest_file_.settle());
}

absl::Status Committer::cut(MemberId origin, const ledger::Tip& tip, Keep keep) {
  const std::lock_guard syncing{mutex_};
  const Appender::Pause pause = appender_.pause();
  Latch& latch = directory_.latch;
  TALLYRUN_TRY(latch.status());
  const Extent before = catalog_.extent(origin);
  if (keep == Keep::kBefore && tip == before.end) return commit();
  if (keep == Keep::kBefore && (tip.offset < before.begin.offset || tip.offset >= before.end.offset)) {
    return absl::OutOfRangeError("cannot cut a stream outside its extent");
  }
  // Once the cut is made here it must reach the disk, so all that may say no for a while comes before.
  TALLYRUN_TRY(latch.note(appender_.seal_active()));
  TALLYRUN_TRY(commit_and_make_room());
  TALLYRUN_TRY(latch.note(manifest_file_.prepare(encode(catalog_.manifest()).size() + Manifest::kGrowthMax)));
  catalog_.cut(origin, tip, keep);
  TALLYRUN_TRY(latch.note(fatal(manifest_file_.write_all(encode(catalog_.manifest())))));
  latch.note(carried_files_.remove()).IgnoreError();  // they no longer count
  commit_and_make_room().IgnoreError();               // it only frees segments, which the next can do as well
  return latch.status();
}

Bytes Committer::encode(Manifest manifest) const {
  manifest.owner = directory_.options.owner;
  manifest.store = directory_.options.store;
  manifest.salt = directory_.salt;
  return store::encode(manifest);
}

absl::Status Committer::commit(Haste haste) {
  TALLYRUN_TRY(directory_.latch.status());
  const std::size_t room = amended_bytes_max_ - std::min(amended_bytes_max_, encoded_.size());
  const std::optional<Catalog::Commit> commit =
      catalog_.prepare_commit(std::min(room, manifest_file_.room()));
  if (!commit && (haste == Haste::kQuick || !was_hasty_)) return absl::OkStatus();
  if (commit && commit->needs_all_copies) haste = Haste::kNone;
  const absl::Status status = directory_.latch.note(
      commit ? carry_out(*commit, haste) : manifest_file_.write(encoded_, {kManifestCopiesInEachSync}));
  if (commit) catalog_.on_commit_ended(*commit, status.ok());
  if (status.ok()) was_hasty_ = haste == Haste::kQuick;
  return status;
}

// A cut lengthens the manifest, and may be what empties a full disk.
absl::Status Committer::commit_and_make_room() {
  TALLYRUN_TRY(commit());
  return directory_.latch.note(spares_.reclaim().status());
}

// The order is the whole argument: the manifest promises only what is durable, and a segment goes only
// when no copy of the manifest needs it.
absl::Status Committer::carry_out(const Catalog::Commit& commit, Haste haste) {
  if (haste == Haste::kQuick) return carry_out_in_haste(commit);
  TALLYRUN_TRY(sync_segments(commit));
  TALLYRUN_TRY(
      write_manifest(commit, {commit.needs_all_copies ? kManifestCopies : kManifestCopiesInEachSync}));
  if (commit.needs_all_copies) TALLYRUN_TRY(carried_files_.remove());
  TALLYRUN_TRY(make_orphans(directory_.files, directory_.options.directory, commit.orphans, kAsideSuffix));
  for (const std::uint64_t number : commit.untouched)
    TALLYRUN_TRY(remove_if_there(directory_.files, directory_.path_of(number)));
  spares_.retire(commit.unused_segments);
  return absl::OkStatus();
}

// Two synced files besides the segments must tell of every block. With one, a power loss and two damages
// would leave just what a power loss alone can leave of a block that was never confirmed.
absl::Status Committer::carry_out_in_haste(const Catalog::Commit& commit) {
  const Bytes carried = commit.appended.empty() ? Bytes{} : encode_carried(commit.appended);
  const bool carries = !carried.empty() && find_room_for(carried.size());
  TALLYRUN_TRY(directory_.latch.status());
  bool needs_second_copy = !commit.unsynced.empty();
  if (carries) {
    const absl::StatusOr<bool> is_carried_twice = sync_segments_beside_copies(commit, carried);
    TALLYRUN_TRY(is_carried_twice);
    needs_second_copy = !*is_carried_twice;
  } else {
    TALLYRUN_TRY(sync_segments(commit));
  }
  TALLYRUN_TRY(write_manifest(commit, {.synced = carries ? 0U : 1U, .and_one_unsynced = true}));
  return needs_second_copy ? manifest_file_.catch_up() : absl::OkStatus();
}

absl::Status Committer::sync_segments(const Catalog::Commit& commit) {
  for (const auto& segment : commit.unsynced) TALLYRUN_TRY(segment->file().sync());
  return commit.names_changed ? directory_.files.sync_directory(directory_.options.directory)
                              : absl::OkStatus();
}

// The manifest's copy promises no more than the last commit did. Whatever becomes of it, the segments are
// synced, since no later commit would do that.
absl::StatusOr<bool> Committer::sync_segments_beside_copies(const Catalog::Commit& commit, ByteView carried) {
  Latch& latch = directory_.latch;
  absl::Status copied, named;
  std::vector<std::function<void()>> tasks{
      [&] { copied = latch.note(manifest_file_.extend(encoded_, {1}, carried)); }};
  for (const auto& segment : commit.unsynced)
    tasks.emplace_back([&] { latch.note(fatal(segment->file().sync())).IgnoreError(); });
  const bool has_room = carried_files_.has_room_for(carried.size()) || has_ample_room_for(carried.size());
  const absl::StatusOr<bool> is_new = has_room ? carried_files_.prepare() : absl::ResourceExhaustedError("");
  absl::Status doubled = latch.note(is_new.status());
  if (doubled.ok()) {
    tasks.emplace_back([&, generation = manifest_file_.generation()] {
      doubled = latch.note(carried_files_.write(generation, commit.appended));
    });
  }
  if (commit.names_changed || is_new.value_or(false))
    tasks.emplace_back(
        [&] { named = latch.note(directory_.files.sync_directory(directory_.options.directory)); });
  directory_.files.run_side_by_side(tasks);
  TALLYRUN_TRY(latch.status());
  TALLYRUN_TRY(named);
  TALLYRUN_TRY(copied);
  return doubled.ok();
}

// A large manifest gets room for amendments of half its size, so that writing it anew costs at most twice
// what they do (journal/amending-the-manifest.md).
absl::Status Committer::write_manifest(const Catalog::Commit& commit, Mirror::Copies copies) {
  if (commit.is_amendment) {
    amend(encoded_, commit.manifest);
    return manifest_file_.extend(encoded_, copies);
  }
  encoded_ = encode(commit.manifest);
  amended_bytes_max_ = std::max(3 * encoded_.size(), kPageBytes);
  if (encoded_.size() > kPageBytes && has_ample_room_for(encoded_.size()))
    TALLYRUN_TRY(manifest_file_.reserve(encoded_.size() * 3 / 2));
  return manifest_file_.write(encoded_, copies);
}

bool Committer::find_room_for(std::size_t carried_bytes) {
  if (carried_bytes <= manifest_file_.room()) return true;
  const std::size_t bytes = encoded_.size() + carried_bytes;
  return has_ample_room_for(bytes) && directory_.latch.note(manifest_file_.reserve(bytes)).ok();
}

// A disk that is nearly full has better uses for its room.
bool Committer::has_ample_room_for(std::size_t manifest_bytes) const {
  constexpr std::size_t kAmpleRoom = 64;  // in manifests
  return directory_.free_bytes() > kAmpleRoom * manifest_bytes;
}

}  // namespace tallyrun::store
