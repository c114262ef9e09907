// The memory that checking signatures takes, whatever the input.
#pragma once

#include "ed25519/known_key.h"
#include "ed25519/one_lane.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {

// For `examples`. The base point's tables are made once and kept. A key gets a wide one during whichever
// check makes it busy, and again after a lull, so any input may be the one that pays for those of all `keys`.
inline void allow_for_key_tables(std::size_t keys) {
  using namespace ed25519;
  base_comb<kBaseShape>();
  base_comb<kWideBaseShape>();
  constexpr std::size_t kKeyBytes = sizeof(KnownKey) + sizeof(WideKeyComb);
  // Only while a table is being made.
  constexpr std::size_t kPoints = kWideKeyShape.tables * kWideKeyShape.entries() + 2 * kWideKeyShape.rows();
  static const std::size_t usual = bytes_for_any_input;
  bytes_for_any_input = usual + keys * kKeyBytes + kPoints * sizeof(Point<OneLane>);
}

}  // namespace tallyrun::fuzz
