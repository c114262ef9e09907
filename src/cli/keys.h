// Keys as the command line names them.
#pragma once

#include "clients/cpp/signer.h"

namespace tallyrun::cli {

// Without echo. Nothing if there is no terminal.
std::optional<std::string> ask_at_terminal(const std::string& prompt);

// 64 digits, or a file in PEM.
absl::StatusOr<ledger::PublicKey> read_public_key(const std::string& text);

// The file that is locked while the key is in use, and beside which its signing log lies. For a key on a
// token, it is an empty one in the user's state directory.
absl::StatusOr<std::filesystem::path> file_for_key(const std::string& name, const client::Signer& signer);

// A URI that was given in the wrong place may come back in any message, with its PIN.
std::string without_token_uris(const std::string& message);

}  // namespace tallyrun::cli
