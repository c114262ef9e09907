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

absl::Status Committer::sync() {
  const std::lock_guard syncing{mutex_};
  // Or a full disk could stay full, although everything on it is trimmed.
  appender_.end_segment_if_unused();
  return commit();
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
  commit_and_make_room().IgnoreError();  // it only frees segments, which the next can do as well
  return latch.status();
}

Bytes Committer::encode(Manifest manifest) const {
  manifest.owner = directory_.options.owner;
  manifest.store = directory_.options.store;
  manifest.salt = directory_.salt;
  return store::encode(manifest);
}

absl::Status Committer::commit() {
  TALLYRUN_TRY(directory_.latch.status());
  const std::optional<Catalog::Commit> commit = catalog_.prepare_commit(manifest_file_.room());
  if (!commit) return absl::OkStatus();
  const absl::Status status = directory_.latch.note(carry_out(*commit));
  catalog_.on_commit_ended(*commit, status.ok());
  return status;
}

// A cut lengthens the manifest, and may be what empties a full disk.
absl::Status Committer::commit_and_make_room() {
  TALLYRUN_TRY(commit());
  return directory_.latch.note(spares_.reclaim().status());
}

// The order is the whole argument: the manifest promises only what is durable, and a segment goes only
// when no copy of the manifest needs it.
absl::Status Committer::carry_out(const Catalog::Commit& commit) {
  for (const auto& segment : commit.unsynced) TALLYRUN_TRY(segment->file().sync());
  if (commit.names_changed) TALLYRUN_TRY(directory_.files.sync_directory(directory_.options.directory));
  TALLYRUN_TRY(write_manifest(commit));
  TALLYRUN_TRY(make_orphans(directory_.files, directory_.options.directory, commit.orphans, kAsideSuffix));
  for (const std::uint64_t number : commit.untouched)
    TALLYRUN_TRY(remove_if_there(directory_.files, directory_.path_of(number)));
  spares_.retire(commit.unused_segments);
  return absl::OkStatus();
}

// A large manifest gets room for amendments of half its size, so that writing it anew costs at most twice
// what they do (journal/amending-the-manifest.md). A disk that is nearly full has better uses for that room.
absl::Status Committer::write_manifest(const Catalog::Commit& commit) {
  constexpr std::size_t kAmpleRoom = 64;  // in manifests
  const unsigned copies = commit.needs_all_copies ? kManifestCopies : kManifestCopiesInEachSync;
  if (commit.is_amendment) {
    amend(encoded_, commit.manifest);
    return manifest_file_.extend(encoded_, copies);
  }
  encoded_ = encode(commit.manifest);
  if (encoded_.size() > kPageBytes && directory_.free_bytes() > kAmpleRoom * encoded_.size())
    TALLYRUN_TRY(manifest_file_.reserve(encoded_.size() * 3 / 2));
  return manifest_file_.write(encoded_, copies);
}

}  // namespace tallyrun::store
