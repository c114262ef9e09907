#include "lab/load/payloads.h"

#include <array>
#include <bit>

namespace tallyrun::lab {

Payloads::Payloads(std::uint64_t seed) {
  cipher_->set_key(std::bit_cast<net::Gcm::Key>(std::array<std::uint64_t, 2>{seed, 0}));
}

ByteView Payloads::piece(std::size_t origin, Serial serial, std::size_t size, std::size_t at) {
  alignas(64) static constexpr std::array<std::uint8_t, kPieceBytes> kZeros{};
  alignas(64) thread_local std::array<std::uint8_t, kPieceBytes + net::Gcm::kTagBytes> stream;
  const std::array<std::uint32_t, 3> words{static_cast<std::uint32_t>(origin << 16 | at / kPieceBytes),
                                           serial, static_cast<std::uint32_t>(size)};
  const std::size_t bytes = std::min(kPieceBytes, size - at);
  cipher_->encrypt(std::bit_cast<net::Gcm::Nonce>(words), {kZeros.data(), bytes}, stream.data());
  return {stream.data(), bytes};
}

void Payloads::fill(std::size_t origin, Serial serial, MutableByteView payload) {
  for (std::size_t at = 0; at < payload.size(); at += kPieceBytes) {
    const ByteView right = piece(origin, serial, payload.size(), at);
    std::memcpy(&payload[at], right.data(), right.size());
  }
}

bool Payloads::match(std::size_t origin, Serial serial, ByteView payload) {
  for (std::size_t at = 0; at < payload.size(); at += kPieceBytes) {
    const ByteView right = piece(origin, serial, payload.size(), at);
    if (std::memcmp(&payload[at], right.data(), right.size()) != 0) return false;
  }
  return !payload.empty();
}

}  // namespace tallyrun::lab
