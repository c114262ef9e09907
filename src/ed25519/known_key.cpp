#include "ed25519/known_key.h"

#include <sodium.h>

#include <algorithm>

namespace tallyrun::ed25519 {
namespace {

constexpr Words kOrder{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, std::uint64_t{1} << 60};

Words negative_of(const Key& key) {
  auto encoding = std::bit_cast<Words>(key);
  encoding[3] ^= std::uint64_t{1} << 63;
  return encoding;
}

Words challenge(const Words& r, const Key& key, const Message& message) {
  const auto hashed =
      std::bit_cast<std::array<std::uint8_t, 96>>(std::array{std::bit_cast<Key>(r), key, message});
  std::array<std::uint8_t, 64> hash;
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  crypto_hash_sha512_update(&state, hashed.data(), hashed.size());
  crypto_hash_sha512_final(&state, hash.data());
  std::array<std::uint8_t, 32> rest;
  crypto_core_ed25519_scalar_reduce(rest.data(), hash.data());
  return std::bit_cast<Words>(rest);
}

}  // namespace

KnownKey::KnownKey(const Key& key) : key_{key}, negative_{negative_of(key)} {}

std::optional<Equation> KnownKey::equation(const Message& message, const Signature& signature) const {
  const auto [r, s] = std::bit_cast<std::array<Words, 2>>(signature);
  if (!std::lexicographical_compare(s.rbegin(), s.rend(), kOrder.rbegin(), kOrder.rend()))
    return std::nullopt;
  return Equation{&negative_, s, challenge(r, key_, message), r};
}

}  // namespace tallyrun::ed25519
