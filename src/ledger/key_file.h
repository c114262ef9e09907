// Keys in files: 64 hexadecimal digits, or PEM as `openssl genpkey -algorithm ed25519` writes it.
#pragma once

#include <functional>

#include "ledger/keys.h"

namespace tallyrun::ledger {

// Gets a passphrase or a PIN from the user. Nothing if nobody is there.
using AskSecret = std::function<std::optional<std::string>(const std::string& prompt)>;

bool is_token_uri(std::string_view text);
// Where `text` may go on with a PIN, from `at` on, or `npos`: within a PKCS#11 URI, however mistyped.
std::size_t find_possible_pin(std::string_view text, std::size_t at = 0);

// Also takes PEM that is encrypted.
absl::StatusOr<SigningKey> read_key_file(const std::filesystem::path& path, const AskSecret& ask);

// Whether any secret key has these bytes as its public half.
[[nodiscard]] bool is_public_half(const PublicKey& key);

std::optional<PublicKey> public_key_in_pem(std::string_view text);
std::string to_pem(const PublicKey& key);

// For its owner only, durable, and never overwritten.
absl::Status write_secret_file(const std::filesystem::path& path, std::string_view text);

}  // namespace tallyrun::ledger
