#pragma once

#include <array>
#include <concepts>
#include <memory>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace tallyrun::ledger {

using Digest = std::array<std::uint8_t, 32>;

// Drawn at random when a network is founded. Everything signed names it, so nothing carries over to another.
using NetworkId = std::array<std::uint8_t, 16>;

// SHA-256.
class Hasher {
 public:
  Hasher();
  // Begins with what is being hashed and where, so that no digest can pass for one of another kind.
  Hasher(std::string_view domain, const NetworkId& network);

  Hasher& bytes(ByteView view);
  template <std::unsigned_integral Integer>
  Hasher& fixed(Integer value) {
    return bytes({reinterpret_cast<const std::uint8_t*>(&value), sizeof value});
  }
  Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

inline Digest sha256(ByteView bytes) { return Hasher{}.bytes(bytes).finish(); }

}  // namespace tallyrun::ledger
