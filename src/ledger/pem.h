// OpenSSL's objects, to and from PEM.
#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>

#include <memory>
#include <string>

#include "base/check.h"

namespace tallyrun::ledger {

struct FreeSsl {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_REQ* request) const { X509_REQ_free(request); }
};
template <typename Object>
using Ssl = std::unique_ptr<Object, FreeSsl>;

// Null if the text has none: from_pem(text, PEM_read_bio_X509).
template <typename Object>
Ssl<Object> from_pem(std::string_view text, Object* (*read)(BIO*, Object**, pem_password_cb*, void*),
                     std::string passphrase = "") {
  const Ssl<BIO> in{BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))};
  Ssl<Object> object{in ? read(in.get(), nullptr, nullptr, passphrase.data()) : nullptr};
  ERR_clear_error();
  return object;
}

std::string pem_by(auto write, auto... arguments) {
  const Ssl<BIO> out{BIO_new(BIO_s_mem())};
  TALLYRUN_CHECK(out && write(out.get(), arguments...) == 1);
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(out.get(), &text));
  return {text, size};
}

}  // namespace tallyrun::ledger
