// The blocks of one stream that a node has in mind: its last one, and some before it, perhaps with holes.
#pragma once

#include <algorithm>
#include <deque>

#include "ledger/tip.h"

namespace tallyrun::quorum {

using Height = std::uint64_t;
// Raft's term. Each start of a member begins a new one.
using Epoch = ledger::Incarnation;

// What voting needs to know of a block.
struct Link {
  ledger::Tip tip;  // after it
  Epoch epoch = 0;  // zero if unknown

  Height height() const { return tip.height; }
  bool operator==(const Link&) const = default;
};

class Chain {
 public:
  explicit Chain(const Link& end = {}) : links_{end} {}

  const Link& end() const { return links_.back(); }
  // Null if it is not in mind.
  const Link* find(Height height) const {
    // Nearly always there is no hole between it and the end.
    const Height depth = end().height() - height;
    if (depth < links_.size() && links_[links_.size() - 1 - depth].height() == height)
      return &links_[links_.size() - 1 - depth];
    const auto found = std::ranges::lower_bound(links_, height, {}, &Link::height);
    return found != links_.end() && found->height() == height ? &*found : nullptr;
  }

  // A descendant or an ancestor of the end. False if it was known.
  bool add(const Link& link) {
    const auto place = std::ranges::lower_bound(links_, link.height(), {}, &Link::height);
    if (place != links_.end() && place->height() == link.height()) return false;
    links_.insert(place, link);
    return true;
  }
  void forget_oldest() {
    if (links_.size() > 1) links_.pop_front();
  }

 private:
  std::deque<Link> links_;  // by rising height
};

}  // namespace tallyrun::quorum
