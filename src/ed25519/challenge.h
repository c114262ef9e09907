// The k of a signature's equation: the SHA-512 of R, the key and the message, modulo the group's order.
#pragma once

#include <span>

#include "ed25519/comb.h"

namespace tallyrun::ed25519 {

using Key = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;
// Only digests are ever signed.
using Message = std::array<std::uint8_t, 32>;

struct Claim {
  Key key;
  Message message;
  Signature signature;
};

// One for each claim.
void find_challenges(std::span<const Claim> claims, std::span<Words> challenges);

using Preimage = std::array<std::uint64_t, 12>;
using Hash = std::array<std::uint64_t, 8>;
// Only if `has_eight_lanes`.
std::array<Hash, 8> hash_in_eight_lanes(const std::array<Preimage, 8>& preimages);

}  // namespace tallyrun::ed25519
