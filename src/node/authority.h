// A member's own certificate authority, for TLS between its node and its clients. All texts are PEM.
#pragma once

#include "absl/time/time.h"
#include "base/time.h"
#include "ledger/pem.h"
#include "ledger/roster.h"
#include "node/config.h"

namespace tallyrun::node {

// The name under which commands call the node from its own machine.
inline constexpr std::string_view kOperatorName = "operator";
inline constexpr int kCertificateDays = 825;

struct CertificateRequest {
  std::string name;
  ledger::Ssl<EVP_PKEY> key;
};

// Writes a new key, and returns a request (PKCS #10) to certify it.
absl::StatusOr<std::string> make_request(const std::string& name, const std::filesystem::path& key_file);
// Nothing unless it is signed by its key, and has one common name. All else that it asks for is ignored.
std::optional<CertificateRequest> parse_request(std::string_view text);

class Authority {
 public:
  // Names the files that `create` and `certify_own` write, and gives the operator every role.
  static void configure(Config& config);
  static std::vector<std::filesystem::path> missing_files(const Config& config);
  // Its certificate is gone, and a new one would disown no certificate that is left here.
  static bool is_lost(const Config& config);
  // With the old key, if that is left.
  static absl::StatusOr<Authority> create(const Config& config, const std::string& member);
  static absl::StatusOr<Authority> open(const Config& config);

  // The client's certificate, followed by the authority's.
  std::string certify(const CertificateRequest& request, int days) const;
  // Makes the node's and the operator's certificates last for so long from now. One that is missing is made.
  // The node's gains these names and addresses.
  absl::Status certify_own(const Config& config, const Names& hosts, int days) const;

 private:
  struct Leaf {
    std::filesystem::path file, key_file;
    std::string name;
    const char* usage = nullptr;
    Names hosts;
  };

  absl::Status issue(const Leaf& leaf, int days) const;
  absl::Status renew(const Leaf& leaf, int days) const;
  std::string with_chain(const std::string& certificate) const;
  std::string sign(X509* certificate, int days) const;
  ledger::Ssl<X509> draft_leaf(const std::string& name, EVP_PKEY* key, const char* usage) const;

  ledger::Ssl<EVP_PKEY> key_;
  ledger::Ssl<X509> certificate_;
};

// Of the first certificate in the file.
absl::StatusOr<absl::Time> expiry_of(const std::filesystem::path& file);
// Likewise.
bool names_host(const std::filesystem::path& file, const std::string& host);

// Those of its addresses in the roster, by which its clients may call it too.
Names hosts_of(const ledger::Member& member);

}  // namespace tallyrun::node
