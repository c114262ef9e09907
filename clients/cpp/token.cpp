#include "clients/cpp/token.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/read.h"
#include "base/try.h"

// Last, since these define macros with everyday names.
#include <p11-kit/p11-kit.h>
#include <p11-kit/uri.h>

namespace tallyrun::client {
namespace {

using Uri = std::unique_ptr<P11KitUri, decltype(&p11_kit_uri_free)>;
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

// The one that the URI names by its path, or else all that are registered with p11-kit. Null ends the list.
absl::StatusOr<std::shared_ptr<CK_FUNCTION_LIST* []>> load_modules(P11KitUri* uri) {
  const char* const path = p11_kit_uri_get_module_path(uri);
  if (path == nullptr) {
    CK_FUNCTION_LIST** const all = p11_kit_modules_load_and_initialize(0);
    if (all == nullptr) return trouble("cannot load the registered modules; name one with module-path");
    return std::shared_ptr<CK_FUNCTION_LIST* []> { all, p11_kit_modules_finalize_and_release };
  }
  CK_FUNCTION_LIST* const one = p11_kit_module_load(path, 0);
  if (one == nullptr) return trouble("cannot load the library that module-path names");
  if (absl::Status started = check(p11_kit_module_initialize(one), "start its module"); !started.ok()) {
    p11_kit_module_release(one);
    return started;
  }
  return std::shared_ptr<CK_FUNCTION_LIST* []> {
    new CK_FUNCTION_LIST* [2] { one, nullptr }, [](CK_FUNCTION_LIST** list) {
      p11_kit_module_finalize(list[0]);
      p11_kit_module_release(list[0]);
      delete[] list;
    }
  };
}

// Keeps the modules that have had a token running, until one fails. To stop one ends the sessions that the
// program has opened on it since.
class RunningModules {
 public:
  static void keep(P11KitUri* uri, std::shared_ptr<CK_FUNCTION_LIST*[]> modules) {
    const char* const path = p11_kit_uri_get_module_path(uri);
    const std::lock_guard lock{all().mutex_};
    const auto [entry, is_new] = all().by_path_.try_emplace(path == nullptr ? "" : path);
    if (entry->second == nullptr) entry->second = std::move(modules);
    // This runs before whatever the module has left to do at the exit.
    if (is_new) std::atexit(let_go);
  }
  static void let_go() {
    const std::lock_guard lock{all().mutex_};
    for (auto& [path, modules] : all().by_path_) modules = nullptr;
  }

 private:
  static RunningModules& all() {
    static RunningModules& all = *new RunningModules;  // a key may sign as the program exits
    return all;
  }

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<CK_FUNCTION_LIST*[]>> by_path_;
};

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

std::multiset<std::string> attributes_in(const std::string& part, char separator) {
  std::multiset<std::string> names;
  for (const auto attribute : absl::StrSplit(part, separator, absl::SkipEmpty{}))
    names.emplace(attribute.substr(0, attribute.find('=')));
  return names;
}

// p11-kit would pass over an attribute that is mistyped or comes again, and a module's name beside its path.
bool is_unambiguous(const std::string& uri) {
  const std::pair<std::string, std::string> path_and_query =
      absl::StrSplit(uri.substr(uri.find(':') + 1), absl::MaxSplits('?', 1));
  const auto path = attributes_in(path_and_query.first, ';'),
             query = attributes_in(path_and_query.second, '&');
  const std::size_t pins = query.count("pin-source") + query.count("pin-value"),
                    modules = query.count("module-path") + query.count("module-name");
  return std::ranges::adjacent_find(path) == path.end() && pins <= 1 && modules <= 1 &&
         pins + modules == query.size();
}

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
      if (!text.ok()) return trouble("cannot read the file that pin-source names");
      // A pipe can be read only once.
      if (!text->empty())
        last_ = std::string{absl::StripAsciiWhitespace(text->substr(0, text->find_first_of("\r\n")))};
    } else if (!last_ && !has_pad && ask_) {
      last_ = ask_(fmt::format("PIN for {}: ", token));
    }
    if (!last_ && !has_pad) return trouble("it needs a PIN; end the URI with ?pin-source=FILE");
    if (last_ && last_ == wrong_) return on_wrong();
    return last_;
  }

  absl::Status on_wrong() {
    wrong_ = last_;
    return trouble("the PIN is wrong");
  }

 private:
  ledger::AskSecret ask_;
  std::optional<std::string> last_, wrong_;
};

