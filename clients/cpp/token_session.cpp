#include "clients/cpp/token_session.h"

#include <fmt/core.h>

#include <map>
#include <mutex>

#include "base/bytes.h"
#include "base/try.h"
#include "clients/cpp/token_uri.h"
#include "ledger/keys.h"

// Last, since these define macros with everyday names.
#include <p11-kit/p11-kit.h>
#include <p11-kit/uri.h>

namespace tallyrun::client {
namespace {

using Modules = std::shared_ptr<CK_FUNCTION_LIST*[]>;  // null ends the list
using Attributes = std::vector<CK_ATTRIBUTE>;

constexpr CK_BBOOL kYes = CK_TRUE, kNo = CK_FALSE;
constexpr CK_KEY_TYPE kEdwards = CKK_EC_EDWARDS;
constexpr std::array<std::uint8_t, 5> kEd25519{0x06, 0x03, 0x2b, 0x65, 0x70};  // the OID 1.3.101.112

template <typename Content>
CK_ATTRIBUTE attribute(CK_ATTRIBUTE_TYPE type, const Content& content) {
  return {type, const_cast<Content*>(&content), sizeof content};
}

absl::Status trouble(const std::string& what) { return absl::FailedPreconditionError(what); }

absl::Status check(CK_RV result, std::string_view doing) {
  if (result == CKR_OK) return absl::OkStatus();
  return trouble(fmt::format("cannot {}: {}", doing, p11_kit_strerror(result)));
}

// The one at that path, or else all that are registered with p11-kit.
absl::StatusOr<Modules> start_modules(const char* path) {
  if (path == nullptr) {
    CK_FUNCTION_LIST** const all = p11_kit_modules_load_and_initialize(0);
    if (all == nullptr) return trouble("cannot load the registered modules; name one with module-path");
    return Modules{all, p11_kit_modules_finalize_and_release};
  }
  CK_FUNCTION_LIST* const one = p11_kit_module_load(path, 0);
  if (one == nullptr) return trouble("cannot load the library that module-path names");
  if (absl::Status started = check(p11_kit_module_initialize(one), "start its module"); !started.ok()) {
    p11_kit_module_release(one);
    return started;
  }
  return Modules{new CK_FUNCTION_LIST* [2] { one, nullptr },
                 [](CK_FUNCTION_LIST** list) {
                   p11_kit_module_finalize(list[0]);
                   p11_kit_module_release(list[0]);
                   delete[] list;
                 }};
}

absl::StatusOr<Modules> running_modules(const char* path) {
  struct Running {
    std::mutex mutex;
    std::map<std::string, Modules> by_path;
  };
  static Running& running = *new Running;  // a key may sign as the program exits
  const std::lock_guard lock{running.mutex};
  Modules& modules = running.by_path[path == nullptr ? "" : path];
  if (modules != nullptr) return modules;
  const absl::StatusOr<Modules> started = start_modules(path);
  TALLYRUN_TRY(started);
  // This runs before whatever the module has left to do at the exit.
  std::atexit([] {
    const std::lock_guard last_lock{running.mutex};
    running.by_path.clear();
  });
  return modules = *started;
}

struct Token {
  CK_FUNCTION_LIST* module;
  CK_SLOT_ID slot;
  CK_FLAGS traits;
};

std::vector<CK_SLOT_ID> filled_slots(const CK_FUNCTION_LIST& library) {
  CK_ULONG filled = 0;
  if (library.C_GetSlotList(CK_TRUE, nullptr, &filled) != CKR_OK) return {};
  std::vector<CK_SLOT_ID> slots(filled);
  if (library.C_GetSlotList(CK_TRUE, slots.data(), &filled) != CKR_OK) return {};
  slots.resize(filled);
  return slots;
}

bool is_named_module(P11KitUri* uri, CK_FUNCTION_LIST* library) {
  if (const char* const wanted = p11_kit_uri_get_module_name(uri)) {
    const std::unique_ptr<char, decltype(&std::free)> name{p11_kit_module_get_name(library), std::free};
    if (!name || std::string_view{name.get()} != wanted) return false;
  }
  CK_INFO info{};
  return library->C_GetInfo(&info) == CKR_OK && p11_kit_uri_match_module_info(uri, &info) != 0;
}

bool is_named_slot(P11KitUri* uri, const CK_FUNCTION_LIST& library, CK_SLOT_ID slot) {
  const CK_SLOT_ID wanted = p11_kit_uri_get_slot_id(uri), any_slot = ~CK_SLOT_ID{0};
  CK_SLOT_INFO info{};
  return (wanted == any_slot || wanted == slot) && library.C_GetSlotInfo(slot, &info) == CKR_OK &&
         p11_kit_uri_match_slot_info(uri, &info) != 0;
}

std::vector<Token> tokens_that_match(P11KitUri* uri, CK_FUNCTION_LIST** modules) {
  std::vector<Token> tokens;
  for (; *modules != nullptr; ++modules) {
    if (!is_named_module(uri, *modules)) continue;
    for (const CK_SLOT_ID slot : filled_slots(**modules)) {
      CK_TOKEN_INFO info{};
      if (is_named_slot(uri, **modules, slot) && (*modules)->C_GetTokenInfo(slot, &info) == CKR_OK &&
          (info.flags & CKF_TOKEN_INITIALIZED) != 0 && p11_kit_uri_match_token_info(uri, &info) != 0)
        tokens.push_back({*modules, slot, info.flags});
    }
  }
  return tokens;
}

class Session {
 public:
  Session() = default;
  Session(const Session&) = delete;
  ~Session() {
    if (handle_ != CK_INVALID_HANDLE) module_->C_CloseSession(handle_);
  }

