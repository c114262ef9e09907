// For tests and the fuzzer: a signer who breaks any rule, and the verdicts without libsodium's second
// opinion, which would hide a wrong refusal.
#pragma once

#include <sodium.h>

#include <cstdlib>
#include <map>

#include "ed25519/verify.h"

namespace tallyrun::ed25519 {

using Encoded = std::array<std::uint8_t, 32>;  // a scalar, or a point

inline constexpr Encoded kNeutral{1};
inline constexpr Encoded kOfOrderEight{0xc7, 0x17, 0x6a, 0x70, 0x3d, 0x4d, 0xd8, 0x4f, 0xba, 0x3c, 0x0b,
                                       0x76, 0x0d, 0x10, 0x67, 0x0f, 0x2a, 0x20, 0x53, 0xfa, 0x2c, 0x39,
                                       0xcc, 0xc6, 0x4e, 0xc7, 0xfd, 0x77, 0x92, 0xac, 0x03, 0x7a};

inline Encoded times_base(const Encoded& scalar) {
  Encoded point;
  return crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()) == 0 ? point : kNeutral;
}

inline Encoded with_torsion(Encoded point, unsigned eighths) {
  while (eighths-- > 0) {
    if (crypto_core_ed25519_add(point.data(), point.data(), kOfOrderEight.data()) != 0) std::abort();
  }
  return point;
}

// s = nonce + hash(r, key, message) × secret, whatever `key` and `r` are.
inline Claim sign(const Encoded& secret, const Key& key, const Encoded& nonce, const Encoded& r,
                  const Message& message) {
  const auto hashed = std::bit_cast<std::array<std::uint8_t, 96>>(std::array{r, key, message});
  std::array<std::uint8_t, 64> hash;
  crypto_hash_sha512(hash.data(), hashed.data(), hashed.size());
  Encoded s;
  crypto_core_ed25519_scalar_reduce(s.data(), hash.data());
  crypto_core_ed25519_scalar_mul(s.data(), s.data(), secret.data());
  crypto_core_ed25519_scalar_add(s.data(), s.data(), nonce.data());
  return {key, message, std::bit_cast<Signature>(std::array{r, s})};
}

inline void add_order_to_s(Signature& signature) {
  Encoded order;
  crypto_core_ed25519_scalar_negate(order.data(), Encoded{1}.data());
  sodium_increment(order.data(), order.size());
  sodium_add(&signature[32], order.data(), order.size());
}

inline Verdicts library_verdicts(std::span<const Claim> claims) {
  Verdicts verdicts;
  for (std::size_t index = 0; const auto& [key, message, signature] : claims)
    verdicts[index++] =
        crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
  return verdicts;
}

using Evaluate = decltype(&evaluate_in_one_lane);

// The keys must be points, and not of small order.
inline Verdicts table_verdicts(Evaluate evaluate, Width width, std::span<const Claim> claims) {
  std::vector<Words> challenges(claims.size());
  find_challenges(claims, challenges);
  std::map<Key, KnownKey> keys;
  std::vector<Equation> equations;
  std::vector<std::size_t> places;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    const auto& [key, message, signature] = claims[index];
    if (const auto equation =
            keys.try_emplace(key, key, width).first->second.equation(challenges[index], signature))
      equations.push_back(*equation), places.push_back(index);
  }
  const Verdicts hold = evaluate(equations);
  Verdicts verdicts;
  for (std::size_t index = 0; index < places.size(); ++index) verdicts[places[index]] = hold[index];
  return verdicts;
}

}  // namespace tallyrun::ed25519
