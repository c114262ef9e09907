// A request that lists streams takes many times its size once it is unpacked.
#pragma once

#include <google/protobuf/message.h>

#include "absl/status/statusor.h"
#include "api/serving/budget.h"

namespace tallyrun::api {

// Keep the charge beside what was unpacked. A request that is no larger than most costs nothing beyond its
// call's slot.
inline absl::StatusOr<Budget::Charge> charge_unpacked(const Budget& cursors,
                                                      const google::protobuf::Message& request) {
  constexpr std::size_t kUsualBytes = 4 << 10, kUnpackingFactor = 16;
  const std::size_t bytes = request.ByteSizeLong();
  if (bytes <= kUsualBytes) return nullptr;
  if (cursors.spent()) return absl::UnavailableError("too many large cursors; try again");
  return cursors.charge(bytes * kUnpackingFactor);
}

}  // namespace tallyrun::api
