#include "quorum/tracker.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {

void Tracker::reconfigure(const Thresholds& thresholds) {
  thresholds_ = thresholds;
  progress_.clear();
  kept_.clear();
}

void Tracker::forget(Seat seat) {
  if (!progress_.empty()) progress_[seat] = {};
  if (!kept_.empty()) kept_[seat] = {};
}

void Tracker::count(Seat seat, Entry::Kind kind, const Link& link) {
  if (link.height() <= committed_) return;
  progress_.resize(thresholds_.voters);
  named_ = std::max(named_, link.height());
  Progress& progress = progress_[seat];
  Height decided = 0;
  // Whoever knows it to be committed votes for it too.
  if (link.height() > progress.synced) {
    if (std::exchange(progress.synced, link.height()) <= committed_) ++ahead_;
    progress.epoch = link.epoch;
    if (ahead_ >= thresholds_.quorum) decided = height_of_quorum(link.epoch);
  }
  if (kind == Entry::Kind::kCommitted && link.height() > progress.committed) {
    progress.committed = link.height();
    std::vector<Height> heights;
    std::ranges::transform(progress_, std::back_inserter(heights), &Progress::committed);
    decided = std::max(decided, reached_by(thresholds_.weak_quorum, std::move(heights)));
  }
  commit(decided);
}

Height Tracker::height_of_quorum(Epoch epoch) const {
  std::vector<Height> heights;
  heights.reserve(progress_.size());
  for (const Progress& progress : progress_) {
    if (progress.epoch == epoch) heights.push_back(progress.synced);
  }
  return reached_by(thresholds_.quorum, std::move(heights));
}

void Tracker::commit(Height height) {
  if (height <= committed_) return;
  committed_ = height;
  if (committed_ >= named_) {
    progress_ = std::vector<Progress>{};
    kept_ = std::vector<Kept>{};
  }
  ahead_ = std::ranges::count_if(progress_, [&](const Progress& it) { return it.synced > committed_; });
}

void Tracker::keep(Seat seat, const Entry& entry) {
  if (entry.height <= committed_) return;
  kept_.resize(thresholds_.voters);
  named_ = std::max(named_, entry.height);
  const auto dispensability = [&](const Entry& it) {
    return std::tuple{it.height == entry.height && it.kind == entry.kind, it.height <= committed_, it.height};
  };
  *std::ranges::max_element(kept_[seat], {}, dispensability) = entry;
}

std::vector<Tracker::Unchecked> Tracker::take_kept(Height height) {
  std::vector<Unchecked> taken;
  for (Seat seat = 0; seat < kept_.size() && height > committed_; ++seat) {
    for (Entry& entry : kept_[seat]) {
      if (entry.height == height) taken.push_back({seat, std::exchange(entry, {})});
    }
  }
  return taken;
}

Height Tracker::kept_below(Height limit) {
  for (std::size_t tried = 0; tried < kept_.size(); ++tried) {
    for (const Entry& entry : kept_[turn_++ % kept_.size()]) {
      if (committed_ < entry.height && entry.height < limit) return entry.height;
    }
  }
  return 0;
}

}  // namespace tallyrun::quorum
