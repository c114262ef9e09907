// Ed25519 keys on a PKCS#11 token, through p11-kit.
#pragma once

#include "clients/cpp/signer.h"

namespace tallyrun::client {

enum class TokenKey { kExisting, kNew };

absl::StatusOr<Signer> signer_on_token(const std::string& uri, const ledger::AskSecret& ask, TokenKey which);

}  // namespace tallyrun::client
