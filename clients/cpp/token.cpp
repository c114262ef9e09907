#include "clients/cpp/token.h"

#include <fmt/core.h>

#include <mutex>

#include "absl/strings/strip.h"
#include "base/read.h"
#include "base/try.h"
#include "clients/cpp/token_process.h"
#include "clients/cpp/token_uri.h"
#include "rpc/convert.h"

// Last, since it defines macros with everyday names.
#include <p11-kit/uri.h>

namespace tallyrun::client {
namespace {

absl::Status trouble(const std::string& what) { return absl::FailedPreconditionError(what); }

// A wrong PIN is not tried twice, since a few tries lock the token.
class Pin {
 public:
  explicit Pin(ledger::AskSecret ask) : ask_{std::move(ask)} {}

  absl::StatusOr<std::optional<std::string>> get(P11KitUri* uri, const std::string& token, bool has_pad) {
    if (const char* const given = p11_kit_uri_get_pin_value(uri)) {
      last_ = given;
    } else if (const char* const source = p11_kit_uri_get_pin_source(uri)) {
      const absl::StatusOr<std::string> text =
          read_file(std::string{absl::StripPrefix(source, "file:")}, 4096);
      if (!text.ok()) return absl::UnauthenticatedError("cannot read the file that pin-source names");
      // A pipe can be read only once.
      if (!text->empty())
        last_ = std::string{absl::StripAsciiWhitespace(text->substr(0, text->find_first_of("\r\n")))};
    } else if (!last_ && !has_pad && ask_) {
      last_ = ask_(fmt::format("PIN for {}: ", token));
    }
    if (!last_ && !has_pad)
      return absl::UnauthenticatedError("it needs a PIN; end the URI with ?pin-source=FILE");
    if (last_ && last_ == wrong_) return on_wrong();
    return last_;
  }

  absl::Status on_wrong() {
    wrong_ = last_;
    return absl::UnauthenticatedError("the PIN is wrong");
  }

 private:
  ledger::AskSecret ask_;
  std::optional<std::string> last_, wrong_;
};

// Up to any character after which a mistyped URI could go on with its PIN.
std::string name_of(P11KitUri* uri) {
  std::string_view label = as_text(p11_kit_uri_get_token_info(uri)->label);
  label = label.substr(0, label.find_first_of(std::string_view{"=&\0", 3}));
  label = label.substr(0, label.find_last_not_of(' ') + 1);
  return label.empty() ? "the PKCS#11 token" : fmt::format(R"(the PKCS#11 token "{}")", label);
}

// Outlasts its sessions, which end whenever the token goes away.
class Key {
 public:
  Key(std::string text, TokenUri uri, const ledger::AskSecret& ask)
      : text_{std::move(text)}, uri_{std::move(uri)}, pin_{ask} {}

  absl::StatusOr<ledger::PublicKey> open(TokenKey which) {
    TALLYRUN_TRY(wherever_it_is(which, [] { return absl::OkStatus(); }));
    return *public_key_;
  }

  absl::StatusOr<ledger::Signature> sign(const ledger::Digest& digest) {
    ledger::Signature signature{};
    TALLYRUN_TRY(wherever_it_is(TokenKey::kExisting, [&] {
      const absl::StatusOr<std::string> answer = session_(TokenStep::kSign, as_text(digest));
      TALLYRUN_TRY(answer);
      const bool fits =
          rpc::copy_exactly(*answer, signature) && ledger::verify(*public_key_, digest, signature);
      return fits ? absl::OkStatus() : trouble("its signature does not fit the public key");
    }));
    return signature;
  }

 private:
  using Work = std::function<absl::Status()>;

  // Some modules look for tokens only as they start, and only a child can start one anew.
  absl::Status wherever_it_is(TokenKey which, const Work& work) {
    const std::lock_guard lock{mutex_};
    if (session_ && work().ok()) return absl::OkStatus();
    absl::Status status = in_a_new_session(session_in_this_process(), which, work);
    const bool may_help =
        which == TokenKey::kNew ? absl::IsNotFound(status) : !absl::IsUnauthenticated(status);
    if (!status.ok() && may_help) {
      if (TokenSession apart = session_in_a_child()) status = in_a_new_session(std::move(apart), which, work);
    }
    return status.ok() ? status : trouble(fmt::format("{}: {}", name_, std::string{status.message()}));
  }

  absl::Status in_a_new_session(TokenSession session, TokenKey which, const Work& work) {
    session_ = std::move(session);
    absl::Status status = find_key(which);
    if (status.ok()) status = work();
    if (!status.ok()) session_ = nullptr;
    return status;
  }

  absl::Status find_key(TokenKey which) {
    const auto login = session_(which == TokenKey::kNew ? TokenStep::kOpenToWrite : TokenStep::kOpen, text_);
    TALLYRUN_TRY(login);
    TALLYRUN_TRY(log_in(static_cast<Login>((*login)[0])));
    if (which == TokenKey::kNew) TALLYRUN_TRY(session_(TokenStep::kGenerateKey, {}));
    const absl::StatusOr<std::string> key = session_(TokenStep::kFindKey, {});
    TALLYRUN_TRY(key);
    if (!public_key_ && !rpc::copy_exactly(*key, public_key_.emplace()))
      return trouble("the key is not Ed25519");
    return absl::OkStatus();
  }

  absl::Status log_in(Login login) {
    if (login == Login::kNone) return absl::OkStatus();
    const absl::StatusOr<std::optional<std::string>> pin =
        pin_.get(uri_.get(), name_, login == Login::kByPinOrPad);
    TALLYRUN_TRY(pin);
    const absl::Status status =
        session_(*pin ? TokenStep::kLogIn : TokenStep::kLogInByPad, pin->value_or("")).status();
    return absl::IsUnauthenticated(status) ? pin_.on_wrong() : status;
  }

  const std::string text_;
  const TokenUri uri_;
  const std::string name_ = name_of(uri_.get());
  std::mutex mutex_;
  std::optional<ledger::PublicKey> public_key_;
  Pin pin_;
  TokenSession session_;
};

}  // namespace

absl::StatusOr<Signer> signer_on_token(const std::string& uri, const ledger::AskSecret& ask, TokenKey which) {
  absl::StatusOr<TokenUri> parsed = parse_token_uri(uri);
  TALLYRUN_TRY(parsed);
  const auto key = std::make_shared<Key>(uri, *std::move(parsed), ask);
  const absl::StatusOr<ledger::PublicKey> public_key = key->open(which);
  TALLYRUN_TRY(public_key);
  return Signer{*public_key, [key](const ledger::Digest& digest) { return key->sign(digest); }};
}

}  // namespace tallyrun::client
