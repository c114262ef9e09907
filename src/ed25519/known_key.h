#pragma once

#include "ed25519/comb.h"

namespace tallyrun::ed25519 {

using Key = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

// A public key, with 3 kB of its multiples.
class KnownKey {
 public:
  // libsodium must have accepted a signature of this key, which shows that it is a point and not a weak one.
  explicit KnownKey(const Key& key);

  // RFC 8032, 5.1.7, without the cofactor, and with libsodium's refusal of an R of small order.
  bool has_signed(std::span<const std::uint8_t> message, const Signature& signature) const;

 private:
  const Key key_;
  const Comb<5> negative_;
};

}  // namespace tallyrun::ed25519
