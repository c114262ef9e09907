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

// The `before` that gives these bytes this checksum. Each step of a CRC can be undone.
inline std::uint32_t checksum_before(ByteView bytes, std::uint32_t result) {
  constexpr std::uint32_t kPolynomial = 0x82f63b78;
  std::uint32_t state = ~result;
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte) {
    for (int bit = 0; bit < 8; ++bit) state = state >> 31 != 0 ? (state ^ kPolynomial) << 1 | 1 : state << 1;
    state ^= *byte;
  }
  return ~state;
}

}  // namespace tallyrun::store
