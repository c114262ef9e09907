// A sealed datagram:   sender (2) | key number (1) | counter (4) | ciphertext | tag (16)
//
// The cipher is AES-128-GCM. Its nonce is the key's salt followed by the header, so the tag covers the
// header too, and no nonce repeats while no counter does.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/codec.h"
#include "base/ids.h"
#include "net/gcm.h"

namespace tallyrun::net {

inline constexpr std::size_t kSealHeaderBytes = 7;
inline constexpr std::size_t kSealTagBytes = Gcm::kTagBytes;
inline constexpr std::size_t kSealBytes = kSealHeaderBytes + kSealTagBytes;

// For one direction between two members.
struct DatagramKey {
  Gcm::Key secret{};
  std::array<std::uint8_t, 5> salt{};

  bool operator==(const DatagramKey&) const = default;
};

struct SealHeader {
  MemberId sender{};
  std::uint8_t key_number = 0;
  std::uint32_t counter = 0;
};

// Nothing if the datagram is too short to have a seal.
inline std::optional<SealHeader> read_seal_header(ByteView sealed) {
  if (sealed.size() < kSealBytes) return std::nullopt;
  const auto packed = Reader{sealed}.fixed<std::uint64_t>();
  return SealHeader{.sender = MemberId{static_cast<std::uint16_t>(packed)},
                    .key_number = static_cast<std::uint8_t>(packed >> 16),
                    .counter = static_cast<std::uint32_t>(packed >> 24)};
}

// Belongs to a thread, not to a key, so that any thread can take any datagram. Changing keys costs a
// fraction of the system call that each datagram needs anyway.
class Cipher {
 public:
  // Writes plaintext.size() + kSealBytes bytes.
  void seal(const DatagramKey& key, SealHeader header, ByteView plaintext, std::uint8_t* sealed);
  // Writes sealed.size() - kSealBytes bytes, which mean nothing unless it returns true.
  [[nodiscard]] bool open(const DatagramKey& key, ByteView sealed, std::uint8_t* plaintext);

 private:
  Gcm::Nonce begin(const DatagramKey& key, const std::uint8_t* sealed);

  std::unique_ptr<Gcm> gcm_ = fastest_gcm();
  std::optional<DatagramKey> key_;
  std::uint64_t salt_ = 0;
};

}  // namespace tallyrun::net
