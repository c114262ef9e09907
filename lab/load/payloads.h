// Payloads are incompressible, never repeated, and checked without being kept: each page is one random page,
// with a number of its own added to every word. That takes no longer than reading it.
#pragma once

#include "base/bytes.h"
#include "base/random.h"
#include "lab/history/history.h"

namespace tallyrun::lab {

// Any number of threads may use it.
class Payloads {
 public:
  explicit Payloads(std::uint64_t seed) : seed_{seed} {}

  void fill(std::size_t origin, Serial serial, MutableByteView payload) const;
  // A payload of any other length does not match either.
  bool match(std::size_t origin, Serial serial, ByteView payload) const;

 private:
  // Draws the number of each page in turn.
  Random numbers_of(std::size_t origin, Serial serial, std::size_t size) const;

  std::uint64_t seed_;
};

}  // namespace tallyrun::lab
