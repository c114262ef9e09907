// A producer's or a governor's key, in a file or on a token.
#pragma once

#include "ledger/key_file.h"

namespace tallyrun::client {

// Cheap to copy, and safe to use from any thread.
class Signer {
 public:
  using Sign = std::function<absl::StatusOr<ledger::Signature>(const ledger::Digest&)>;

  // `name` is a key file, or a PKCS#11 URI (RFC 7512): "pkcs11:token=bank;object=ledger?pin-source=/run/pin".
  // No error repeats the URI, since it may hold the PIN.
  static absl::StatusOr<Signer> open(const std::string& name, const ledger::AskSecret& ask = {});
  // Makes a new key there, and never replaces one. A token does not give the secret out.
  static absl::StatusOr<Signer> generate(const std::string& name, const ledger::AskSecret& ask = {});

  Signer(const ledger::SigningKey& key);  // NOLINT(google-explicit-constructor)
  // For a key that is kept in some other way.
  Signer(const ledger::PublicKey& public_key, Sign sign) : public_key_{public_key}, sign_{std::move(sign)} {}

  const ledger::PublicKey& public_key() const { return public_key_; }
  // FAILED_PRECONDITION while the token is away. Each call looks for it again.
  absl::StatusOr<ledger::Signature> sign(const ledger::Digest& digest) const { return sign_(digest); }

 private:
  ledger::PublicKey public_key_;
  Sign sign_;
};

inline bool is_on_token(std::string_view name) { return ledger::is_token_uri(name); }

}  // namespace tallyrun::client
