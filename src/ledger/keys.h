// Ed25519 keys, for members, producers and governors alike. Only digests are ever signed.
#pragma once

#include <filesystem>
#include <optional>

#include "absl/status/statusor.h"
#include "ledger/digest.h"

namespace tallyrun::ledger {

struct PublicKey : std::array<std::uint8_t, 32> {};
using Signature = std::array<std::uint8_t, 64>;
using Seed = std::array<std::uint8_t, 32>;
using PairSecret = std::array<std::uint8_t, 16>;

class SigningKey {
 public:
  static SigningKey generate();
  explicit SigningKey(const Seed& seed);
  SigningKey(const SigningKey&) = default;
  SigningKey& operator=(const SigningKey&) = default;
  ~SigningKey();

  // RFC 8032's private key: what other libraries take.
  Seed seed() const;
  PublicKey public_key() const;
  Signature sign(const Digest& digest) const;
  // The same for both members, and known to nobody else (X25519). Nothing if `peer` is no usable key.
  std::optional<PairSecret> pair_secret(const PublicKey& peer, const NetworkId& network) const;

 private:
  std::array<std::uint8_t, 64> secret_;
};

[[nodiscard]] bool verify(const PublicKey& key, const Digest& digest, const Signature& signature);
// Whether any of `keys` signed. The first is tried first.
[[nodiscard]] bool verify(std::span<const PublicKey> keys, const Digest& digest, const Signature& signature);

// A valid key whose secret nobody can know, to take the place of `key`.
PublicKey void_key_after(const PublicKey& key);

NetworkId new_network_id();

// A key file is one line: the seed in hexadecimal. It is for its owner only, and never overwritten.
absl::StatusOr<SigningKey> read_key_file(const std::filesystem::path& path);
absl::Status write_key_file(const std::filesystem::path& path, const SigningKey& key);

}  // namespace tallyrun::ledger
