#pragma once

#include "absl/status/statusor.h"

namespace tallyrun {

inline const absl::Status& status_of(const absl::Status& status) { return status; }
template <typename Value>
const absl::Status& status_of(const absl::StatusOr<Value>& result) {
  return result.status();
}

}  // namespace tallyrun

// Passes on the failure of a Status or a StatusOr.
#define TALLYRUN_TRY(result)                      \
  if (const auto& tried = (result); tried.ok()) { \
  } else                                          \
    return ::tallyrun::status_of(tried)
