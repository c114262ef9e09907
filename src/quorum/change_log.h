// Which streams have changed since any earlier moment. One number then says what a peer has been told, and
// finding the rest takes no time for the streams that stand still.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace tallyrun::quorum {

class ChangeLog {
 public:
  using Serial = std::uint64_t;

  Serial last() const { return last_; }

  void add(MemberId origin) {
    latest_.resize(std::max(latest_.size(), index_of(origin) + 1));
    latest_[index_of(origin)] = ++last_;
    changes_.push_back({last_, origin});
    if (changes_.size() > 2 * latest_.size())
      std::erase_if(changes_, [&](const Change& change) { return !is_latest(change); });
  }

  // Offers each stream whose latest change lies after `from` and not after `until`, the oldest first, while
  // `take` returns true. Returns how far it got.
  template <typename Take>
  Serial visit(Serial from, Serial until, Take take) const {
    for (auto change = std::ranges::upper_bound(changes_, from, {}, &Change::serial);
         change != changes_.end() && change->serial <= until; ++change) {
      if (is_latest(*change) && !take(change->origin)) return change->serial - 1;
    }
    return until;
  }

 private:
  struct Change {
    Serial serial = 0;
    MemberId origin{};
  };

  bool is_latest(const Change& change) const { return latest_[index_of(change.origin)] == change.serial; }

  std::vector<Change> changes_;
  std::vector<Serial> latest_;  // by origin
  Serial last_ = 0;
};

}  // namespace tallyrun::quorum
