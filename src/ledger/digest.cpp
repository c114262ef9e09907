#include "ledger/digest.h"

#include <openssl/evp.h>

namespace tallyrun::ledger {

Hasher::Hasher() : context_{EVP_MD_CTX_new(), EVP_MD_CTX_free} {
  // Looking the algorithm up takes a global lock, and longer than hashing a small batch.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  TALLYRUN_CHECK(context_ && EVP_DigestInit_ex(context_.get(), algorithm, nullptr) == 1);
}

Hasher::Hasher(std::string_view domain, const NetworkId& network) : Hasher{} {
  bytes(as_bytes(domain)).bytes(network);
}

Hasher& Hasher::bytes(ByteView view) {
  TALLYRUN_CHECK(EVP_DigestUpdate(context_.get(), view.data(), view.size()) == 1);
  return *this;
}

Digest Hasher::finish() {
  Digest digest;
  TALLYRUN_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  return digest;
}

}  // namespace tallyrun::ledger
