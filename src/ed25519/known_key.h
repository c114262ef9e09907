#pragma once

#include <optional>

#include "ed25519/equation.h"

namespace tallyrun::ed25519 {

using Key = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;
// Only digests are ever signed.
using Message = std::array<std::uint8_t, 32>;

// A public key, with 3 kB of its multiples.
class KnownKey {
 public:
  // libsodium must have accepted a signature of this key, which shows that it is a point and not a weak one.
  explicit KnownKey(const Key& key);

  // What must hold if this key has signed. Nothing if s is not below the group's order.
  std::optional<Equation> equation(const Message& message, const Signature& signature) const;

 private:
  const Key key_;
  const KeyComb negative_;
};

}  // namespace tallyrun::ed25519
