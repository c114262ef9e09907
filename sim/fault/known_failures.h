// The seeds of `make sim` that fail for a bug which is still open. Each must fail, and in the listed words.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tallyrun::sim::fault {

struct KnownFailure {
  std::uint64_t seed = 0;
  std::string_view bug;      // its number in journal/bugs.md
  std::string_view failure;  // how the verdict begins
};

std::span<const KnownFailure> known_failures();

}  // namespace tallyrun::sim::fault
