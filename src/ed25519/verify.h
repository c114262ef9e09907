// Every node checks every batch and block, against the same few keys. No library makes use of that. A table
// for each key makes a check three times faster (journal/known-keys.md), and checking eight side by side
// several times faster again (journal/eight-at-a-time.md).
//
// libsodium remains the judge: it sees each key's first signature, and every one that the table does not
// confirm. So a slip in our arithmetic costs time, and would accept a forgery only by hitting 255 bits.
//
// All of this may be used from any thread.
#pragma once

#include <vector>

#include "ed25519/known_key.h"

namespace tallyrun::ed25519 {

[[nodiscard]] bool verify(const Claim& claim);

// Gives the same verdicts as `verify`, at a fraction of the cost. It works only a little ahead of its reader,
// so one who stops at a forgery does not pay for all that follows.
class Verifier {
 public:
  explicit Verifier(std::vector<Claim> claims) : claims_{std::move(claims)} {}

  // It is cheapest to ask in order.
  [[nodiscard]] bool is_valid(std::size_t index);

 private:
  std::vector<Claim> claims_;
  // Of the group of claims that was asked about last.
  std::optional<std::size_t> first_;
  Verdicts known_, confirmed_;
};

}  // namespace tallyrun::ed25519
