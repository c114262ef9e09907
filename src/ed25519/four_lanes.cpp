#include "ed25519/four_lanes.h"

#include <cstdlib>

#include "ed25519/equation.h"

namespace tallyrun::ed25519 {

#ifdef __x86_64__

bool has_four_lanes() { return __builtin_cpu_supports("avx2"); }
Verdicts evaluate_in_four_lanes(std::span<const Equation> equations) {
  return evaluate<FourLanes>(equations);
}

#else

bool has_four_lanes() { return false; }
Verdicts evaluate_in_four_lanes(std::span<const Equation>) { std::abort(); }

#endif

}  // namespace tallyrun::ed25519
