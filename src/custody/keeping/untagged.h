// The records of disk formats 3 and 5, which had no tags.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tallyrun::custody::untagged {

inline constexpr std::uint32_t kFormat3 = 3, kFormat5 = 5;

// The same record in today's format. Nothing if it is malformed.
std::optional<Bytes> migrate(std::string_view name, std::uint32_t format, ByteView value);

}  // namespace tallyrun::custody::untagged
