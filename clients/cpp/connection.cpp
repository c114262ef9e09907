#include "clients/cpp/connection.h"

#include <grpcpp/create_channel.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/read.h"

namespace tallyrun::client {
namespace {

// A connection that takes longer is still made, and counts the next time.
constexpr Duration kAnswerTime = 1s, kBetweenChoices = 1s;

grpc::ChannelArguments channel_arguments() {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(64 << 20);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 250);
  // gRPC's own retries would keep a copy of what is sent, and a proxy has no business here.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, 1 << 20);
  // A machine that loses power closes nothing. Without pings, a subscriber would wait for it for ever.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 5'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 10'000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return arguments;
}

// A pipe can be read only once. Returns whether the text has changed.
bool read_again(const std::filesystem::path& file, std::string& text) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(file, ignored)) return false;
  absl::StatusOr<std::string> fresh = read_file(file);
  if (!fresh.ok() || *fresh == text) return false;
  text = *std::move(fresh);
  return true;
}

template <typename Object>
auto parse_pem(const std::string& text, Object* (*read)(BIO*, Object**, pem_password_cb*, void*),
               void (*release)(Object*)) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input{BIO_new_mem_buf(text.c_str(), -1), BIO_free};
  const auto no_password = [](char*, int, int, void*) { return 0; };
  return std::unique_ptr<Object, decltype(release)>{read(input.get(), nullptr, no_password, nullptr),
                                                    release};
}

bool fit_together(const grpc::SslCredentialsOptions& tls) {
  const auto authority = parse_pem(tls.pem_root_certs, PEM_read_bio_X509, X509_free);
  const auto certificate = parse_pem(tls.pem_cert_chain, PEM_read_bio_X509, X509_free);
  const auto key = parse_pem(tls.pem_private_key, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  const bool fit =
      authority && certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  return fit;
}

enum class Fitness { kSilent, kStandingBy, kInService, kReady };

Fitness fitness_of(const std::shared_ptr<grpc::Channel>& channel) {
  finish_reconnecting(*channel);
  grpc::ClientContext context;
  context.set_deadline(gpr_time_from_nanos(kAnswerTime.count(), GPR_TIMESPAN));
  v1::GetStatusRequest request;
  request.set_brief(true);
  v1::NodeStatus status;
  if (!v1::Monitoring::Stub{channel}.GetStatus(&context, request, &status).ok()) return Fitness::kSilent;
  if (status.ready()) return Fitness::kReady;
  return status.state() == "standby" || status.state() == "replaced" ? Fitness::kStandingBy
                                                                     : Fitness::kInService;
}

}  // namespace

Connection::Connection(const Endpoint& endpoint, std::optional<grpc::SslCredentialsOptions> tls)
    : tls_{std::move(tls)}, addresses_{endpoint.other_addresses} {
  using std::filesystem::absolute;
  addresses_.insert(addresses_.begin(), endpoint.address);
  if (tls_)
    endpoint_ = {endpoint.address, absolute(endpoint.tls_ca), absolute(endpoint.tls_certificate),
                 absolute(endpoint.tls_key)};
  open_all();
}

std::shared_ptr<grpc::Channel> Connection::channel() {
  const std::lock_guard lock{mutex_};
  renew();
  choose();
  return channels_[chosen_];
}

std::shared_ptr<grpc::Channel> Connection::another_channel() {
  channel();
  const std::lock_guard lock{mutex_};
  return open(addresses_[chosen_]);
}

std::shared_ptr<grpc::Channel> Connection::open(const std::string& address) const {
  const auto credentials = tls_ ? grpc::SslCredentials(*tls_) : grpc::InsecureChannelCredentials();
  return grpc::CreateCustomChannel(address, credentials, channel_arguments());
}

void Connection::open_all() {
  channels_.clear();
  for (const std::string& address : addresses_) channels_.push_back(open(address));
}

void Connection::renew() {
  if (!tls_) return;
  grpc::SslCredentialsOptions renewed = *tls_;
  bool has_changed = read_again(endpoint_.tls_ca, renewed.pem_root_certs);
  has_changed |= read_again(endpoint_.tls_certificate, renewed.pem_cert_chain);
  has_changed |= read_again(endpoint_.tls_key, renewed.pem_private_key);
  if (!has_changed || !fit_together(renewed)) return;
  tls_ = std::move(renewed);
  open_all();
}

// The chosen node is asked first, and stays unless another is fitter.
void Connection::choose() {
  if (channels_.size() == 1 || Instant::clock::now() - chosen_at_ < kBetweenChoices) return;
  Fitness best = Fitness::kSilent;
  for (std::size_t first = chosen_, turn = 0; turn < channels_.size() && best != Fitness::kReady; ++turn) {
    const std::size_t index = (first + turn) % channels_.size();
    if (const Fitness fitness = fitness_of(channels_[index]); fitness > best)
      std::tie(best, chosen_) = std::pair{fitness, index};
  }
  chosen_at_ = Instant::clock::now();
}

}  // namespace tallyrun::client
