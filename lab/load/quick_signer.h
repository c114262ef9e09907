// Ed25519 signatures in a fraction of the usual time, so that making load costs less than checking it.
//
// The nonces come from a small table, and two signatures with one nonce GIVE THE KEY AWAY. So this is only
// for keys that are made for one run on one machine. A verifier's work is the same as for any other
// signature.
#pragma once

#include <vector>

#include "ledger/keys.h"

namespace tallyrun::lab {

// Any number of threads may use it.
class QuickSigner {
 public:
  explicit QuickSigner(const ledger::SigningKey& throwaway);

  // Always the same for one digest.
  ledger::Signature operator()(const ledger::Digest& digest) const;

 private:
  using Scalar = std::array<std::uint8_t, 32>;
  struct Nonce {
    Scalar secret;
    std::array<std::uint8_t, 32> point;
  };

  ledger::PublicKey public_key_;
  Scalar secret_{};
  std::vector<Nonce> nonces_;
};

}  // namespace tallyrun::lab
