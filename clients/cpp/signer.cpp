#include "clients/cpp/signer.h"

#include "base/try.h"
#include "clients/cpp/token.h"

namespace tallyrun::client {

Signer::Signer(const ledger::SigningKey& key)
    : Signer{key.public_key(), [key](const ledger::Digest& digest) { return key.sign(digest); }} {}

absl::StatusOr<Signer> Signer::open(const std::string& name, const ledger::AskSecret& ask) {
  if (is_on_token(name)) return signer_on_token(name, ask, TokenKey::kExisting);
  return ledger::read_key_file(name, ask);
}

absl::StatusOr<Signer> Signer::generate(const std::string& name, const ledger::AskSecret& ask) {
  if (is_on_token(name)) return signer_on_token(name, ask, TokenKey::kNew);
  const auto key = ledger::SigningKey::generate();
  TALLYRUN_TRY(ledger::write_key_file(name, key));
  return Signer{key};
}

}  // namespace tallyrun::client
