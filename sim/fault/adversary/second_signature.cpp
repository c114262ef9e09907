#include "sim/fault/adversary/second_signature.h"

#include <sodium.h>

#include "base/codec.h"

namespace tallyrun::sim::fault {
namespace {

using Scalar = std::array<std::uint8_t, crypto_core_ed25519_SCALARBYTES>;

Bytes sha512(ByteView bytes) {
  Bytes hash(crypto_hash_sha512_BYTES);
  crypto_hash_sha512(hash.data(), bytes.data(), bytes.size());
  return hash;
}

Scalar reduced(Bytes wide) {
  Scalar scalar;
  wide.resize(crypto_core_ed25519_NONREDUCEDSCALARBYTES);
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  return scalar;
}

// RFC 8032, 5.1.5.
Scalar secret_of(const ledger::SigningKey& key) {
  Bytes half = sha512(key.seed());
  half.resize(32);
  half.front() &= 248;
  half.back() = (half.back() & 127) | 64;
  return reduced(std::move(half));
}

}  // namespace

// RFC 8032, 5.1.6: R = rB, and S = r + H(R, A, M) s.
ledger::Signature sign_with_fresh_nonce(const ledger::SigningKey& key, const ledger::Digest& digest,
                                        Dice& dice) {
  ledger::Signature signature{};
  const Scalar nonce = reduced(dice.bytes(64));
  TALLYRUN_CHECK(crypto_scalarmult_ed25519_base_noclamp(signature.data(), nonce.data()) == 0);
  Bytes challenge(signature.begin(), signature.begin() + 32);
  Writer{challenge}.bytes(key.public_key());
  Writer{challenge}.bytes(digest);
  Scalar product;
  crypto_core_ed25519_scalar_mul(product.data(), reduced(sha512(challenge)).data(), secret_of(key).data());
  crypto_core_ed25519_scalar_add(&signature[32], nonce.data(), product.data());
  return signature;
}

}  // namespace tallyrun::sim::fault
