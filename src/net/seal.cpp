#include "net/seal.h"

#include <openssl/evp.h>

#include "base/codec.h"

namespace tallyrun::net {

std::optional<SealHeader> read_seal_header(ByteView sealed) {
  if (sealed.size() < kSealBytes) return std::nullopt;
  Reader reader{sealed};
  return SealHeader{.sender = MemberId{reader.fixed<std::uint16_t>()},
                    .key_number = reader.fixed<std::uint8_t>(),
                    .counter = reader.fixed<std::uint32_t>()};
}

Cipher::Cipher() : context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free} {
  TALLYRUN_CHECK(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr) == 1);
}

void Cipher::seal(const DatagramKey& key, SealHeader header, ByteView plaintext, std::uint8_t* sealed) {
  std::memcpy(sealed, &header.sender, 2);
  sealed[2] = header.key_number;
  std::memcpy(sealed + 3, &header.counter, 4);
  begin(key, sealed, Direction::kSeal);

  std::uint8_t* const body = sealed + kSealHeaderBytes;
  std::uint8_t* const tag = body + plaintext.size();
  int written = 0;
  TALLYRUN_CHECK(EVP_EncryptUpdate(context_.get(), body, &written, plaintext.data(),
                                   static_cast<int>(plaintext.size())) &&
                 EVP_EncryptFinal_ex(context_.get(), tag, &written) &&
                 EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kSealTagBytes, tag));
}

bool Cipher::open(const DatagramKey& key, ByteView sealed, std::uint8_t* plaintext) {
  if (sealed.size() < kSealBytes) return false;
  begin(key, sealed.data(), Direction::kOpen);

  const ByteView body = sealed.subspan(kSealHeaderBytes, sealed.size() - kSealBytes);
  auto* const tag = const_cast<std::uint8_t*>(sealed.last(kSealTagBytes).data());
  int written = 0;
  return EVP_DecryptUpdate(context_.get(), plaintext, &written, body.data(), static_cast<int>(body.size())) ==
             1 &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kSealTagBytes, tag) == 1 &&
         EVP_DecryptFinal_ex(context_.get(), plaintext + written, &written) == 1;
}

void Cipher::begin(const DatagramKey& key, const std::uint8_t* header, Direction direction) {
  std::array<std::uint8_t, 12> nonce;
  std::memcpy(nonce.data(), key.salt.data(), key.salt.size());
  std::memcpy(nonce.data() + key.salt.size(), header, kSealHeaderBytes);
  const std::uint8_t* const new_secret = key_ == key ? nullptr : key.secret.data();
  TALLYRUN_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, new_secret, nonce.data(),
                                   static_cast<int>(direction)));
  key_ = key;
}

}  // namespace tallyrun::net
