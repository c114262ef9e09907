#include "base/try.h"
#include "store/log.h"

namespace tallyrun::store {

// All that one sync does, decided at one instant. Appends go on while it is carried out.
struct Log::Commit {
  std::vector<std::shared_ptr<const SegmentFile>> unsynced;
  bool names_changed = false;
  Manifest manifest;
  bool needs_all_copies = false;
  std::vector<Spares::Unused> unused_segments;
};

absl::Status Log::sync() {
  const std::lock_guard syncing{sync_mutex_};
  retire_unused_active();
  return commit();
}

absl::Status Log::cut(MemberId origin, const ledger::Tip& tip, Keep keep) {
  const std::scoped_lock quiet{sync_mutex_, append_mutex_};
  TALLYRUN_TRY(latch_.status());
  const Extent before = extent(origin);
  if (keep == Keep::kBefore && tip == before.end) return commit();
  if (keep == Keep::kBefore && (tip.offset < before.begin.offset || tip.offset >= before.end.offset)) {
    return absl::OutOfRangeError("cannot cut a stream outside its extent");
  }
  // Once the cut is made here it must reach the disk, so a full disk has to say no before.
  std::unique_lock guard{mutex_};
  const Manifest present = manifest();
  guard.unlock();
  TALLYRUN_TRY(latch_.note(manifest_file_.reserve(encode(present).size() + Manifest::kGrowthMax)));
  TALLYRUN_TRY(latch_.note(seal_active()));

  guard.lock();
  StreamIndex& stream = streams_[origin];
  const Place from = keep == Keep::kBefore ? Place::at(tip) : Place{};
  stream.erase_from(from);
  stream.extent.end = tip;
  if (keep == Keep::kNothing || stream.extent.begin.offset > tip.offset) stream.extent.begin = tip;
  if (stream.extent.durable.offset > from.offset) stream.extent.durable = tip;
  cuts_.push_back({origin, from.offset, next_segment_});
  ++history_;
  changed_ = needs_all_copies_ = true;
  guard.unlock();
  return latch_.note(fatal(commit()));
}

// Or a full disk could stay full, although everything on it is trimmed.
void Log::retire_unused_active() {
  const std::unique_lock appending{append_mutex_, std::try_to_lock};
  const std::lock_guard guard{mutex_};
  if (!appending || !active_ || active_->size < options_.segment_bytes / 4) return;
  if (segments_[active_->number].use_count() > 1) return;
  active_ = nullptr;
  changed_ = true;
}

Manifest Log::manifest() const {
  Manifest manifest{.owner = options_.owner,
                    .store = options_.store,
                    .salt = salt_,
                    .open_segment = active_ ? active_->number : next_segment_,
                    .synced_bytes = active_ ? active_->size : 0,
                    .cuts = cuts_};
  manifest.streams.reserve(streams_.size());
  for (const auto& [origin, stream] : streams_) manifest.streams.emplace_back(origin, stream.extent);
  return manifest;
}

Log::Commit Log::prepare_commit() {
  std::erase_if(cuts_, [&](const Cut& cut) {
    return segments_.empty() || segments_.begin()->first >= cut.next_segment;
  });
  Commit commit{.names_changed = std::exchange(names_changed_, false), .manifest = manifest()};
  const bool damaged = !find_damage().empty();
  for (const auto& [number, segment] : segments_) {
    if (std::exchange(segment->unsynced, false)) commit.unsynced.push_back(segment->file);
    if (segment.get() == active_) continue;
    if (segment.use_count() == 1 && !(damaged && segment->suspect))
      commit.unused_segments.push_back({number, segment->size});
    segment->file.reset();
  }
  commit.needs_all_copies = std::exchange(needs_all_copies_, false) || !commit.unused_segments.empty();
  changed_ = false;
  return commit;
}

absl::Status Log::commit() {
  TALLYRUN_TRY(latch_.status());
  std::unique_lock guard{mutex_};
  if (!changed_) return absl::OkStatus();
  const Commit commit = prepare_commit();
  guard.unlock();

  const absl::Status status = latch_.note(carry_out(commit));
  guard.lock();
  if (!status.ok()) {
    changed_ = needs_all_copies_ = true;
    return status;
  }
  for (const auto& [origin, extent] : commit.manifest.streams) streams_[origin].extent.durable = extent.end;
  for (const auto& [number, size] : commit.unused_segments) segments_.erase(number);
  names_changed_ = names_changed_ || !commit.unused_segments.empty();
  return absl::OkStatus();
}

// The order is the whole argument: the manifest promises only what is durable, and a segment goes only
// when no copy of the manifest needs it.
absl::Status Log::carry_out(const Commit& commit) {
  for (const auto& segment : commit.unsynced) TALLYRUN_TRY(fatal(segment->file().sync()));
  if (commit.names_changed) TALLYRUN_TRY(fatal(files_.sync_directory(options_.directory)));
  const Bytes manifest = encode(commit.manifest);
  TALLYRUN_TRY(commit.needs_all_copies ? manifest_file_.write_all(manifest)
                                       : manifest_file_.write_one(manifest));
  return spares_.retire(commit.unused_segments);
}

}  // namespace tallyrun::store
