#include "sim/fault/known_failures.h"

#include <vector>

namespace tallyrun::sim::fault {

// A change to the protocol gives most seeds another run. So a seed that leaves this list proves no fix, and
// one that would join it must first be traced to its bug.
std::span<const KnownFailure> known_failures() {
  static const std::vector<KnownFailure> failures{};
  return failures;
}

}  // namespace tallyrun::sim::fault
