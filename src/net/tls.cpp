#include "net/tls.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/version.h"
#include "ledger/hex.h"
#include "net/hello.h"

namespace tallyrun::net {
namespace {

constexpr std::string_view kBriefingVersions = "\x13tallyrun-briefing/1";
constexpr std::string_view kNoCommonVersion =
    "it speaks no protocol version that this node does; upgrade the older of the two";
constexpr std::string_view kExporterLabel = "EXPORTER-tallyrun-datagram-keys";
constexpr long kCertificateBytesMax = 1024;
// Several times what either side says in an exchange.
constexpr std::uint64_t kHeardBytesMax = 8192;
// In a briefing, a record that is being read and one that is read ahead come on top.
constexpr std::uint64_t kRecordBytesMax = 17 << 10;

std::string alpn_name_of(int version) { return fmt::format("tallyrun/{}", version); }

// As an ALPN list, the best first.
std::string wire_versions() {
  std::string list;
  for (int version = this_version().wire; version >= kWireVersionMin; --version)
    list += static_cast<char>(alpn_name_of(version).size()) + alpn_name_of(version);
  return list;
}

ByteView versions_for(TlsConnection::Purpose purpose) {
  static const std::string kVersions = wire_versions();
  return as_bytes(purpose == TlsConnection::Purpose::kKeys ? kVersions : kBriefingVersions);
}

void use_identity(SSL_CTX* context, const ledger::SigningKey& key) {
  ledger::Seed seed = key.seed();
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> secret{
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free};
  OPENSSL_cleanse(seed.data(), seed.size());

  const std::unique_ptr<X509, decltype(&X509_free)> certificate{X509_new(), X509_free};
  X509* const draft = certificate.get();
  TALLYRUN_CHECK(ASN1_INTEGER_set(X509_get_serialNumber(draft), 1) &&
                 X509_NAME_add_entry_by_txt(X509_get_subject_name(draft), "CN", MBSTRING_ASC,
                                            as_bytes("tallyrun").data(), -1, -1, 0) &&
                 X509_set_issuer_name(draft, X509_get_subject_name(draft)) &&
                 ASN1_TIME_set_string_X509(X509_getm_notBefore(draft), "20000101000000Z") &&
                 ASN1_TIME_set_string_X509(X509_getm_notAfter(draft), "99991231235959Z") &&
                 X509_set_pubkey(draft, secret.get()) && X509_sign(draft, secret.get(), nullptr) &&
                 SSL_CTX_use_certificate(context, draft) && SSL_CTX_use_PrivateKey(context, secret.get()));
}

std::optional<ledger::PublicKey> key_in(const X509* certificate) {
  const EVP_PKEY* const carried = X509_get0_pubkey(certificate);
  ledger::PublicKey key{};
  std::size_t size = key.size();
  if (carried == nullptr || EVP_PKEY_get_id(carried) != EVP_PKEY_ED25519) return std::nullopt;
  if (EVP_PKEY_get_raw_public_key(carried, key.data(), &size) != 1) return std::nullopt;
  return key;
}

std::string server_name_of(const ledger::NetworkId& network) {
  const ledger::Digest digest = ledger::Hasher{"tallyrun server name", network}.finish();
  return ledger::to_hex(ByteView{digest}.first(16));
}

}  // namespace

struct TlsConnection::Callbacks {
  static TlsConnection& owner(const SSL* ssl) { return *static_cast<TlsConnection*>(SSL_get_app_data(ssl)); }