class Session {
 public:
  explicit Session(P11KitUri* uri) : uri_{uri} {}
  Session(const Session&) = delete;
  ~Session() {
    if (handle_ != CK_INVALID_HANDLE) module_->C_CloseSession(handle_);
  }

  absl::Status open(Pin& pin, const std::string& name, TokenKey which) {
    const absl::StatusOr<CK_FLAGS> traits = find_token();
    TALLYRUN_TRY(traits);
    const CK_FLAGS mode = CKF_SERIAL_SESSION | (which == TokenKey::kNew ? CKF_RW_SESSION : 0);
    TALLYRUN_TRY(check(module_->C_OpenSession(slot_, mode, nullptr, nullptr, &handle_), "open a session"));
    if ((*traits & CKF_LOGIN_REQUIRED) != 0)
      TALLYRUN_TRY(log_in(pin, name, (*traits & CKF_PROTECTED_AUTHENTICATION_PATH) != 0));
    if (which == TokenKey::kNew) TALLYRUN_TRY(generate());
    return find_one(CKO_PRIVATE_KEY, private_key_);
  }

  absl::StatusOr<ledger::PublicKey> public_key() {
    CK_OBJECT_HANDLE object = CK_INVALID_HANDLE;
    TALLYRUN_TRY(find_one(CKO_PUBLIC_KEY, object));
    // Tokens give it bare, or after the two bytes that begin an octet string of DER.
    ledger::PublicKey key;
    std::array<std::uint8_t, sizeof key + 2> point{};
    CK_ATTRIBUTE wanted = attribute(CKA_EC_POINT, point);
    if (module_->C_GetAttributeValue(handle_, object, &wanted, 1) != CKR_OK || wanted.ulValueLen < key.size())
      return trouble("the key is not Ed25519");
    std::copy_n(point.begin() + (wanted.ulValueLen - key.size()), key.size(), key.begin());
    return key;
  }

  absl::StatusOr<ledger::Signature> sign(ledger::Digest digest) {
    CK_MECHANISM eddsa{CKM_EDDSA};
    ledger::Signature signature;
    CK_ULONG size = signature.size();
    TALLYRUN_TRY(check(module_->C_SignInit(handle_, &eddsa, private_key_), "sign"));
    TALLYRUN_TRY(
        check(module_->C_Sign(handle_, digest.data(), digest.size(), signature.data(), &size), "sign"));
    return signature;
  }

 private:
  absl::StatusOr<CK_FLAGS> find_token() {
    const auto loaded = load_modules(uri_);
    TALLYRUN_TRY(loaded);
    modules_ = *loaded;
    const std::vector<Token> tokens = tokens_that_match(uri_, modules_.get());
    if (tokens.empty())
      return absl::NotFoundError("it is not present; connect it, or check the URI and its module");
    // The PIN must not be spent on the wrong one.
    if (tokens.size() > 1) return trouble("several tokens match; name one with token= or serial=");
    RunningModules::keep(uri_, modules_);
    module_ = tokens[0].module;
    slot_ = tokens[0].slot;
    return tokens[0].traits;
  }

  absl::Status log_in(Pin& pin, const std::string& name, bool has_pad) {
    absl::StatusOr<std::optional<std::string>> text = pin.get(uri_, name, has_pad);
    TALLYRUN_TRY(text);
    auto* const digits = *text ? reinterpret_cast<CK_UTF8CHAR*>((*text)->data()) : nullptr;
    const CK_RV result = module_->C_Login(handle_, CKU_USER, digits, *text ? (*text)->size() : 0);
    if (result == CKR_PIN_INCORRECT || result == CKR_PIN_LEN_RANGE) return pin.on_wrong();
    return check(result == CKR_USER_ALREADY_LOGGED_IN ? CKR_OK : result, "log in");
  }

