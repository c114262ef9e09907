// The records of disk format 5, which had no tags.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tallyrun::custody::format5 {

inline constexpr std::uint32_t kNumber = 5;

// The same record in today's format. Nothing if it is malformed.
std::optional<Bytes> migrate(std::string_view name, ByteView value);

}  // namespace tallyrun::custody::format5
