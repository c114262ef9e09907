#include "clients/cpp/producer.h"

#include <future>

#include "absl/strings/str_cat.h"
#include "base/try.h"
#include "clients/cpp/pipeline.h"

namespace tallyrun::client {
namespace {

absl::StatusOr<v1::Identity> describe_patiently(const Node& node, ledger::ProducerId producer,
                                                bool begins_turn) {
  v1::DescribeRequest request;
  request.set_producer(static_cast<std::uint32_t>(producer));
  request.set_begins_turn(begins_turn);
  const Instant deadline = Instant::clock::now() + node.timeout();
  while (true) {
    absl::StatusOr<v1::Identity> identity = node.send_describe(request, node.timeout());
    if (!absl::IsUnavailable(identity.status()) || Instant::clock::now() >= deadline) return identity;
    std::this_thread::sleep_for(50ms);
  }
}

// Asking about some producer waits for the node's recovery. Until then its roster may be an old one.
absl::StatusOr<ledger::ProducerId> find_producer(const Node& node, const ledger::PublicKey& key) {
  const absl::StatusOr<v1::Identity> identity =
      describe_patiently(node, ledger::ProducerId{}, /*begins_turn=*/false);
  TALLYRUN_TRY(identity);
  // A revoked key saves nothing new, but must be able to ask what has become of its batches.
  for (const auto* producers : {&identity->producers(), &identity->revoked_producers()}) {
    for (const v1::Identity::Producer& producer : *producers) {
      if (producer.public_key() == as_text(key)) return static_cast<ledger::ProducerId>(producer.id());
    }
  }
  return absl::PermissionDeniedError("the roster does not list this key among the producers of " +
                                     identity->member_name());
}

absl::Status loss_of(const ledger::Receipt& first, const absl::Status& why) {
  absl::Status loss = absl::FailedPreconditionError(
      absl::StrCat("batch ", first.sequence, " may have lost its place: ", why.message()));
  why.ForEachPayload([&](auto name, const auto& payload) { loss.SetPayload(name, payload); });
  return loss;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Producer>> Producer::open(const Node& node, const Signer& key,
                                                         ProducerOptions options) {
  const absl::StatusOr<ledger::ProducerId> producer = find_producer(node, key.public_key());
  TALLYRUN_TRY(producer);
  const absl::StatusOr<v1::Identity> identity = describe_patiently(node, *producer, /*begins_turn=*/true);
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
      on_moved_{options.on_moved},
      on_lost_{options.on_lost},
      pipeline_{std::make_unique<Pipeline>(node, key, identity, producer, options)} {}

Producer::~Producer() { is_closing_ = true; }

void Producer::submit(std::string payload, Done done) { send({}, std::move(payload), std::move(done)); }

void Producer::repeat(std::uint64_t number, std::string payload, Done done) {
  send(number, std::move(payload), std::move(done));
}

void Producer::send(std::optional<std::uint64_t> number, std::string payload, Done done) {
  const std::size_t bytes = payload.size() + PendingBatch::kOverhead;
  std::unique_lock lock{mutex_};
  answered_.wait(lock, [&] { return unanswered_bytes_ == 0 || unanswered_bytes_ + bytes <= window_bytes_; });
  unanswered_bytes_ += bytes;
  const std::uint64_t id = ++id_last_;
  unanswered_.insert(unanswered_.end(), id);
  lock.unlock();

  auto on_answered = [this, id, bytes, done = std::move(done)](absl::StatusOr<ledger::Receipt> answer) {
    std::unique_lock guard{mutex_};
    if (answer.ok()) uncommitted_.emplace_hint(uncommitted_.end(), id, *answer);
    guard.unlock();
    done(std::move(answer));
    guard.lock();
    unanswered_.erase(id);
    unanswered_bytes_ -= bytes;
    answered_.notify_all();
  };
  pipeline_->submit(number, std::move(payload), std::move(on_answered),
                    [this, id](const auto& committed) { settle(id, committed); });
}

void Producer::settle(std::uint64_t id, const absl::StatusOr<ledger::Receipt>& committed) {
  std::unique_lock lock{mutex_};
  const ledger::Receipt first = uncommitted_.at(id);
  if (!committed.ok()) failure_.Update(loss_of(first, committed.status()));
  lock.unlock();
  if (committed.ok() && *committed != first && on_moved_) on_moved_(first, *committed);
  if (!committed.ok() && !is_closing_ && on_lost_) on_lost_(loss_of(first, committed.status()));
  lock.lock();
  if (committed.ok()) {
    LastReceipt& last = last_receipts_[committed->incarnation];
    if (committed->sequence >= last.receipt.sequence) last = {*committed};
  }
  uncommitted_.erase(id);
  answered_.notify_all();
}

void Producer::flush() {
  std::unique_lock lock{mutex_};
  answered_.wait(lock,
                 [this, last = id_last_] { return unanswered_.empty() || *unanswered_.begin() > last; });
}

absl::StatusOr<ledger::Receipt> Producer::save(std::string payload) {
  const auto answer = std::make_shared<std::promise<absl::StatusOr<ledger::Receipt>>>();
  submit(std::move(payload), [answer](auto receipt) { answer->set_value(std::move(receipt)); });
  return answer->get_future().get();
}

absl::Status Producer::await_commits(Instant deadline) {
  std::unique_lock lock{mutex_};
  const bool are_settled = answered_.wait_until(lock, deadline, [this, last = id_last_] {
    return uncommitted_.empty() || uncommitted_.begin()->first > last;
  });
  if (are_settled || !failure_.ok()) return failure_;
  return absl::DeadlineExceededError(
      absl::StrCat("batch ", uncommitted_.begin()->second.sequence, ": it is not known to be committed"));
}

absl::Status Producer::await(v1::Level level) {
  flush();
  const Instant deadline = Instant::clock::now() + node_.timeout();
  if (level != v1::LEVEL_SAVED) TALLYRUN_TRY(await_commits(deadline));
  std::unique_lock lock{mutex_};
  if (level == v1::LEVEL_SAVED || level == v1::LEVEL_COMMITTED) return failure_;
  const std::map<ledger::Incarnation, LastReceipt> receipts = last_receipts_;
  lock.unlock();
  for (const auto& [incarnation, asked] : receipts) {
    // A node before 0.7.0 could not say so again once the batch is trimmed.
    if (asked.confirmed >= level) continue;
    const absl::Status spread = node_.await_spread(asked.receipt, level, deadline);
    if (!spread.ok())
      return {spread.code(), absl::StrCat("batch ", asked.receipt.sequence, ": ", spread.message())};
    const std::lock_guard guard{mutex_};
    LastReceipt& last = last_receipts_[incarnation];
    if (last.receipt == asked.receipt) last.confirmed = std::max(last.confirmed, std::optional{level});
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::client
