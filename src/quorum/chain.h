// The blocks of one stream that a node has in mind: its last one, and some before it, perhaps with holes.
#pragma once

#include <algorithm>
#include <deque>

#include "ledger/tip.h"

namespace tallyrun::quorum {

using Height = std::uint64_t;
// Raft's term. Each start of a member begins a new one.
using Epoch = ledger::Incarnation;
// That of a formatted disk's first start. Nothing can precede it, so it needs no epoch block.
inline constexpr Epoch kFirstEpoch = 1;

// Each version of the roster allows more epochs, so that a thief cannot use up those of the next.
constexpr Epoch last_epoch_of(std::uint64_t roster_version) {
  constexpr int kBits = 50;
  constexpr std::uint64_t kVersionsMax = 1 << 13;  // each later one adds only 2^32
  const std::uint64_t early = std::min(roster_version, kVersionsMax);
  return (early << kBits) + (std::min<std::uint64_t>(roster_version - early + 1, INT32_MAX) << 32);
}

// A block's place, in the order in which Raft compares logs. It rises along every chain.
struct Rank {
  Epoch epoch = 0;
  Height height = 0;

  auto operator<=>(const Rank&) const = default;
};

// What voting needs to know of a block.
struct Link {
  ledger::Tip tip;  // after it
  Epoch epoch = 0;  // zero if unknown

  Height height() const { return tip.height; }
  Rank rank() const { return {epoch, tip.height}; }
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

  // The block that holds this batch. Null unless it and the one before it are in mind.
  const Link* find_batch(ledger::Sequence sequence) const {
    const auto found =
        std::ranges::upper_bound(links_, sequence, {}, [](const Link& it) { return it.tip.next_sequence; });
    return found != links_.end() && find(found->height() - 1) != nullptr ? &*found : nullptr;
  }

  // A descendant or an ancestor of the end. False if it was known.
  bool add(const Link& link) {
    const auto place = std::ranges::lower_bound(links_, link.height(), {}, &Link::height);
    if (place != links_.end() && place->height() == link.height()) {
      if (place->epoch == 0 && place->tip.hash == link.tip.hash) place->epoch = link.epoch;
      return false;
    }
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
