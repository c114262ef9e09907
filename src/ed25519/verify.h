// Every node checks every batch and block, against the same few keys. No library makes use of that, and a
// table for each key makes a check three times faster (journal/known-keys.md).
//
// libsodium remains the judge: it sees each key's first signature, and every one that the table does not
// confirm. So a slip in our arithmetic costs time, and would accept a forgery only by hitting 255 bits.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace tallyrun::ed25519 {

// From any thread.
[[nodiscard]] bool verify(const std::array<std::uint8_t, 32>& key, std::span<const std::uint8_t> message,
                          const std::array<std::uint8_t, 64>& signature);

}  // namespace tallyrun::ed25519