  static int check_network(SSL* ssl, int* alert, void*) {
    TlsConnection& connection = owner(ssl);
    if (connection.dialled_) return SSL_TLSEXT_ERR_OK;
    const char* const name = SSL_get_servername(ssl, TLSEXT_NAMETYPE_host_name);
    connection.named_network_ = name != nullptr && name == connection.context_->server_name_;
    if (connection.named_network_) return SSL_TLSEXT_ERR_OK;
    connection.failure_ = "it is not of this network";
    *alert = SSL_AD_UNRECOGNIZED_NAME;
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static void show(const TlsContext& identity, SSL* ssl) {
    const SSL_CTX* const context = identity.context_.get();
    TALLYRUN_CHECK(SSL_use_cert_and_key(ssl, SSL_CTX_get0_certificate(context),
                                        SSL_CTX_get0_privatekey(context), nullptr, /*override=*/1) == 1);
  }

  static int choose_version(SSL* ssl, const unsigned char** chosen, unsigned char* chosen_size,
                            const unsigned char* offered, unsigned offered_size, void*) {
    for (const Purpose purpose : {Purpose::kKeys, Purpose::kBriefing}) {
      const ByteView ours = versions_for(purpose);
      if (SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size, ours.data(), ours.size(),
                                offered, offered_size) != OPENSSL_NPN_NEGOTIATED)
        continue;
      owner(ssl).purpose_ = purpose;
      if (purpose == Purpose::kBriefing && owner(ssl).briefed_as_) show(*owner(ssl).briefed_as_, ssl);
      return SSL_TLSEXT_ERR_OK;
    }
    owner(ssl).failure_ = kNoCommonVersion;
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  // OpenSSL reads on for as long as records come that it has no use for, such as updates of its keys. That
  // would hold the one thread of all key exchanges, and their deadlines with it.
  static long limit_reading(BIO* socket, int operation, const char*, std::size_t, int, long, int result,
                            std::size_t*) {
    TlsConnection& connection = *reinterpret_cast<TlsConnection*>(BIO_get_callback_arg(socket));
    const std::uint64_t for_briefing = connection.bytes_read_ * 257 / 256 + 2 * kRecordBytesMax;
    const std::uint64_t most =
        kHeardBytesMax + (connection.purpose_ == Purpose::kBriefing ? for_briefing : 0);
    if (operation != BIO_CB_READ || BIO_number_read(socket) <= most) return result;
    connection.failure_ = "it says more than a key exchange takes";
    BIO_clear_retry_flags(socket);
    return -1;
  }

  // A member that is dialled may have been away since before its key was replaced and retired.
  static const ledger::Member* holder_of(const ledger::PublicKey& key, const TlsConnection& connection) {
    const ledger::Roster& roster = connection.context_->roster();
    const ledger::Member* const dialled = connection.dialled_ ? roster.find(*connection.dialled_) : nullptr;
    return dialled != nullptr && dialled->has_had(key) ? dialled : roster.find(key);
  }

  // Replaces the check of the chain. TLS itself goes on to check that the peer holds the key.
  static int check_peer(X509_STORE_CTX* store, void*) {
    TlsConnection& connection =
        owner(static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx())));
    const std::optional<ledger::PublicKey> key = key_in(X509_STORE_CTX_get0_cert(store));
    const ledger::Member* const member = key ? holder_of(*key, connection) : nullptr;
    const bool is_briefing = connection.purpose_ == Purpose::kBriefing;
    if (is_briefing && !connection.dialled_) return 1;
    if (member == nullptr) {
      connection.failure_ = "its key is not in the roster";
    } else if (is_briefing ? std::ranges::count(member->keys, *key) == 0 : member->key() != *key) {
      connection.rosters_differ_ = true;
      connection.failure_ = fmt::format("it shows a key that {} has given up", member->name);
    } else if (connection.dialled_ && member->id != *connection.dialled_) {
      connection.failure_ = fmt::format("{} answers there; correct the roster's address", member->name);
    } else {
      connection.peer_ = member;
      return 1;
    }
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
    return 0;
  }
};

TlsContext::TlsContext(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key)
    : roster_{std::move(roster)},
      key_{key.public_key()},
      server_name_{server_name_of(roster_->network)},
      context_{SSL_CTX_new(TLS_method()), SSL_CTX_free} {
  SSL_CTX* const context = context_.get();
  TALLYRUN_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                 SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                 SSL_CTX_set1_groups_list(context, "X25519") &&
                 SSL_CTX_set1_sigalgs_list(context, "ed25519") && SSL_CTX_set_num_tickets(context, 0));
  use_identity(context, key);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 1);
  refuse_bloated_hellos(context);
  SSL_CTX_set_max_cert_list(context, kCertificateBytesMax);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, TlsConnection::Callbacks::check_peer, nullptr);
  SSL_CTX_set_tlsext_servername_callback(context, TlsConnection::Callbacks::check_network);
  SSL_CTX_set_alpn_select_cb(context, TlsConnection::Callbacks::choose_version, nullptr);
}

