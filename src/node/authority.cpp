#include "node/authority.h"

#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "api/serving/tls.h"
#include "base/try.h"
#include "ledger/key_file.h"
#include "net/address.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

using ledger::from_pem;
using ledger::pem_by;
using ledger::Ssl;
using Path = std::filesystem::path;

constexpr int kAuthorityDays = 30 * 365;
// For a client whose clock is behind.
constexpr long kBackdatedSeconds = 24L * 3600;

Path authority_key_file(const Config& config) { return Path{config.tls_client_ca}.replace_extension(".key"); }

// P-256, since gRPC's clients do not all take Ed25519.
absl::StatusOr<Ssl<EVP_PKEY>> make_key(const Path& file) {
  Ssl<EVP_PKEY> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  TALLYRUN_TRY(ledger::write_secret_file(
      file, pem_by(PEM_write_bio_PrivateKey, key.get(), nullptr, nullptr, 0, nullptr, nullptr)));
  return key;
}

template <typename Object>
absl::StatusOr<Ssl<Object>> read_pem_file(const Path& file,
                                          Object* (*read)(BIO*, Object**, pem_password_cb*, void*)) {
  const absl::StatusOr<std::string> text = read_text_file(file);
  TALLYRUN_TRY(text);
  if (Ssl<Object> object = from_pem(*text, read)) return object;
  return absl::InvalidArgumentError("the TLS file " + file.string() + " is unusable");
}

bool is_missing(const Path& file) {
  std::error_code ignored;
  return std::filesystem::symlink_status(file, ignored).type() == std::filesystem::file_type::not_found;
}

absl::StatusOr<Ssl<EVP_PKEY>> read_or_make_key(const Path& file) {
  return is_missing(file) ? make_key(file) : read_pem_file(file, PEM_read_bio_PrivateKey);
}

// In place of the file's first one, if it has any. It may hold a key and a chain besides.
absl::Status write_certificate(const Path& file, std::string_view certificate) {
  constexpr std::string_view kBegin = "-----BEGIN CERTIFICATE-----", kEnd = "-----END CERTIFICATE-----";
  absl::StatusOr<std::string> text = is_missing(file) ? std::string{} : read_text_file(file);
  TALLYRUN_TRY(text);
  const std::size_t begin = text->find(kBegin), end = text->find(kEnd, begin);
  if (end == std::string::npos) return write_text_file(file, text->insert(0, certificate));
  return write_text_file(file,
                         text->replace(begin, end - begin, certificate.substr(0, certificate.find(kEnd))));
}

void add_name(X509_NAME* subject, int part, std::string_view text) {
  TALLYRUN_CHECK(X509_NAME_add_entry_by_NID(subject, part, V_ASN1_UTF8STRING, as_bytes(text).data(),
                                            static_cast<int>(text.size()), -1, 0));
}

void extend(X509* certificate, X509* issuer, int kind, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  X509_EXTENSION* const extension = X509V3_EXT_conf_nid(nullptr, &context, kind, value);
  TALLYRUN_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1));
  X509_EXTENSION_free(extension);
}

bool has_host(X509* certificate, const std::string& host) {
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.data(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT,
                         nullptr) == 1;
}

// Besides those that it has.
void add_hosts(X509* certificate, const Names& hosts) {
  auto* names =
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr));
  if (names == nullptr) names = GENERAL_NAMES_new();
  for (const std::string& host : hosts) {
    if (has_host(certificate, host)) continue;
    GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, GEN_IPADD, host.c_str(), 0);
    if (name == nullptr) name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, GEN_DNS, host.c_str(), 0);
    TALLYRUN_CHECK(name != nullptr && sk_GENERAL_NAME_push(names, name) > 0);
  }
  ERR_clear_error();
  TALLYRUN_CHECK(X509_add1_ext_i2d(certificate, NID_subject_alt_name, names, 0, X509V3_ADD_REPLACE) == 1);
  GENERAL_NAMES_free(names);
}

