#pragma once

#include <vector>

#include "base/ids.h"

namespace tallyrun::store {

// A read that the disk refuses says nothing about the bytes, so it is tried again in each round of the scrub.
// After this many, about ten minutes, the bytes are reported as damage, or one bad sector could keep a stream
// from ever being trimmed. They are still tried, and still not forgotten, and nothing is given up for them.
// No round counts while the whole disk is out of order.
inline constexpr int kRoundsUntilDamage = 600;

// The parts of one stream, or of one file, whose last read the disk has refused.
class Refusals {
 public:
  struct Refusal {
    Range range;
    int rounds = 0;

    bool has_lasted() const { return rounds >= kRoundsUntilDamage; }
  };

  // Returns the refusal that has the range's first byte, which may be an earlier one.
  Refusal add(Range range);
  void remove(Range range);
  void count_round();
  // In order, and disjoint.
  const std::vector<Refusal>& all() const { return refusals_; }

 private:
  std::vector<Refusal> refusals_;
};

}  // namespace tallyrun::store
