#include "ledger/feature_level.h"

#include <fmt/format.h>

namespace tallyrun::ledger {

absl::Status check_feature_level(std::uint64_t level) {
  if (level <= kFeatureLevel) return absl::OkStatus();
  return absl::UnimplementedError(
      fmt::format("the roster needs feature level {}, but this program has only level {}; upgrade tallyrun",
                  level, kFeatureLevel));
}

}  // namespace tallyrun::ledger