  absl::StatusOr<std::string> take(TokenStep step, std::string text) {
    switch (step) {
      case TokenStep::kOpen:
        return open(text, CKF_SERIAL_SESSION);
      case TokenStep::kOpenToWrite:
        return open(text, CKF_SERIAL_SESSION | CKF_RW_SESSION);
      case TokenStep::kLogIn:
        return log_in(bytes_of(text), text.size());
      case TokenStep::kLogInByPad:
        return log_in(nullptr, 0);
      case TokenStep::kGenerateKey:
        TALLYRUN_TRY(generate());
        return "";
      case TokenStep::kFindKey:
        return find_key();
      case TokenStep::kSign:
        break;
    }
    return sign(text);
  }

 private:
  static CK_BYTE* bytes_of(std::string& text) { return reinterpret_cast<CK_BYTE*>(text.data()); }

  absl::StatusOr<std::string> open(std::string_view uri, CK_FLAGS mode) {
    absl::StatusOr<TokenUri> parsed = parse_token_uri(uri);
    TALLYRUN_TRY(parsed);
    uri_ = *std::move(parsed);
    const absl::StatusOr<Token> token = find_token();
    TALLYRUN_TRY(token);
    module_ = token->module;
    TALLYRUN_TRY(
        check(module_->C_OpenSession(token->slot, mode, nullptr, nullptr, &handle_), "open a session"));
    Login login =
        (token->traits & CKF_PROTECTED_AUTHENTICATION_PATH) != 0 ? Login::kByPinOrPad : Login::kByPin;
    if ((token->traits & CKF_LOGIN_REQUIRED) == 0) login = Login::kNone;
    return std::string(1, static_cast<char>(login));
  }

  absl::StatusOr<Token> find_token() {
    const absl::StatusOr<Modules> modules = running_modules(p11_kit_uri_get_module_path(uri_.get()));
    TALLYRUN_TRY(modules);
    modules_ = *modules;
    const std::vector<Token> tokens = tokens_that_match(uri_.get(), modules_.get());
    if (tokens.empty())
      return absl::NotFoundError("it is not present; connect it, or check the URI and its module");
    // The PIN must not be spent on the wrong one.
    if (tokens.size() > 1) return trouble("several tokens match; name one with token= or serial=");
    return tokens[0];
  }

  absl::StatusOr<std::string> log_in(CK_UTF8CHAR* pin, CK_ULONG size) {
    const CK_RV result = module_->C_Login(handle_, CKU_USER, pin, size);
    if (result == CKR_PIN_INCORRECT || result == CKR_PIN_LEN_RANGE)
      return absl::UnauthenticatedError("the PIN is wrong");
    if (result != CKR_USER_ALREADY_LOGGED_IN) TALLYRUN_TRY(check(result, "log in"));
    return "";
  }

