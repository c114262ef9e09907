#include "ledger/keys.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "ed25519/verify.h"
#include "ledger/key_file.h"

namespace tallyrun::ledger {
namespace {

void start_sodium() {
  static const bool started = sodium_init() >= 0;
  TALLYRUN_CHECK(started);
}

template <typename Array>
Array random_array() {
  start_sodium();
  Array value;
  randombytes_buf(value.data(), value.size());
  return value;
}

}  // namespace

bool is_public_half(const PublicKey& key) {
  start_sodium();
  return crypto_core_ed25519_is_valid_point(key.data()) == 1;
}

// Both halves are written as 64 digits. One seed in sixteen would pass for a public half, so those are
// skipped.
SigningKey SigningKey::generate() {
  const Seed seed = random_array<Seed>();
  return is_public_half(std::bit_cast<PublicKey>(seed)) ? generate() : SigningKey{seed};
}

SigningKey::SigningKey(const Seed& seed) {
  start_sodium();
  PublicKey unused;
  crypto_sign_seed_keypair(unused.data(), secret_.data(), seed.data());
}

SigningKey::~SigningKey() { sodium_memzero(secret_.data(), secret_.size()); }

Seed SigningKey::seed() const {
  Seed seed;
  crypto_sign_ed25519_sk_to_seed(seed.data(), secret_.data());
  return seed;
}

PublicKey SigningKey::public_key() const {
  PublicKey key;
  crypto_sign_ed25519_sk_to_pk(key.data(), secret_.data());
  return key;
}

Signature SigningKey::sign(const Digest& digest) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, digest.data(), digest.size(), secret_.data());
  return signature;
}

std::optional<PairSecret> SigningKey::pair_secret(const PublicKey& peer, const NetworkId& network) const {
  std::array<std::uint8_t, 32> ours, theirs, shared;
  if (crypto_sign_ed25519_pk_to_curve25519(theirs.data(), peer.data()) != 0) return std::nullopt;
  crypto_sign_ed25519_sk_to_curve25519(ours.data(), secret_.data());
  const bool agreed = crypto_scalarmult(shared.data(), ours.data(), theirs.data()) == 0;
  sodium_memzero(ours.data(), ours.size());
  if (!agreed) return std::nullopt;

  const PublicKey own = public_key();
  Hasher hasher{"tallyrun pair v1", network};
  const Digest digest = hasher.bytes(shared).bytes(std::min(own, peer)).bytes(std::max(own, peer)).finish();
  sodium_memzero(shared.data(), shared.size());
  PairSecret secret;
  std::copy_n(digest.begin(), secret.size(), secret.begin());
  return secret;
}

bool verify(const PublicKey& key, const Digest& digest, const Signature& signature) {
  return ed25519::verify({key, digest, signature});
}

bool verify(std::span<const PublicKey> keys, const Digest& digest, const Signature& signature) {
  return std::any_of(keys.begin(), keys.end(),
                     [&](const PublicKey& key) { return verify(key, digest, signature); });
}

PublicKey void_key_after(const PublicKey& key) {
  start_sodium();
  PublicKey point;
  crypto_core_ed25519_from_uniform(point.data(),
                                   Hasher{"tallyrun void key v1", {}}.bytes(key).finish().data());
  return point;
}

NetworkId new_network_id() { return random_array<NetworkId>(); }

}  // namespace tallyrun::ledger
