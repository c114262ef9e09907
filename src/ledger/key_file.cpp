#include "ledger/key_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <sstream>

#include "absl/strings/ascii.h"
#include "base/read.h"
#include "base/try.h"
#include "ledger/hex.h"
#include "ledger/pem.h"

namespace tallyrun::ledger {
namespace {

constexpr std::size_t kFileBytesMax = 64 << 10;
constexpr std::string_view kTokenScheme = "pkcs11:";

std::string first_word(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::string word;
  std::istringstream{std::string{text}} >> word;
  return word;
}

template <typename Half>
std::optional<Half> half_of(const Ssl<EVP_PKEY>& key, auto get) {
  Half half;
  std::size_t size = half.size();
  if (!key || EVP_PKEY_get_id(key.get()) != EVP_PKEY_ED25519 || get(key.get(), half.data(), &size) != 1)
    return std::nullopt;
  return half;
}

// A key cannot be made again once its public half has been handed out.
absl::Status sync_name_of(const std::filesystem::path& path, const std::string& failure) {
  const int directory = ::open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC);
  if (directory < 0) return absl::ErrnoToStatus(errno, failure);
  absl::Status status = ::fsync(directory) == 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, failure);
  ::close(directory);
  return status;
}

absl::Status check_is_no_uri(const std::filesystem::path& path) {
  if (find_possible_pin(path.native()) == std::string::npos) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "this key must be a file; only governors and producers can use PKCS#11, by a URI that begins with its "
      "scheme");
}

}  // namespace

bool is_token_uri(std::string_view text) {
  return absl::AsciiStrToLower(std::string{text}).starts_with(kTokenScheme);
}

std::size_t find_possible_pin(std::string_view text, std::size_t at) {
  const std::string lower = absl::AsciiStrToLower(std::string{text});
  const auto end_of = [&](std::string_view word) {
    const std::size_t found = lower.find(word, at);
    return found == lower.npos ? found : found + word.size();
  };
  return std::min(end_of(kTokenScheme), end_of("pin-value="));
}

absl::StatusOr<SigningKey> read_key_file(const std::filesystem::path& path) {
  return read_key_file(path, {});
}

absl::StatusOr<SigningKey> read_key_file(const std::filesystem::path& path, const AskSecret& ask) {
  TALLYRUN_TRY(check_is_no_uri(path));
  const absl::StatusOr<std::string> text = read_file(path, kFileBytesMax);
  TALLYRUN_TRY(text);
  if (const std::optional<Seed> seed = from_hex<Seed>(first_word(*text))) return SigningKey{*seed};

  const auto unfit = [&](std::string_view why) {
    return absl::InvalidArgumentError(fmt::format("{}: {}", path.string(), why));
  };
  const bool is_encrypted = text->find("ENCRYPTED") != std::string::npos;
  std::optional<std::string> passphrase;
  if (is_encrypted && ask) passphrase = ask(fmt::format("Passphrase for {}: ", path.string()));
  if (is_encrypted && !passphrase)
    return unfit("the key is encrypted, and there is nobody to ask for its passphrase");
  const Ssl<EVP_PKEY> key = from_pem(*text, PEM_read_bio_PrivateKey, passphrase.value_or(""));
  if (const std::optional<Seed> seed = half_of<Seed>(key, EVP_PKEY_get_raw_private_key))
    return SigningKey{*seed};
  if (key)
    return unfit(fmt::format("the key is {}, and must be Ed25519", EVP_PKEY_get0_type_name(key.get())));
  if (is_encrypted) return unfit("the passphrase is wrong");
  return unfit(
      "not a key file; it should hold 64 hexadecimal digits, or PEM that begins with \"-----BEGIN PRIVATE "
      "KEY-----\"");
}

std::optional<PublicKey> public_key_in_pem(std::string_view text) {
  const auto key = half_of<PublicKey>(from_pem(text, PEM_read_bio_PUBKEY), EVP_PKEY_get_raw_public_key);
  return key && is_public_half(*key) ? key : std::nullopt;
}

std::string to_pem(const PublicKey& key) {
  const Ssl<EVP_PKEY> object{EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size())};
  return pem_by(PEM_write_bio_PUBKEY, object.get());
}

absl::Status write_key_file(const std::filesystem::path& path, const SigningKey& key) {
  return write_secret_file(path, to_hex(key.seed()) + '\n');
}

absl::Status write_secret_file(const std::filesystem::path& path, std::string_view text) {
  TALLYRUN_TRY(check_is_no_uri(path));
  const std::string failure = fmt::format("cannot write the key file {}", path.string());
  const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (file < 0) return absl::ErrnoToStatus(errno, failure);
  errno = EIO;  // for a short write
  const bool written = ::write(file, text.data(), text.size()) == std::ssize(text) && ::fsync(file) == 0;
  absl::Status status = written ? absl::OkStatus() : absl::ErrnoToStatus(errno, failure);
  ::close(file);
  return status.ok() ? sync_name_of(path, failure) : status;
}

}  // namespace tallyrun::ledger
