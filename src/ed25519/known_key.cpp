#include "ed25519/known_key.h"

#include <algorithm>

namespace tallyrun::ed25519 {
namespace {

constexpr Words kOrder{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, std::uint64_t{1} << 60};

Words negative_of(const Key& key) {
  auto encoding = std::bit_cast<Words>(key);
  encoding[3] ^= std::uint64_t{1} << 63;
  return encoding;
}

}  // namespace

KnownKey::KnownKey(const Key& key, Width width)
    : negative_{negative_of(key)},
      wide_negative_{width == Width::kWide ? std::make_unique<WideKeyComb>(negative_of(key)) : nullptr} {}

std::optional<Equation> KnownKey::equation(const Words& challenge, const Signature& signature) const {
  const auto [r, s] = std::bit_cast<std::array<Words, 2>>(signature);
  if (!std::lexicographical_compare(s.rbegin(), s.rend(), kOrder.rbegin(), kOrder.rend()))
    return std::nullopt;
  return Equation{&negative_, s, challenge, r, wide_negative_.get()};
}

}  // namespace tallyrun::ed25519
