#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace tallyrun::ledger {

std::string to_hex(ByteView bytes);

// False unless `text` is exactly the hexadecimal digits of `bytes.size()` bytes.
[[nodiscard]] bool from_hex(std::string_view text, MutableByteView bytes);

// For keys, digests, signatures and network ids: from_hex<PublicKey>(text).
template <typename Array>
std::optional<Array> from_hex(std::string_view text) {
  Array value{};
  if (!from_hex(text, value)) return std::nullopt;
  return value;
}

}  // namespace tallyrun::ledger
