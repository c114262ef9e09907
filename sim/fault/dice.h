#pragma once

#include <cmath>
#include <iterator>

#include "base/bytes.h"
#include "base/random.h"

namespace tallyrun::sim::fault {

// The draws that a simulation needs. Never make two in one call's arguments: their order is up to the
// compiler.
class Dice : public Random {
 public:
  using Random::Random;

  Dice split() { return Dice{next()}; }

  // Both ends included.
  std::size_t between(std::size_t least, std::size_t most) { return least + below(most - least + 1); }
  // Every order of magnitude is equally likely.
  double spread(double least, double most) { return least * std::pow(most / least, fraction()); }
  Duration spread(Duration least, Duration most) {
    return from_seconds(spread(to_seconds(least), to_seconds(most)));
  }
  std::size_t size(std::size_t least, std::size_t most) {
    return static_cast<std::size_t>(spread(static_cast<double>(least), static_cast<double>(most) + 1));
  }
  // Zero in most runs, so that one kind of trouble does not hide the others.
  double sometimes(double probability, double least, double most) {
    return chance(probability) ? spread(least, most) : 0;
  }

  template <typename Container>
  auto& pick(Container& container) {
    return *std::next(container.begin(), static_cast<std::ptrdiff_t>(below(container.size())));
  }

  Bytes bytes(std::size_t count) {
    Bytes drawn((count + 7) / 8 * 8);
    for (std::size_t at = 0; at < count; at += 8) {
      const std::uint64_t word = next();
      std::memcpy(&drawn[at], &word, 8);
    }
    drawn.resize(count);
    return drawn;
  }
};

}  // namespace tallyrun::sim::fault
