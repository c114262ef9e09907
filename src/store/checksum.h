#pragma once

#include <isa-l/crc.h>

#include <climits>

#include "base/bytes.h"

namespace tallyrun::store {

inline constexpr std::uint32_t kPolynomial = 0x82f63b78;

// CRC-32C. Passing one result as `before` of the next gives the checksum of both parts together.
inline std::uint32_t checksum(ByteView bytes, std::uint32_t before = 0) {
  TALLYRUN_CHECK(bytes.size() <= INT_MAX);
  return ~crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~before);
}

// The checksum of two parts together, from their own. Each byte multiplies what came before it by x^8.
inline std::uint32_t combine_checksums(std::uint32_t first, std::uint32_t second, std::size_t second_bytes) {
  const auto multiply = [](std::uint32_t one, std::uint32_t other) {
    std::uint32_t product = 0;
    for (; one != 0; one <<= 1, other = other >> 1 ^ (other & 1) * kPolynomial)
      product ^= (one >> 31) * other;
    return product;
  };
  for (std::uint32_t power = 1U << (31 - 8); second_bytes > 0; second_bytes /= 2) {
    if (second_bytes % 2 == 1) first = multiply(first, power);
    power = multiply(power, power);
  }
  return first ^ second;
}

// The `before` that gives these bytes this checksum. Each step of a CRC can be undone.
inline std::uint32_t checksum_before(ByteView bytes, std::uint32_t result) {
  std::uint32_t state = ~result;
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte) {
    for (int bit = 0; bit < 8; ++bit) state = state >> 31 != 0 ? (state ^ kPolynomial) << 1 | 1 : state << 1;
    state ^= *byte;
  }
  return ~state;
}

}  // namespace tallyrun::store
