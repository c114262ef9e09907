#include "clients/cpp/connection.h"

#include <grpcpp/create_channel.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/read.h"
#include "clients/cpp/signals.h"

namespace tallyrun::client {
namespace {

// A question that hangs is asked anew, perhaps with renewed files. That is no sign of the node's health.
constexpr Duration kQuestionTime = 10s;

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

std::vector<std::string> addresses_of(const Endpoint& endpoint) {
  std::vector<std::string> addresses = endpoint.other_addresses;
  addresses.insert(addresses.begin(), endpoint.address);
  return addresses;
}

}  // namespace

Connection::Connection(const Endpoint& endpoint, std::optional<grpc::SslCredentialsOptions> tls)
    : tls_{std::move(tls)},
      addresses_{addresses_of(endpoint)},
      sites_(addresses_.size()),
      choice_{addresses_} {
  using std::filesystem::absolute;
  if (tls_)
    endpoint_ = {endpoint.address, absolute(endpoint.tls_ca), absolute(endpoint.tls_certificate),
                 absolute(endpoint.tls_key)};
  open_all();
}

Connection::~Connection() {
  if (!asking_since_) return;
  std::unique_lock lock{mutex_};
  is_closing_ = true;
  for (Site& site : sites_) site.question->TryCancel();
  lock.unlock();
  has_news_.notify_all();
  for (Site& site : sites_) site.asker.join();
}

std::shared_ptr<grpc::Channel> Connection::channel() {
  std::unique_lock lock{mutex_};
  renew();
  return sites_[await_choice(lock)].channel;
}

std::shared_ptr<grpc::Channel> Connection::another_channel() {
  std::unique_lock lock{mutex_};
  renew();
  return open(await_choice(lock), sites_.size() > 1);
}

std::shared_ptr<grpc::Channel> Connection::channel_to_first() {
  const std::lock_guard lock{mutex_};
  renew();
  return sites_.size() > 1 ? open(0, /*is_tethered=*/false) : sites_[0].channel;
}

std::shared_ptr<grpc::Channel> Connection::open(std::size_t index, bool is_tethered) const {
  const auto credentials = tls_ ? grpc::SslCredentials(*tls_) : grpc::InsecureChannelCredentials();
  return grpc::experimental::CreateCustomChannelWithInterceptors(
      addresses_[index], credentials, channel_arguments(),
      is_tethered ? tether_->interceptors(index, &*sites_[index].question) : Tether::Interceptors{});
}

void Connection::open_all() {
  for (std::size_t index = 0; index < sites_.size(); ++index)
    sites_[index].channel = open(index, sites_.size() > 1);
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

// Only the first calls wait. If the choice has failed, the tether tells each call why.
std::size_t Connection::await_choice(std::unique_lock<std::mutex>& lock) {
  if (sites_.size() == 1) return 0;
  if (!asking_since_) {
    asking_since_ = Instant::clock::now();
    for (std::size_t index = 0; index < sites_.size(); ++index)
      sites_[index].asker = std::thread{&Connection::keep_asking, this, index};
  }
  while (!choice_.is_in_use() && Instant::clock::now() < *asking_since_ + choice_.first_wait())
    has_news_.wait_until(lock, *asking_since_ + choice_.first_wait());
  choice_.on_first_call();
  return choice_.chosen().value_or(0);
}

void Connection::keep_asking(std::size_t index) {
  block_signals();
  std::unique_lock lock{mutex_};
  for (bool is_away = false; !is_closing_;) {
    // Only a call that waits makes gRPC reconnect at once.
    if (choice_.is_worth_asking(index, Instant::clock::now())) is_away = !ask(index, is_away, lock);
    has_news_.wait_for(lock, Choice::kBetweenQuestions, [this] { return is_closing_; });
  }
}

bool Connection::ask(std::size_t index, bool waits_for_it, std::unique_lock<std::mutex>& lock) {
  renew();
  v1::Monitoring::Stub stub{sites_[index].channel};
  grpc::ClientContext& question = sites_[index].question.emplace();
  question.set_deadline(gpr_time_from_nanos(kQuestionTime.count(), GPR_TIMESPAN));
  question.set_wait_for_ready(waits_for_it);
  v1::GetStatusRequest request;
  request.set_brief(true);
  v1::NodeStatus status;
  lock.unlock();
  const absl::Status outcome = ending_of(stub.GetStatus(&question, request, &status));
  lock.lock();

  if (outcome.ok()) choice_.on_answer(index, status, Instant::clock::now());
  if (absl::IsUnavailable(outcome)) choice_.on_unreachable(index, Instant::clock::now());
  tether_->move_to(choice_.chosen());
  has_news_.notify_all();
  lock.unlock();
  tether_->end_strays();
  lock.lock();
  return !absl::IsUnavailable(outcome);
}

}  // namespace tallyrun::client