  absl::StatusOr<std::string> find_key() {
    CK_OBJECT_HANDLE public_key = CK_INVALID_HANDLE;
    TALLYRUN_TRY(find_one(CKO_PRIVATE_KEY, private_key_));
    TALLYRUN_TRY(find_one(CKO_PUBLIC_KEY, public_key));
    // Tokens give it bare, or after the two bytes that begin an octet string of DER.
    constexpr std::size_t kKeyBytes = sizeof(ledger::PublicKey);
    std::array<char, kKeyBytes + 2> point{};
    CK_ATTRIBUTE wanted = attribute(CKA_EC_POINT, point);
    if (module_->C_GetAttributeValue(handle_, public_key, &wanted, 1) != CKR_OK ||
        wanted.ulValueLen < kKeyBytes)
      return trouble("the key is not Ed25519");
    return std::string{&point[wanted.ulValueLen - kKeyBytes], kKeyBytes};
  }

  absl::StatusOr<std::string> sign(std::string& digest) {
    CK_MECHANISM eddsa{CKM_EDDSA};
    std::string signature(sizeof(ledger::Signature), '\0');
    CK_ULONG size = signature.size();
    TALLYRUN_TRY(check(module_->C_SignInit(handle_, &eddsa, private_key_), "sign"));
    TALLYRUN_TRY(
        check(module_->C_Sign(handle_, bytes_of(digest), digest.size(), bytes_of(signature), &size), "sign"));
    return signature;
  }

  // What the URI says of both halves of the key, and `more`.
  Attributes named(Attributes more) const {
    for (const CK_ATTRIBUTE_TYPE type : {CKA_LABEL, CKA_ID}) {
      if (const CK_ATTRIBUTE* const given = p11_kit_uri_get_attribute(uri_.get(), type))
        more.push_back(*given);
    }
    return more;
  }

  // Two at most.
  absl::StatusOr<std::vector<CK_OBJECT_HANDLE>> find(Attributes wanted) {
    std::vector<CK_OBJECT_HANDLE> objects(2);
    CK_ULONG found = 0;
    TALLYRUN_TRY(check(module_->C_FindObjectsInit(handle_, wanted.data(), wanted.size()), "search"));
    TALLYRUN_TRY(check(module_->C_FindObjects(handle_, objects.data(), objects.size(), &found), "search"));
    TALLYRUN_TRY(check(module_->C_FindObjectsFinal(handle_), "search"));
    objects.resize(found);
    return objects;
  }

  absl::Status find_one(CK_OBJECT_CLASS half, CK_OBJECT_HANDLE& object) {
    const auto objects = find(named({attribute(CKA_CLASS, half), attribute(CKA_KEY_TYPE, kEdwards)}));
    TALLYRUN_TRY(objects);
    if (objects->size() > 1) return trouble("several keys match; name one with object= or id=");
    if (objects->empty())
      return trouble(
          fmt::format("it has no such {} Ed25519 key", half == CKO_PUBLIC_KEY ? "public" : "private"));
    object = objects->front();
    return absl::OkStatus();
  }

  absl::Status generate() {
    if (named({}).empty()) return trouble("name the new key with object=");
    const auto present = find(named({}));
    TALLYRUN_TRY(present);
    if (!present->empty()) return trouble("it has a key of that name already");
    Attributes shown =
        named({attribute(CKA_TOKEN, kYes), attribute(CKA_VERIFY, kYes), attribute(CKA_EC_PARAMS, kEd25519)});
    Attributes kept =
        named({attribute(CKA_TOKEN, kYes), attribute(CKA_SIGN, kYes), attribute(CKA_PRIVATE, kYes),
               attribute(CKA_SENSITIVE, kYes), attribute(CKA_EXTRACTABLE, kNo)});
    CK_MECHANISM generation{CKM_EC_EDWARDS_KEY_PAIR_GEN};
    CK_OBJECT_HANDLE public_half = CK_INVALID_HANDLE;
    return check(module_->C_GenerateKeyPair(handle_, &generation, shown.data(), shown.size(), kept.data(),
                                            kept.size(), &public_half, &private_key_),
                 "make an Ed25519 key");
  }

  TokenUri uri_{nullptr, nullptr};
  Modules modules_;
  CK_FUNCTION_LIST* module_ = nullptr;
  CK_SESSION_HANDLE handle_ = CK_INVALID_HANDLE;
  CK_OBJECT_HANDLE private_key_ = CK_INVALID_HANDLE;
};

}  // namespace

TokenSession session_in_this_process() {
  return [session = std::make_shared<Session>()](TokenStep step, std::string_view text) {
    return session->take(step, std::string{text});
  };
}

}  // namespace tallyrun::client
