#pragma once

#include <isa-l/crc.h>

#include <climits>

#include "base/bytes.h"

namespace tallyrun::store {

// CRC-32C. Passing one result as `before` of the next gives the checksum of both parts together.
inline std::uint32_t checksum(ByteView bytes, std::uint32_t before = 0) {
  TALLYRUN_CHECK(bytes.size() <= INT_MAX);
  return ~crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~before);
}

}  // namespace tallyrun::store