TlsConnection::TlsConnection(std::shared_ptr<const TlsContext> context, int descriptor,
                             std::optional<MemberId> dialled, Purpose purpose)
    : context_{std::move(context)},
      dialled_{dialled},
      ssl_{SSL_new(context_->context_.get()), SSL_free},
      purpose_{purpose} {
  TALLYRUN_CHECK(ssl_ && SSL_set_fd(ssl_.get(), descriptor) && SSL_set_app_data(ssl_.get(), this));
  BIO_set_callback_ex(SSL_get_rbio(ssl_.get()), Callbacks::limit_reading);
  BIO_set_callback_arg(SSL_get_rbio(ssl_.get()), reinterpret_cast<char*>(this));
  if (dialled) {
    SSL_set_connect_state(ssl_.get());
    SSL_set_tlsext_host_name(ssl_.get(), context_->server_name_.c_str());
    SSL_set_alpn_protos(ssl_.get(), versions_for(purpose).data(), versions_for(purpose).size());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

TlsConnection::Step TlsConnection::negotiate() {
  const Step step = step_for(SSL_do_handshake(ssl_.get()));
  if (step != Step::kDone) return step;
  const unsigned char* version = nullptr;
  unsigned version_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &version, &version_size);
  if ((peer_ != nullptr || purpose_ == Purpose::kBriefing) && version_size > 0) return Step::kDone;
  failure_ = "it named no protocol version";
  return Step::kFailed;
}

TlsConnection::Step TlsConnection::write(ByteView bytes) {
  return step_for(SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

TlsConnection::Step TlsConnection::read(std::span<std::uint8_t>& room) {
  while (!room.empty()) {
    const int count = SSL_read(ssl_.get(), room.data(), static_cast<int>(room.size()));
    if (count <= 0) return step_for(count);
    bytes_read_ += count;
    room = room.subspan(count);
  }
  return Step::kDone;
}

std::shared_ptr<Session> TlsConnection::export_session(std::uint8_t key_number,
                                                       const Endpoint& endpoint) const {
  struct {
    DatagramKey from_client, from_server;
  } keys;
  static_assert(sizeof keys == 42);
  TALLYRUN_CHECK(SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(&keys), sizeof keys,
                                            kExporterLabel.data(), kExporterLabel.size(), nullptr, 0,
                                            0) == 1);
  return std::make_shared<Session>(Session{.peer = peer_->id,
                                           .key_number = key_number,
                                           .sealing_key = dialled_ ? keys.from_client : keys.from_server,
                                           .opening_key = dialled_ ? keys.from_server : keys.from_client,
                                           .endpoint = endpoint});
}

TlsConnection::Step TlsConnection::step_for(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_NONE) return Step::kDone;
  if (error == SSL_ERROR_WANT_READ) return Step::kWantsRead;
  if (error == SSL_ERROR_WANT_WRITE) return Step::kWantsWrite;

  const unsigned long code = ERR_peek_error();
  ERR_clear_error();
  if (!failure_.empty()) return Step::kFailed;
  if (ERR_GET_REASON(code) == SSL_R_TLSV1_UNRECOGNIZED_NAME) {
    failure_ = "it belongs to another network";
  } else if (ERR_GET_REASON(code) == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL) {
    failure_ = kNoCommonVersion;
  } else if (ERR_GET_REASON(code) == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE) {
    rosters_differ_ = true;
    is_key_refused_ = peer_ != nullptr;
    failure_ = "its roster does not have this member's key";
  } else {
    const char* const reason = ERR_reason_error_string(code);
    failure_ = reason != nullptr ? reason : "it closed the connection";
  }
  return Step::kFailed;
}

}  // namespace tallyrun::net
