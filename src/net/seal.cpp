#include "net/seal.h"

namespace tallyrun::net {

void Cipher::seal(const DatagramKey& key, SealHeader header, ByteView plaintext, std::uint8_t* sealed) {
  const std::uint64_t packed =
      index_of(header.sender) | std::uint64_t{header.key_number} << 16 | std::uint64_t{header.counter} << 24;
  std::memcpy(sealed, &packed, sizeof packed);  // the last byte is written over
  gcm_->encrypt(begin(key, sealed), plaintext, sealed + kSealHeaderBytes);
}

bool Cipher::open(const DatagramKey& key, ByteView sealed, std::uint8_t* plaintext) {
  return sealed.size() >= kSealBytes &&
         gcm_->decrypt(begin(key, sealed.data()), sealed.subspan(kSealHeaderBytes), plaintext);
}

Gcm::Nonce Cipher::begin(const DatagramKey& key, const std::uint8_t* sealed) {
  if (key_ != key) {
    key_ = key;
    std::memcpy(&salt_, key.salt.data(), key.salt.size());
    gcm_->set_key(key.secret);
  }
  // In whole words: reading one that was written in parts waits until the last datagram has been stored.
  std::uint64_t packed = 0;
  std::memcpy(&packed, sealed, sizeof packed);
  const std::array words{salt_ | packed << 40, packed >> 24};
  Gcm::Nonce nonce;
  std::memcpy(nonce.data(), words.data(), nonce.size());
  return nonce;
}

}  // namespace tallyrun::net
