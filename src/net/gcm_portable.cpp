#include <openssl/evp.h>

#include "net/gcm.h"

namespace tallyrun::net {
namespace {

class PortableGcm final : public Gcm {
 public:
  PortableGcm() {
    TALLYRUN_CHECK(EVP_EncryptInit_ex(context(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr) == 1);
  }

  void set_key(const Key& key) override {
    TALLYRUN_CHECK(EVP_EncryptInit_ex(context(), nullptr, nullptr, key.data(), nullptr) == 1);
  }

  void encrypt(const Nonce& nonce, ByteView plaintext, std::uint8_t* to) override {
    std::uint8_t* const tag = to + plaintext.size();
    int written = 0;
    TALLYRUN_CHECK(EVP_EncryptInit_ex(context(), nullptr, nullptr, nullptr, nonce.data()) == 1 &&
                   EVP_EncryptUpdate(context(), to, &written, plaintext.data(),
                                     static_cast<int>(plaintext.size())) == 1 &&
                   EVP_EncryptFinal_ex(context(), tag, &written) == 1 &&
                   EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  }

  bool decrypt(const Nonce& nonce, ByteView tagged, std::uint8_t* to) override {
    auto* const tag = const_cast<std::uint8_t*>(tagged.last(kTagBytes).data());
    int written = 0;
    return EVP_DecryptInit_ex(context(), nullptr, nullptr, nullptr, nonce.data()) == 1 &&
           EVP_DecryptUpdate(context(), to, &written, tagged.data(), static_cast<int>(tag - tagged.data())) ==
               1 &&
           EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
           EVP_DecryptFinal_ex(context(), to + written, &written) == 1;
  }

 private:
  EVP_CIPHER_CTX* context() { return context_.get(); }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Gcm> portable_gcm() { return std::make_unique<PortableGcm>(); }

}  // namespace tallyrun::net
