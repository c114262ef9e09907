#include "ed25519/one_lane.h"

namespace tallyrun::ed25519 {

Verdicts evaluate_in_one_lane(std::span<const Equation> equations) { return evaluate<OneLane>(equations); }

}  // namespace tallyrun::ed25519
