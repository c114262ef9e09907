#pragma once

#include <memory>
#include <optional>

#include "ed25519/challenge.h"
#include "ed25519/equation.h"

namespace tallyrun::ed25519 {

enum class Width { kNarrow, kWide };

// A public key, with 3 kB of its multiples, or with 100 kB that halve the work.
class KnownKey {
 public:
  // libsodium must have accepted a signature of this key, which shows that it is a point and not a weak one.
  explicit KnownKey(const Key& key, Width width = Width::kNarrow);

  bool is_wide() const { return wide_negative_ != nullptr; }

  // What must hold if this key has signed. Nothing if s is not below the group's order.
  std::optional<Equation> equation(const Words& challenge, const Signature& signature) const;

 private:
  const KeyComb negative_;
  const std::unique_ptr<const WideKeyComb> wide_negative_;
};

}  // namespace tallyrun::ed25519
