#include "quorum/tracker.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {

void Tracker::on_reconfigured(const JointConfiguration& before) {
  const auto reseat = [&]<typename Item>(std::vector<Item>& items) {
    const std::vector<Item> earlier = std::exchange(items, {});
    if (earlier.empty() || before.digest != configuration_->digest) return;
    for (const MemberId voter : configuration_->voters) {
      const std::optional<Seat> seat = before.seat_of(voter);
      items.push_back(seat ? earlier[*seat] : Item{});
    }
  };
  reseat(progress_);
  reseat(kept_);
  recount();
}

void Tracker::presume_votes_of(MemberId origin) {
  presumed_ = origin;
  recount();
}

bool Tracker::presumes_word() const {
  const VoterSet& newest = configuration_->sets.back();
  const auto is_origin = [&](Seat seat) { return configuration_->voters[seat] == presumed_; };
  return presumed_ && newest.weak_quorum > 2 && std::ranges::any_of(newest.seats, is_origin);
}

void Tracker::recount() {
  if (progress_.empty()) return;
  Height decided = presumes_word() ? height_of_weak_quorum() : 0;
  for (const Progress& progress : progress_) decided = std::max(decided, height_of_quorum(progress));
  commit(decided);
}

void Tracker::forget(Seat seat) {
  if (!progress_.empty()) progress_[seat] = {};
  if (!kept_.empty()) kept_[seat] = {};
}

void Tracker::clear() {
  const std::optional<MemberId> presumed = presumed_;
  *this = Tracker{*configuration_};
  presumed_ = presumed;
}

void Tracker::count(Seat seat, Entry::Kind kind, const Link& link) {
  if (link.height() <= committed_) return;
  progress_.resize(configuration_->voters.size());
  named_ = std::max(named_, link.height());
  Progress& progress = progress_[seat];
  Height decided = 0;
  // Whoever knows it to be committed votes for it too.
  if (link.height() > progress.synced) {
    if (std::exchange(progress.synced, link.height()) <= committed_) ++ahead_;
    progress.epoch = link.epoch;
    if (presumed_ || ahead_ >= configuration_->sets.back().quorum) decided = height_of_quorum(progress);
  }
  if (kind == Entry::Kind::kCommitted && link.height() > progress.committed) {
    progress.committed = link.height();
    decided = std::max(decided, height_of_weak_quorum());
  }
  commit(decided);
}

Height Tracker::height_of_quorum(const Progress& vote) const {
  const auto is_of_its_epoch = [&](const Progress& other) {
    return other.epoch == vote.epoch && (vote.epoch > 0 || other.synced == vote.synced);
  };
  Height lowest = named_;
  for (const VoterSet& set : configuration_->sets) {
    std::vector<Height> heights;
    heights.reserve(set.seats.size());
    const bool bears_a_fault = set.quorum > set.blocking;
    for (const Seat seat : set.seats) {
      if (bears_a_fault && configuration_->voters[seat] == presumed_) {
        heights.push_back(named_);
      } else if (is_of_its_epoch(progress_[seat])) {
        heights.push_back(progress_[seat].synced);
      }
    }
    lowest = std::min(lowest, reached_by(set.quorum, std::move(heights)));
  }
  return lowest;
}

// A node that has lost its disk has every set that there ever was, and the first may be mostly hostile by
// now.
Height Tracker::height_of_weak_quorum() const {
  const VoterSet& newest = configuration_->sets.back();
  std::vector<Height> heights;
  const std::optional<MemberId> presumed = presumes_word() ? presumed_ : std::nullopt;
  for (const Seat seat : newest.seats)
    heights.push_back(configuration_->voters[seat] == presumed ? named_ : progress_[seat].committed);
  return reached_by(newest.weak_quorum, std::move(heights));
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
  kept_.resize(configuration_->voters.size());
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
