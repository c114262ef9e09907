#pragma once

#include "base/random.h"

namespace tallyrun::scenario {

// Which packets one path loses: Gilbert's chain of a good state, which loses none, and a bad state, which
// loses all.
class LossChain {
 public:
  // Steps once. `loss` is the mean over all packets, and `burst` the mean length of a run of losses.
  bool loses_next(double loss, double burst, Random& random) {
    // A burst of 1 asks for independent losses. Above some loss even those come in longer runs than `burst`.
    if (burst <= 1 || burst * (1 - loss) <= loss) return bad_ = random.chance(loss);
    return bad_ = random.chance(bad_ ? 1 - 1 / burst : loss / (1 - loss) / burst);
  }

 private:
  bool bad_ = false;
};

}  // namespace tallyrun::scenario