Ssl<X509> draft(const std::string& name, EVP_PKEY* key) {
  Ssl<X509> certificate{X509_new()};
  TALLYRUN_CHECK(certificate && X509_set_version(certificate.get(), X509_VERSION_3) &&
                 X509_set_pubkey(certificate.get(), key));
  add_name(X509_get_subject_name(certificate.get()), NID_commonName, name);
  extend(certificate.get(), nullptr, NID_subject_key_identifier, "hash");
  return certificate;
}

}  // namespace

absl::StatusOr<std::string> make_request(const std::string& name, const Path& key_file) {
  const absl::StatusOr<Ssl<EVP_PKEY>> key = make_key(key_file);
  TALLYRUN_TRY(key);
  const Ssl<X509_REQ> request{X509_REQ_new()};
  add_name(X509_REQ_get_subject_name(request.get()), NID_commonName, name);
  TALLYRUN_CHECK(X509_REQ_set_pubkey(request.get(), key->get()) &&
                 X509_REQ_sign(request.get(), key->get(), EVP_sha256()) > 0);
  return pem_by(PEM_write_bio_X509_REQ, request.get());
}

std::optional<CertificateRequest> parse_request(std::string_view text) {
  const Ssl<X509_REQ> request = from_pem(text, PEM_read_bio_X509_REQ);
  Ssl<EVP_PKEY> key{request ? X509_REQ_get_pubkey(request.get()) : nullptr};
  if (!key || X509_REQ_verify(request.get(), key.get()) != 1) return std::nullopt;
  std::string name = api::common_name_of(X509_REQ_get_subject_name(request.get()));
  if (name.empty()) return std::nullopt;
  return CertificateRequest{std::move(name), std::move(key)};
}

void Authority::configure(Config& config) {
  config.tls_client_ca = config.client_tls_ca = "authority.crt";
  config.tls_certificate = "api.crt";
  config.tls_key = "api.key";
  config.client_tls_certificate = "operator.crt";
  config.client_tls_key = "operator.key";
  for (Names* role : {&config.submitters, &config.readers, &config.operators}) role->emplace(kOperatorName);
}

std::vector<Path> Authority::missing_files(const Config& config) {
  std::vector<Path> files{config.tls_client_ca, authority_key_file(config),    config.tls_certificate,
                          config.tls_key,       config.client_tls_certificate, config.client_tls_key};
  std::erase_if(files, [](const Path& file) { return file.empty() || !is_missing(file); });
  return files;
}

bool Authority::is_lost(const Config& config) {
  return !config.tls_client_ca.empty() && is_missing(config.tls_client_ca) &&
         (!is_missing(authority_key_file(config)) ||
          (is_missing(config.tls_certificate) && is_missing(config.client_tls_certificate)));
}

