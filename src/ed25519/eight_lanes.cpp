#include "ed25519/eight_lanes.h"

#include <cstdlib>

#include "ed25519/challenge.h"
#include "ed25519/equation.h"

namespace tallyrun::ed25519 {

#ifdef __x86_64__

bool has_eight_lanes() { return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512ifma"); }
Verdicts evaluate_in_eight_lanes(std::span<const Equation> equations) {
  return evaluate<EightLanes>(equations);
}
std::array<Hash, 8> hash_in_eight_lanes(const std::array<Preimage, 8>& preimages) {
  return EightLanes::hash(preimages);
}

#else

bool has_eight_lanes() { return false; }
Verdicts evaluate_in_eight_lanes(std::span<const Equation>) { std::abort(); }
std::array<Hash, 8> hash_in_eight_lanes(const std::array<Preimage, 8>&) { std::abort(); }

#endif

}  // namespace tallyrun::ed25519
