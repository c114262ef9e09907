// The server's side of mutual TLS.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

#include "absl/status/statusor.h"

namespace tallyrun::api {

struct TlsFiles {
  std::filesystem::path certificate, key, client_ca;

  bool empty() const { return certificate.empty() && key.empty() && client_ca.empty(); }
};

struct Tls {
  std::shared_ptr<SSL_CTX> context;
  std::string authorities;  // the text of `client_ca`

  static absl::StatusOr<Tls> load(const TlsFiles& files);
};

// Empty unless it has exactly one.
std::string common_name_of(const X509* certificate);
std::string common_name_of(const X509_NAME* subject);

}  // namespace tallyrun::api