absl::StatusOr<Authority> Authority::create(const Config& config, const std::string& member) {
  absl::StatusOr<Ssl<EVP_PKEY>> own_key = read_or_make_key(authority_key_file(config));
  TALLYRUN_TRY(own_key);
  Authority authority;
  authority.key_ = *std::move(own_key);
  authority.certificate_ = draft("Tallyrun authority", authority.key_.get());
  X509* const own = authority.certificate_.get();
  add_name(X509_get_subject_name(own), NID_organizationName, member);
  extend(own, own, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  extend(own, own, NID_key_usage, "critical,keyCertSign");
  TALLYRUN_TRY(write_text_file(config.tls_client_ca, authority.sign(own, kAuthorityDays)));
  return authority;
}

absl::StatusOr<Authority> Authority::open(const Config& config) {
  auto certificate = read_pem_file(config.tls_client_ca, PEM_read_bio_X509);
  auto key = read_pem_file(authority_key_file(config), PEM_read_bio_PrivateKey);
  if (absl::IsNotFound(key.status()))
    return absl::FailedPreconditionError(
        "this member has no authority of its own: no key lies beside api.tls_client_ca");
  TALLYRUN_TRY(certificate);
  TALLYRUN_TRY(key);
  if (X509_check_private_key(certificate->get(), key->get()) != 1)
    return absl::FailedPreconditionError(authority_key_file(config).string() + " is not the authority's key");
  Authority authority;
  authority.key_ = *std::move(key);
  authority.certificate_ = *std::move(certificate);
  return authority;
}

std::string Authority::certify(const CertificateRequest& request, int days) const {
  return with_chain(sign(draft_leaf(request.name, request.key.get(), "clientAuth").get(), days));
}

absl::Status Authority::certify_own(const Config& config, const Names& hosts, int days) const {
  TALLYRUN_TRY(issue({config.tls_certificate, config.tls_key, "Tallyrun node", "serverAuth", hosts}, days));
  return issue(
      {config.client_tls_certificate, config.client_tls_key, std::string{kOperatorName}, "clientAuth"}, days);
}

absl::Status Authority::issue(const Leaf& leaf, int days) const {
  if (leaf.file.empty()) return absl::OkStatus();
  if (!is_missing(leaf.file)) return renew(leaf, days);
  const absl::StatusOr<Ssl<EVP_PKEY>> key = read_or_make_key(leaf.key_file);
  TALLYRUN_TRY(key);
  const Ssl<X509> certificate = draft_leaf(leaf.name, key->get(), leaf.usage);
  if (!leaf.hosts.empty()) add_hosts(certificate.get(), leaf.hosts);
  return write_certificate(leaf.file, with_chain(sign(certificate.get(), days)));
}

absl::Status Authority::renew(const Leaf& leaf, int days) const {
  const auto certificate = read_pem_file(leaf.file, PEM_read_bio_X509);
  TALLYRUN_TRY(certificate);
  if (X509_verify(certificate->get(), key_.get()) != 1)
    return absl::FailedPreconditionError(leaf.file.string() +
                                         " is from another authority, which must renew it");
  if (is_missing(leaf.key_file)) {
    return absl::FailedPreconditionError(leaf.key_file.string() + " is missing; to get a new key, remove " +
                                         leaf.file.string() + " too");
  }
  if (!leaf.hosts.empty()) add_hosts(certificate->get(), leaf.hosts);
  return write_certificate(leaf.file, sign(certificate->get(), days));
}

std::string Authority::with_chain(const std::string& certificate) const {
  return certificate + pem_by(PEM_write_bio_X509, certificate_.get());
}

Ssl<X509> Authority::draft_leaf(const std::string& name, EVP_PKEY* key, const char* usage) const {
  Ssl<X509> leaf = draft(name, key);
  for (const auto& [kind, value] : {std::pair{NID_ext_key_usage, usage},
                                    {NID_basic_constraints, "critical,CA:FALSE"},
                                    {NID_key_usage, "critical,digitalSignature"},
                                    {NID_authority_key_identifier, "keyid,issuer"}})
    extend(leaf.get(), certificate_.get(), kind, value);
  return leaf;
}

std::string Authority::sign(X509* certificate, int days) const {
  std::uint64_t serial = 0;
  TALLYRUN_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
                 ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) &&
                 X509_set_issuer_name(certificate, X509_get_subject_name(certificate_.get())) &&
                 X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdatedSeconds) &&
                 X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) &&
                 X509_sign(certificate, key_.get(), /*the key's usual digest*/ nullptr) > 0);
  return pem_by(PEM_write_bio_X509, certificate);
}

bool names_host(const Path& file, const std::string& host) {
  const auto certificate = read_pem_file(file, PEM_read_bio_X509);
  return certificate.ok() && has_host(certificate->get(), host);
}

Names hosts_of(const ledger::Member& member) {
  Names hosts;
  for (const std::string& text : member.addresses()) {
    if (const auto address = net::parse_address(text); address.ok()) hosts.insert(address->host);
  }
  return hosts;
}

absl::StatusOr<absl::Time> expiry_of(const Path& file) {
  const auto certificate = read_pem_file(file, PEM_read_bio_X509);
  TALLYRUN_TRY(certificate);
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate->get()), &time);
  return absl::FromTM(time, absl::UTCTimeZone());
}

}  // namespace tallyrun::node
