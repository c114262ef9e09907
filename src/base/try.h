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
#define TALLYRUN_TRY(result)                                                           \
  do {                                                                                 \
    if (absl::Status tried = ::tallyrun::status_of(result); !tried.ok()) return tried; \
  } while (false)
