#include "ed25519/challenge.h"

#include <sodium.h>

#include <algorithm>

#include "ed25519/equation.h"

namespace tallyrun::ed25519 {
namespace {

constexpr std::size_t kLanes = 8;

Preimage preimage_of(const Claim& claim) {
  return std::bit_cast<Preimage>(
      std::array{std::bit_cast<std::array<Key, 2>>(claim.signature)[0], claim.key, claim.message});
}

Hash hash_of(const Preimage& preimage) {
  Hash hash;
  crypto_hash_sha512(reinterpret_cast<std::uint8_t*>(hash.data()),
                     reinterpret_cast<const std::uint8_t*>(preimage.data()), sizeof preimage);
  return hash;
}

Words reduced(const Hash& hash) {
  Words rest;
  crypto_core_ed25519_scalar_reduce(reinterpret_cast<std::uint8_t*>(rest.data()),
                                    reinterpret_cast<const std::uint8_t*>(hash.data()));
  return rest;
}

}  // namespace

void find_challenges(std::span<const Claim> claims, std::span<Words> challenges) {
  std::size_t done = 0;
  while (claims.size() - done > 1 && has_eight_lanes()) {
    const std::size_t count = std::min(claims.size() - done, kLanes);
    std::array<Preimage, kLanes> preimages{};
    std::ranges::transform(claims.subspan(done, count), preimages.begin(), preimage_of);
    const std::array<Hash, kLanes> hashes = hash_in_eight_lanes(preimages);
    for (std::size_t lane = 0; lane < count; ++lane) challenges[done++] = reduced(hashes[lane]);
  }
  for (; done < claims.size(); ++done) challenges[done] = reduced(hash_of(preimage_of(claims[done])));
}

}  // namespace tallyrun::ed25519
