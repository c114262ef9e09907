#include "lab/load/payloads.h"

#include <array>
#include <bit>

namespace tallyrun::lab {
namespace {

constexpr std::size_t kPiece = 8192;  // stays in the first-level cache
constexpr std::array<std::uint8_t, kPiece> kZeros{};

void encrypt(EVP_CIPHER_CTX* cipher, const std::uint8_t* from, std::uint8_t* to, std::size_t size) {
  int written = 0;
  TALLYRUN_CHECK(EVP_EncryptUpdate(cipher, to, &written, from, static_cast<int>(size)) == 1);
}

}  // namespace

Payloads::Payloads(std::uint64_t seed) : cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free} {
  const auto key = std::bit_cast<std::array<std::uint8_t, 16>>(std::array<std::uint64_t, 2>{seed, 0});
  TALLYRUN_CHECK(EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ctr(), nullptr, key.data(), nullptr) == 1);
}

void Payloads::seek(std::size_t origin, Serial serial, std::size_t size) {
  // The last word is the cipher's block counter.
  const std::array<std::uint32_t, 4> words{static_cast<std::uint32_t>(origin), serial,
                                           static_cast<std::uint32_t>(size), 0};
  const auto start = std::bit_cast<std::array<std::uint8_t, 16>>(words);
  TALLYRUN_CHECK(EVP_EncryptInit_ex(cipher_.get(), nullptr, nullptr, nullptr, start.data()) == 1);
}

void Payloads::fill(std::size_t origin, Serial serial, MutableByteView payload) {
  seek(origin, serial, payload.size());
  for (std::size_t at = 0; at < payload.size(); at += kPiece) {
    encrypt(cipher_.get(), kZeros.data(), &payload[at], std::min(kPiece, payload.size() - at));
  }
}

bool Payloads::match(std::size_t origin, Serial serial, ByteView payload) {
  seek(origin, serial, payload.size());
  std::array<std::uint8_t, kPiece> plain;
  for (std::size_t at = 0; at < payload.size(); at += kPiece) {
    const std::size_t size = std::min(kPiece, payload.size() - at);
    encrypt(cipher_.get(), &payload[at], plain.data(), size);
    if (std::memcmp(plain.data(), kZeros.data(), size) != 0) return false;
  }
  return !payload.empty();
}

}  // namespace tallyrun::lab
