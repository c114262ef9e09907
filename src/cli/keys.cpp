#include "cli/keys.h"

#include <unistd.h>

#include <fstream>

#include "base/read.h"
#include "ledger/hex.h"

namespace tallyrun::cli {

std::optional<std::string> ask_at_terminal(const std::string& prompt) {
  // getpass would turn to standard input, which may hold payments.
  if (!std::ifstream{"/dev/tty"}) return std::nullopt;
  const char* const answer = getpass(prompt.c_str());
  return answer != nullptr && *answer != '\0' ? std::optional<std::string>{answer} : std::nullopt;
}

absl::StatusOr<ledger::PublicKey> read_public_key(const std::string& text) {
  if (const auto key = ledger::from_hex<ledger::PublicKey>(text)) {
    if (ledger::is_public_half(*key)) return *key;
    return absl::InvalidArgumentError(
        "those digits are no public key; if they are from a key file, they are its secret, and `tallyrun "
        "pubkey` prints the public half");
  }
  // The text is not repeated unless it names a file, since it may be a secret.
  const absl::StatusOr<std::string> pem = read_file(text, 64 << 10);
  if (!pem.ok()) {
    return absl::InvalidArgumentError(
        "a public key must be the 64 digits that `tallyrun keygen` printed, or a readable file in PEM");
  }
  if (const auto key = ledger::public_key_in_pem(*pem)) return *key;
  return absl::InvalidArgumentError(text + " holds no Ed25519 public key in PEM");
}

absl::StatusOr<std::filesystem::path> file_for_key(const std::string& name, const client::Signer& signer) {
  using Path = std::filesystem::path;
  if (!client::is_on_token(name)) return Path{name};
  const char *const state = secure_getenv("XDG_STATE_HOME"), *const home = secure_getenv("HOME");
  const bool has_state = state != nullptr && *state == '/';
  if (!has_state && home == nullptr)
    return absl::FailedPreconditionError("a key on a token needs HOME or XDG_STATE_HOME");
  const Path file = (has_state ? Path{state} : Path{home} / ".local/state") / "tallyrun" /
                    ledger::to_hex(signer.public_key());
  std::error_code ignored;  // the write reports it
  std::filesystem::create_directories(file.parent_path(), ignored);
  if (!std::ofstream{file, std::ios::app}) return absl::ErrnoToStatus(errno, "cannot write " + file.string());
  return file;
}

std::string without_token_uris(const std::string& message) {
  std::string shown = message;
  for (std::size_t at = 0; (at = ledger::find_possible_pin(shown, at)) != shown.npos;)
    shown.replace(at, shown.find('\n', at) - at, "... (a PKCS#11 URI does not belong there)");
  return shown;
}

}  // namespace tallyrun::cli
