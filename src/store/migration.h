#pragma once

#include <absl/status/statusor.h>

#include "base/bytes.h"

namespace tallyrun::store {

// Turns a named record that was written in that disk format into today's, or says why it cannot be used.
// Each copy of a record names its own format, so a store may hold both formats after a loss of power.
using Migration = absl::StatusOr<Bytes> (*)(std::string_view name, std::uint32_t disk_format, ByteView value);

inline absl::StatusOr<Bytes> unchanged(std::string_view, std::uint32_t, ByteView value) {
  return Bytes(value.begin(), value.end());
}

}  // namespace tallyrun::store
