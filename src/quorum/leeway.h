// The blocks of earlier epochs for which a voter may vote in spite of its promises. A start names the end of
// the log that it keeps, and no promise names a lower tip. So no proof that has such a promise orphans a
// block up to there, and that tail can commit while its origin is dead, or its epoch block fits no disk.
//
// This takes a voter that knows all its promises: an earlier one may have named a lower tip.
#pragma once

#include <map>
#include <vector>

#include "quorum/promise.h"

namespace tallyrun::quorum {

class Leeway {
 public:
  // By origin: the last such block of each of a few epochs.
  using Tails = std::map<MemberId, std::vector<Rank>>;

  const Tails& tails() const { return tails_; }
  void recall(MemberId origin, const std::vector<Rank>& tails) { tails_[origin] = tails; }
  void forget(MemberId origin) { tails_.erase(origin); }
  // It takes the place of a promise of the epoch `before`.
  void on_promised(const Prepare& prepare, Epoch before, Height committed);
  bool allows(MemberId origin, const Rank& block) const;

 private:
  Tails tails_;
};

}  // namespace tallyrun::quorum
