#include "ed25519/known_key.h"

#include <sodium.h>

#include <algorithm>

namespace tallyrun::ed25519 {
namespace {

// The base point has y = 4/5 and an even x. All keys share its 49 kB.
const Comb<10>& base() {
  static const Comb<10> multiples{Point::decode((4 * Field{5}.inverse()).words())};
  return multiples;
}

using LongNumber = std::array<std::uint8_t, 64>;

Words modulo_order(const LongNumber& number) {
  std::array<std::uint8_t, 32> rest;
  crypto_core_ed25519_scalar_reduce(rest.data(), number.data());
  return std::bit_cast<Words>(rest);
}

Words challenge(const Key& key, std::span<const std::uint8_t> message, const Signature& signature) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const std::span<const std::uint8_t> part : {{signature.data(), sizeof(Words)}, {key}, message})
    crypto_hash_sha512_update(&state, part.data(), part.size());
  LongNumber hash;
  crypto_hash_sha512_final(&state, hash.data());
  return modulo_order(hash);
}

}  // namespace

KnownKey::KnownKey(const Key& key)
    : key_{key}, negative_{Point::decode(std::bit_cast<Words>(key)).negated()} {}

bool KnownKey::has_signed(std::span<const std::uint8_t> message, const Signature& signature) const {
  const auto [r, s] = std::bit_cast<std::array<Words, 2>>(signature);
  if (modulo_order(std::bit_cast<LongNumber>(std::array{s, Words{}})) != s) return false;
  const auto of_base = base().select(s);
  const auto of_key = negative_.select(challenge(key_, message, signature));

  Point sum;  // sB - kA
  for (unsigned column = kColumns; column-- > 0;)
    sum = of_key.add_to(of_base.add_to(sum.doubled(), column), column);
  return sum.encode() == r && !sum.has_small_order();
}

}  // namespace tallyrun::ed25519
