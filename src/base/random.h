#pragma once

#include <cstdint>

#include "base/time.h"

namespace tallyrun {

// SplitMix64: the same draws from the same seed with every compiler. Not for secrets.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_{seed} {}

  std::uint64_t next() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  // From 0 up to, but without, 1.
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration up_to(Duration most) { return scaled(most, fraction()); }

 private:
  std::uint64_t state_;
};

}  // namespace tallyrun
