// The server's side of mutual TLS.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

#include "absl/status/statusor.h"
#include "absl/time/time.h"

namespace tallyrun::api {

struct TlsFiles {
  std::filesystem::path certificate, key, client_ca;

  bool empty() const { return certificate.empty() && key.empty() && client_ca.empty(); }
};

// When the node's certificate and one of its clients' authorities both hold.
struct Validity {
  absl::Time from = absl::InfinitePast(), until = absl::InfiniteFuture();

  // Fails with the reason why no client can connect at that time.
  absl::Status check(absl::Time now) const;
};

struct Tls {
  std::shared_ptr<SSL_CTX> context;
  std::string authorities;  // the text of `client_ca`
  Validity validity;

  static absl::StatusOr<Tls> load(const TlsFiles& files);
};

// Empty unless it has exactly one.
std::string common_name_of(const X509* certificate);
std::string common_name_of(const X509_NAME* subject);

}  // namespace tallyrun::api
