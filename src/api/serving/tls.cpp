#include "api/serving/tls.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/bytes.h"
#include "base/try.h"
#include "net/hello.h"
#include "rpc/tls.h"

namespace tallyrun::api {
namespace {

constexpr long kChainBytesMax = 32 << 10;

int choose_http2(SSL*, const unsigned char** chosen, unsigned char* chosen_size, const unsigned char* offered,
                 unsigned offered_size, void*) {
  constexpr std::string_view kHttp2 = "\x02h2";
  const int found = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                          as_bytes(kHttp2).data(), kHttp2.size(), offered, offered_size);
  return found == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

// OpenSSL would keep all that the client has sent beside its certificate, parsed into many times its size.
int verify_and_forget(X509_STORE_CTX* store, void*) {
  const int verdict = X509_verify_cert(store);
  STACK_OF(X509)* const sent = X509_STORE_CTX_get0_untrusted(store);
  while (sk_X509_num(sent) > 1) X509_free(sk_X509_pop(sent));
  return verdict;
}

void set_rules(SSL_CTX* context) {
  TALLYRUN_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) &&
                 SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") &&
                 // The large finite fields would let a stranger buy much work with one message.
                 SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384") &&
                 SSL_CTX_set_num_tickets(context, 0));
  // No session is resumed, so every connection is checked against the present authorities.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // Or one read would last for as long as a client sends key updates.
  SSL_CTX_clear_mode(context, SSL_MODE_AUTO_RETRY);
  net::refuse_bloated_hellos(context);
  SSL_CTX_set_max_cert_list(context, kChainBytesMax);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_and_forget, nullptr);
  SSL_CTX_set_alpn_select_cb(context, choose_http2, nullptr);
  // Nobody is there to type a password.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
}

absl::Status unusable(const std::filesystem::path& file) {
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return absl::InvalidArgumentError(fmt::format("the TLS file {} is unusable: {}", file.string(),
                                                reason != nullptr ? reason : "it is not in PEM"));
}

absl::Time time_of(const ASN1_TIME* encoded) {
  std::tm time{};
  ASN1_TIME_to_tm(encoded, &time);
  return absl::FromTM(time, absl::UTCTimeZone());
}

// With its issuers, which follow it in the chain. A client has its own copy of the root.
absl::Time expiry_of(X509* certificate, const STACK_OF(X509) * chain, int first) {
  std::optional<absl::Time> last_issuer;
  for (int index = first; index < sk_X509_num(chain); ++index) {
    X509* const issuer = sk_X509_value(chain, index);
    if (X509_check_issued(issuer, certificate) == X509_V_OK && X509_self_signed(issuer, 0) != 1)
      last_issuer = std::max(last_issuer, std::optional{expiry_of(issuer, chain, index + 1)});
  }
  return std::min(time_of(X509_get0_notAfter(certificate)), last_issuer.value_or(absl::InfiniteFuture()));
}

Validity validity_of(SSL_CTX* context) {
  absl::Time last_authority = absl::InfinitePast();
  const STACK_OF(X509_OBJECT)* const trusted = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(trusted); ++index) {
    if (const X509* const authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(trusted, index)))
      last_authority = std::max(last_authority, time_of(X509_get0_notAfter(authority)));
  }
  X509* const own = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  return {time_of(X509_get0_notBefore(own)), std::min(expiry_of(own, chain, 0), last_authority)};
}

}  // namespace

absl::Status Validity::check(absl::Time now) const {
  if (from <= now && now <= until) return absl::OkStatus();
  const std::string date = absl::FormatTime("%F %T UTC", now < from ? from : until, absl::UTCTimeZone());
  return absl::FailedPreconditionError(
      now < from
          ? fmt::format(
                "no client can connect: the API's certificate is not valid before {}; check the clock", date)
          : fmt::format("no client can connect: the API's certificate, an issuer of it or its clients' "
                        "authority expired on {}; "
                        "renew it, as with `tallyrun member renew`, and send the node SIGHUP",
                        date));
}

absl::StatusOr<Tls> Tls::load(const TlsFiles& files) {
  const auto texts = rpc::read_tls_files(files.client_ca, files.certificate, files.key);
  TALLYRUN_TRY(texts);
  if (!texts->has_value()) return Tls{};

  Tls tls{{SSL_CTX_new(TLS_server_method()), SSL_CTX_free}, (*texts)->pem_root_certs};
  SSL_CTX* const context = tls.context.get();
  set_rules(context);
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1)
    return unusable(files.certificate);
  if (SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1)
    return unusable(files.key);
  if (SSL_CTX_load_verify_file(context, files.client_ca.c_str()) != 1) return unusable(files.client_ca);
  SSL_CTX_set_client_CA_list(context, SSL_load_client_CA_file(files.client_ca.c_str()));
  tls.validity = validity_of(context);
  return tls;
}

std::string common_name_of(const X509* certificate) {
  return common_name_of(X509_get_subject_name(certificate));
}

std::string common_name_of(const X509_NAME* subject) {
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, index) >= 0) return "";
  unsigned char* text = nullptr;
  const int size = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  std::string name = size > 0 ? std::string{text, text + size} : "";
  OPENSSL_free(text);
  return name;
}

}  // namespace tallyrun::api
