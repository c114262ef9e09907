#include "ed25519/eight_lanes.h"

#include <cstdlib>

#include "ed25519/equation.h"

namespace tallyrun::ed25519 {

#ifdef __x86_64__

bool has_eight_lanes() { return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512ifma"); }
Verdicts evaluate_in_eight_lanes(std::span<const Equation> equations) {
  return evaluate<EightLanes>(equations);
}

#else

bool has_eight_lanes() { return false; }
Verdicts evaluate_in_eight_lanes(std::span<const Equation>) { std::abort(); }

#endif

}  // namespace tallyrun::ed25519
