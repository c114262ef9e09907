#include "lab/load/payloads.h"

#include <array>
#include <bit>

#include "net/gcm.h"

namespace tallyrun::lab {
namespace {

constexpr std::size_t kPieceBytes = 8192;  // stays in the first-level cache
alignas(64) constexpr std::array<std::uint8_t, kPieceBytes> kZeros{};

// Its key stream comes faster than that of OpenSSL's counter mode, even with the tag that we throw away.
net::Gcm& cipher_for(std::uint64_t seed) {
  thread_local const std::unique_ptr<net::Gcm> cipher = net::fastest_gcm();
  thread_local std::optional<std::uint64_t> keyed;
  if (std::exchange(keyed, seed) != seed)
    cipher->set_key(std::bit_cast<net::Gcm::Key>(std::array<std::uint64_t, 2>{seed, 0}));
  return *cipher;
}

}  // namespace

ByteView Payloads::mixed(std::size_t origin, Serial serial, std::size_t size, std::size_t at,
                         const std::uint8_t* piece) const {
  alignas(64) thread_local std::array<std::uint8_t, kPieceBytes + net::Gcm::kTagBytes> mix;
  const std::array<std::uint32_t, 3> words{static_cast<std::uint32_t>(origin << 16 | at / kPieceBytes),
                                           serial, static_cast<std::uint32_t>(size)};
  const std::size_t bytes = std::min(kPieceBytes, size - at);
  cipher_for(seed_).encrypt(std::bit_cast<net::Gcm::Nonce>(words), {piece, bytes}, mix.data());
  return {mix.data(), bytes};
}

void Payloads::fill(std::size_t origin, Serial serial, MutableByteView payload) const {
  for (std::size_t at = 0; at < payload.size(); at += kPieceBytes) {
    const ByteView right = mixed(origin, serial, payload.size(), at, kZeros.data());
    std::memcpy(&payload[at], right.data(), right.size());
  }
}

// The right bytes cancel the key stream. This way they come from memory while the cipher works.
bool Payloads::match(std::size_t origin, Serial serial, ByteView payload) const {
  for (std::size_t at = 0; at < payload.size(); at += kPieceBytes) {
    const ByteView difference = mixed(origin, serial, payload.size(), at, &payload[at]);
    if (std::memcmp(difference.data(), kZeros.data(), difference.size()) != 0) return false;
  }
  return !payload.empty();
}

}  // namespace tallyrun::lab
