// The steps are those of RFC 8032, sections 5.1.5 and 5.1.6.
#include "lab/load/quick_signer.h"

#include <sodium.h>

namespace tallyrun::lab {
namespace {

constexpr std::uint8_t kNonces = 16;

using Wide = std::array<std::uint8_t, 64>;

Wide sha512(std::initializer_list<ByteView> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  Wide hash;
  crypto_hash_sha512_final(&state, hash.data());
  return hash;
}

std::array<std::uint8_t, 32> reduced(const Wide& number) {
  std::array<std::uint8_t, 32> scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), number.data());
  return scalar;
}

}  // namespace

QuickSigner::QuickSigner(const ledger::SigningKey& throwaway) : public_key_{throwaway.public_key()} {
  const ledger::Seed seed = throwaway.seed();
  Wide pruned = sha512({seed});
  std::fill(pruned.begin() + 32, pruned.end(), 0);
  pruned[0] &= 0xf8;
  pruned[31] = (pruned[31] & 0x7f) | 0x40;
  secret_ = reduced(pruned);

  for (std::uint8_t index = 0; index < kNonces; ++index) {
    const std::array number{index};
    Nonce& nonce = nonces_.emplace_back(Nonce{.secret = reduced(sha512({seed, number}))});
    TALLYRUN_CHECK(crypto_scalarmult_ed25519_base_noclamp(nonce.point.data(), nonce.secret.data()) == 0);
  }
}

ledger::Signature QuickSigner::operator()(const ledger::Digest& digest) const {
  const Nonce& nonce = nonces_[digest.front() % kNonces];
  const Scalar challenge = reduced(sha512({nonce.point, public_key_, digest}));
  Scalar product;
  crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), secret_.data());
  ledger::Signature signature;
  std::ranges::copy(nonce.point, signature.begin());
  crypto_core_ed25519_scalar_add(&signature[nonce.point.size()], nonce.secret.data(), product.data());
  return signature;
}

}  // namespace tallyrun::lab
