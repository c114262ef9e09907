#include "net/seal.h"

#include "base/codec.h"

namespace tallyrun::net {

std::optional<SealHeader> read_seal_header(ByteView sealed) {
  if (sealed.size() < kSealBytes) return std::nullopt;
  Reader reader{sealed};
  return SealHeader{.sender = MemberId{reader.fixed<std::uint16_t>()},
                    .key_number = reader.fixed<std::uint8_t>(),
                    .counter = reader.fixed<std::uint32_t>()};
}

void Cipher::seal(const DatagramKey& key, SealHeader header, ByteView plaintext, std::uint8_t* sealed) {
  std::memcpy(sealed, &header.sender, 2);
  sealed[2] = header.key_number;
  std::memcpy(sealed + 3, &header.counter, 4);
  gcm_->encrypt(begin(key, sealed), plaintext, sealed + kSealHeaderBytes);
}

bool Cipher::open(const DatagramKey& key, ByteView sealed, std::uint8_t* plaintext) {
  return sealed.size() >= kSealBytes &&
         gcm_->decrypt(begin(key, sealed.data()), sealed.subspan(kSealHeaderBytes), plaintext);
}

Gcm::Nonce Cipher::begin(const DatagramKey& key, const std::uint8_t* header) {
  if (key_ != key) {
    key_ = key;
    gcm_->set_key(key.secret);
  }
  Gcm::Nonce nonce;
  std::memcpy(nonce.data(), key.salt.data(), key.salt.size());
  std::memcpy(nonce.data() + key.salt.size(), header, kSealHeaderBytes);
  return nonce;
}

}  // namespace tallyrun::net
