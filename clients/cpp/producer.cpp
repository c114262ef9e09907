#include "clients/cpp/producer.h"

#include <future>

#include "absl/strings/str_cat.h"
#include "base/try.h"
#include "clients/cpp/pipeline.h"

namespace tallyrun::client {
namespace {

// What a batch takes of the window besides its payload, so that tiny ones are bounded too.
constexpr std::size_t kBatchOverhead = 1024;

absl::StatusOr<v1::Identity> describe_patiently(const Node& node, ledger::ProducerId producer) {
  const Instant deadline = Instant::clock::now() + node.timeout();
  while (true) {
    absl::StatusOr<v1::Identity> identity = node.describe(producer);
    if (!absl::IsUnavailable(identity.status()) || Instant::clock::now() >= deadline) return identity;
    std::this_thread::sleep_for(50ms);
  }
}

// Asking about some producer waits for the node's recovery. Until then its roster may be an old one.
absl::StatusOr<ledger::ProducerId> find_producer(const Node& node, const ledger::PublicKey& key) {
  const absl::StatusOr<v1::Identity> identity = describe_patiently(node, ledger::ProducerId{});
  TALLYRUN_TRY(identity);
  for (const v1::Identity::Producer& producer : identity->producers()) {
    if (producer.public_key() == as_text(key)) return static_cast<ledger::ProducerId>(producer.id());
  }
  return absl::PermissionDeniedError("the roster does not list this key among the producers of " +
                                     identity->member_name());
}

}  // namespace

absl::StatusOr<std::unique_ptr<Producer>> Producer::open(const Node& node, const Signer& key,
                                                         ProducerOptions options) {
  const absl::StatusOr<ledger::ProducerId> producer = find_producer(node, key.public_key());
  TALLYRUN_TRY(producer);
  const absl::StatusOr<v1::Identity> identity = describe_patiently(node, *producer);
  TALLYRUN_TRY(identity);
  if (identity->network().size() != ledger::NetworkId{}.size())
    return absl::InternalError("not a network's id");
  return std::unique_ptr<Producer>{new Producer{node, key, *identity, *producer, options}};
}

Producer::Producer(const Node& node, const Signer& key, const v1::Identity& identity,
                   ledger::ProducerId producer, const ProducerOptions& options)
    : node_{node},
      window_bytes_{options.window_bytes},
      payload_bytes_max_{identity.payload_bytes_max()},
      pipeline_{std::make_unique<Pipeline>(node, key, identity, producer, options)} {}

Producer::~Producer() = default;

void Producer::submit(std::string payload, Done done) { send({}, std::move(payload), std::move(done)); }

void Producer::repeat(std::uint64_t number, std::string payload, Done done) {
  send(number, std::move(payload), std::move(done));
}

void Producer::send(std::optional<std::uint64_t> number, std::string payload, Done done) {
  const std::size_t bytes = payload.size() + kBatchOverhead;
  std::unique_lock lock{mutex_};
  answered_.wait(lock, [&] { return unanswered_bytes_ == 0 || unanswered_bytes_ + bytes <= window_bytes_; });
  unanswered_bytes_ += bytes;
  lock.unlock();

  pipeline_->submit(number, std::move(payload), [this, bytes, done = std::move(done)](auto answer) {
    if (answer.ok()) remember(*answer);
    done(std::move(answer));
    const std::lock_guard guard{mutex_};
    unanswered_bytes_ -= bytes;
    answered_.notify_all();
  });
}

void Producer::remember(const ledger::Receipt& receipt) {
  const std::lock_guard guard{mutex_};
  LastReceipt& last = last_receipts_[receipt.incarnation];
  if (receipt.sequence >= last.receipt.sequence) last = {receipt};
}

void Producer::flush() {
  std::unique_lock lock{mutex_};
  answered_.wait(lock, [&] { return unanswered_bytes_ == 0; });
}

absl::StatusOr<ledger::Receipt> Producer::save(std::string payload) {
  const auto answer = std::make_shared<std::promise<absl::StatusOr<ledger::Receipt>>>();
  submit(std::move(payload), [answer](auto receipt) { answer->set_value(std::move(receipt)); });
  return answer->get_future().get();
}

absl::Status Producer::await(v1::Level level) {
  flush();
  const Instant deadline = Instant::clock::now() + node_.timeout();
  std::unique_lock lock{mutex_};
  const std::map<ledger::Incarnation, LastReceipt> receipts = last_receipts_;
  lock.unlock();
  for (const auto& [incarnation, asked] : receipts) {
    // The node could not say so again once the batch is trimmed.
    if (asked.confirmed >= level) continue;
    const absl::Status spread = node_.await(asked.receipt, level, deadline);
    if (!spread.ok())
      return {spread.code(), absl::StrCat("batch ", asked.receipt.sequence, ": ", spread.message())};
    const std::lock_guard guard{mutex_};
    LastReceipt& last = last_receipts_[incarnation];
    if (last.receipt == asked.receipt) last.confirmed = std::max(last.confirmed, std::optional{level});
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::client
