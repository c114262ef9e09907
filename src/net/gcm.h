// AES-128-GCM with no associated data, in three implementations. They write the same bytes.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace tallyrun::net {

class Gcm {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  static constexpr std::size_t kTagBytes = 16;

  virtual ~Gcm() = default;

  virtual void set_key(const Key& key) = 0;
  // Writes the ciphertext, and the tag after it.
  virtual void encrypt(const Nonce& nonce, ByteView plaintext, std::uint8_t* to) = 0;
  // `tagged` is what encrypt wrote. The plaintext means nothing unless this returns true.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, ByteView tagged, std::uint8_t* to) = 0;
};

// OpenSSL's, which runs anywhere.
std::unique_ptr<Gcm> portable_gcm();
// Our own. Null unless the processor has AVX2 and vector AES.
std::unique_ptr<Gcm> avx2_gcm();
// Intel's with AVX-512; else our own; else Intel's, which spends far less on each call than the portable one.
std::unique_ptr<Gcm> fastest_gcm();

}  // namespace tallyrun::net
