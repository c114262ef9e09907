#include "ledger/keys.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "ed25519/verify.h"
#include "ledger/hex.h"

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

// A key cannot be made again once its public half has been handed out.
absl::Status sync_name_of(const std::filesystem::path& path, const std::string& failure) {
  const int directory = ::open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC);
  if (directory < 0) return absl::ErrnoToStatus(errno, failure);
  absl::Status status = ::fsync(directory) == 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, failure);
  ::close(directory);
  return status;
}

}  // namespace

SigningKey SigningKey::generate() { return SigningKey{random_array<Seed>()}; }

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

NetworkId new_network_id() { return random_array<NetworkId>(); }

absl::StatusOr<SigningKey> read_key_file(const std::filesystem::path& path) {
  std::ifstream file{path};
  if (!file) return absl::ErrnoToStatus(errno, fmt::format("cannot read the key file {}", path.string()));
  std::string text;
  file >> text;
  const std::optional<Seed> seed = from_hex<Seed>(text);
  if (!seed) {
    return absl::InvalidArgumentError(
        fmt::format("{}:1: not a key file; it should hold 64 hexadecimal digits", path.string()));
  }
  return SigningKey{*seed};
}

absl::Status write_key_file(const std::filesystem::path& path, const SigningKey& key) {
  const std::string failure = fmt::format("cannot write the key file {}", path.string());
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (file < 0) return absl::ErrnoToStatus(errno, failure);
  const std::string text = to_hex(key.seed()) + '\n';
  errno = EIO;  // for a short write
  const bool written = ::write(file, text.data(), text.size()) == std::ssize(text) && ::fsync(file) == 0;
  absl::Status status = written ? absl::OkStatus() : absl::ErrnoToStatus(errno, failure);
  ::close(file);
  return status.ok() ? sync_name_of(path, failure) : status;
}

}  // namespace tallyrun::ledger