  // What the URI says of both halves of the key, and `more`.
  Attributes named(Attributes more) const {
    for (const CK_ATTRIBUTE_TYPE type : {CKA_LABEL, CKA_ID}) {
      if (const CK_ATTRIBUTE* const given = p11_kit_uri_get_attribute(uri_, type)) more.push_back(*given);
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

  P11KitUri* const uri_;
  std::shared_ptr<CK_FUNCTION_LIST*[]> modules_;
  CK_FUNCTION_LIST* module_ = nullptr;
  CK_SLOT_ID slot_ = 0;
  CK_SESSION_HANDLE handle_ = CK_INVALID_HANDLE;
  CK_OBJECT_HANDLE private_key_ = CK_INVALID_HANDLE;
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
  Key(Uri uri, const ledger::AskSecret& ask) : uri_{std::move(uri)}, pin_{ask} {
    const std::lock_guard lock{all().mutex};
    all().keys.insert(this);
  }
  ~Key() {
    const std::lock_guard lock{all().mutex};
    all().keys.erase(this);
  }

  absl::StatusOr<ledger::PublicKey> open(TokenKey which) {
    absl::StatusOr<ledger::PublicKey> key = wherever_it_is(which, &Session::public_key);
    if (key.ok()) public_key_ = *key;
    return key;
  }

  absl::StatusOr<ledger::Signature> sign(const ledger::Digest& digest) {
    return wherever_it_is(TokenKey::kExisting, [&](Session& session) -> absl::StatusOr<ledger::Signature> {
      absl::StatusOr<ledger::Signature> signature = session.sign(digest);
      if (!signature.ok() || ledger::verify(public_key_, digest, *signature)) return signature;
      return trouble("its signature does not fit the public key");
    });
  }

 private:
  struct All {
    std::mutex mutex;  // taken before any key's
    std::set<Key*> keys;
  };
  static All& all() {
    static All& all = *new All;  // a key may be destroyed as the program exits
    return all;
  }

  // Some modules look for tokens only as they start, and p11-kit stops one only when its last user lets go.
  static void end_all_sessions() {
    const std::lock_guard lock{all().mutex};
    for (Key* const key : all().keys) {
      const std::lock_guard keys_lock{key->mutex_};
      key->session_.reset();
    }
    RunningModules::let_go();
  }

  template <typename Work>
  std::invoke_result_t<Work, Session&> wherever_it_is(TokenKey which, Work work) {
    auto result = in_a_session(which, work);
    if (absl::IsNotFound(result.status())) {
      end_all_sessions();
      result = in_a_session(which, work);
    }
    if (result.ok()) return result;
    return trouble(fmt::format("{}: {}", name_, std::string{result.status().message()}));
  }

  template <typename Work>
  std::invoke_result_t<Work, Session&> in_a_session(TokenKey which, Work work) {
    const std::lock_guard lock{mutex_};
    if (session_) {
      if (auto result = std::invoke(work, *session_); result.ok()) return result;
    }
    // It has worked before, so its module may need a new start.
    if (public_key_ != ledger::PublicKey{}) RunningModules::let_go();
    const absl::Status opened = session_.emplace(uri_.get()).open(pin_, name_, which);
    auto result = opened.ok() ? std::invoke(work, *session_) : opened;
    if (!result.ok()) session_.reset();
    return result;
  }

  const Uri uri_;
  const std::string name_ = name_of(uri_.get());
  ledger::PublicKey public_key_{};
  std::mutex mutex_;
  Pin pin_;
  std::optional<Session> session_;
};

}  // namespace

absl::StatusOr<Signer> signer_on_token(const std::string& uri, const ledger::AskSecret& ask, TokenKey which) {
  Uri parsed{p11_kit_uri_new(), p11_kit_uri_free};
  const std::string escaped = absl::StrReplaceAll(uri, {{" ", "%20"}});  // p11-kit would drop the spaces
  if (p11_kit_uri_parse(escaped.c_str(), P11_KIT_URI_FOR_ANY, parsed.get()) != P11_KIT_URI_OK ||
      p11_kit_uri_any_unrecognized(parsed.get()) != 0 || !is_unambiguous(uri)) {
    return absl::InvalidArgumentError(
        "the PKCS#11 URI is malformed; after its colon, write token=NAME;object=NAME?pin-source=FILE");
  }
  const auto key = std::make_shared<Key>(std::move(parsed), ask);
  const absl::StatusOr<ledger::PublicKey> public_key = key->open(which);
  TALLYRUN_TRY(public_key);
  return Signer{*public_key, [key](const ledger::Digest& digest) { return key->sign(digest); }};
}

}  // namespace tallyrun::client
