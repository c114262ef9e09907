#include "ledger/digest.h"

#include <openssl/evp.h>

namespace tallyrun::ledger {
namespace {

// Making a context touches a counter that all threads share, which takes longer than hashing a small batch.
thread_local std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> spare_context{nullptr, EVP_MD_CTX_free};

}  // namespace

Hasher::Hasher()
    : context_{spare_context ? spare_context.release() : EVP_MD_CTX_new(),
               [](EVP_MD_CTX* used) { spare_context.reset(used); }} {
  // Looking the algorithm up takes a global lock.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  TALLYRUN_CHECK(context_ && EVP_DigestInit_ex2(context_.get(), algorithm, nullptr) == 1);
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
