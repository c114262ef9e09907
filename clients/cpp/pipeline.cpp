#include "clients/cpp/pipeline.h"

#include <random>

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "rpc/convert.h"

namespace tallyrun::client {
namespace {

constexpr absl::string_view kNumberInDoubt = "tallyrun/number-in-doubt";
// The first may be another batch's fault, and the second an accident.
constexpr int kRejectionsMax = 3;
constexpr Duration kSigningSpell = 10ms;

// Whether something, such as a proxy, has ended the call on purpose, and not for want of a node or of time.
bool is_rejection(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  return code != grpc::UNAVAILABLE && code != grpc::CANCELLED && code != grpc::DEADLINE_EXCEEDED;
}

// Whose batch has a number. The key's last user may have had batches under way when we asked where to count
// on, even with the same payload. And a proxy may have sent ours twice, though we saw no break.
enum class Owner { kUs, kAnother, kUnknown };

Owner owner_of_number(const v1::Outcome& outcome, const PendingBatch& batch) {
  const std::string& reason = outcome.refusal().reason();
  if (reason == "conflict" || reason == "overtaken") return Owner::kAnother;
  if (batch.is_pinned || (!outcome.repeat() && reason != "already_saved")) return Owner::kUs;
  if (outcome.saved_by() != 0)
    return outcome.saved_by() == batch.request.sender() ? Owner::kUs : Owner::kAnother;
  // Whoever hands back a batch that has lost its place names no sender.
  if (batch.in_doubt) return Owner::kUs;
  return outcome.has_saved_by() ? Owner::kAnother : Owner::kUnknown;
}

std::uint64_t draw_sender() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>{1}(entropy);
}

absl::Status status_of(const v1::Refusal& refusal) {
  return {static_cast<absl::StatusCode>(refusal.code()), refusal.message()};
}

}  // namespace

std::optional<std::uint64_t> number_in_doubt(const absl::Status& answer) {
  const auto text = answer.GetPayload(kNumberInDoubt);
  std::uint64_t number = 0;
  return text && absl::SimpleAtoi(std::string{*text}, &number) ? std::optional{number} : std::nullopt;
}

Pipeline::Pipeline(const Node& node, const Signer& key, v1::Identity identity, ledger::ProducerId producer,
                   const ProducerOptions& options)
    : node_{node},
      key_{key},
      producer_{producer},
      identity_{std::move(identity)},
      sender_{draw_sender()},
      patience_{std::min<Duration>(options.patience, 24h * 365)},  // so that no sum overflows
      uncommitted_bytes_max_{options.uncommitted_bytes},
      sequence_last_{std::max(identity_.producer_sequence_last(),
                              std::max<std::uint64_t>(identity_.producer_sequence_fresh(), 1) - 1)},
      uncommitted_{node, loop_, [this](std::optional<Entry> unconfirmed, const absl::Status& answer) {
                     if (unconfirmed) on_unconfirmed(*std::move(unconfirmed), answer);
                     if (uncommitted_.bytes() > uncommitted_bytes_max_ && !answer.ok()) {
                       obstacle_ = "too many earlier batches wait for their commit";
                       give_up_overdue();
                     }
                     write();
                   }} {
  TALLYRUN_CHECK(rpc::copy_exactly(identity_.network(), network_));
  loop_.post([this, options] {
    connect();
    if (options.patience_in_doubt) keep_giving_up_unanswered(*options.patience_in_doubt);
  });
}

Pipeline::~Pipeline() {
  loop_.post([this] {
    closing_ = true;
    for (Entry& entry : uncommitted_.take_all()) send_again(std::move(entry));
    if (stream_) stream_->context.TryCancel();
    if (greeting_) greeting_->context.TryCancel();
  });
  loop_.stop();
  doubt_the_sent();
  const absl::Status destroyed = absl::CancelledError("the producer was destroyed");
  for (const auto& [sequence, entry] : unsent_) fail(entry, destroyed);
  for (const Entry& entry : unsigned_) fail(entry, destroyed);
  if (!has_left_doubt_) end_turn();
}

// If that is lost, the key's next user only leaves a gap.
void Pipeline::end_turn() const {
  v1::DescribeRequest request;
  request.set_producer(static_cast<std::uint32_t>(producer_));
  request.set_ends_turn(identity_.turn());
  node_.send_describe(request, 1s).IgnoreError();
}

void Pipeline::fail(const Entry& batch, const absl::Status& why) {
  const Producer::Done& done = batch.receipt ? batch.on_settled : batch.on_answered;
  if (!batch.in_doubt) return done(why);
  has_left_doubt_ |= !batch.receipt;
  const std::string number = std::to_string(batch.number());
  absl::Status unknown = absl::UnknownError(
      absl::StrCat("an attempt may have saved it, as number ", number, "; ", why.message()));
  unknown.SetPayload(kNumberInDoubt, absl::Cord{number});
  done(unknown);
}

void Pipeline::submit(std::optional<std::uint64_t> number, std::string payload, Producer::Done on_answered,
                      Producer::Done on_settled) {
  Entry entry{.on_answered = std::move(on_answered),
              .on_settled = std::move(on_settled),
              .is_pinned = number.has_value(),
              .in_doubt = number.has_value()};
  entry.request.mutable_batch()->set_payload(std::move(payload));
  number ? entry.request.mutable_batch()->set_producer_sequence(*number) : entry.request.set_sender(sender_);
  loop_.post([this, entry = std::move(entry)]() mutable {
    unsigned_.push_back(std::move(entry));
    if (unsigned_.size() == 1) loop_.after(0s, [this] { sign_for_a_while(); });
  });
}

// A token may take a tenth of a second for each, and the conversation must go on meanwhile.
void Pipeline::sign_for_a_while() {
  const Instant began = Instant::clock::now();
  for (; !closing_ && !unsigned_.empty(); unsigned_.pop_front()) {
    if (const Duration spent = Instant::clock::now() - began; spent > kSigningSpell)
      return loop_.after(spent / 10, [this] { sign_for_a_while(); });
    take_on(std::move(unsigned_.front()));
  }
}

void Pipeline::take_on(Entry entry) {
  const std::optional<std::uint64_t> number = entry.is_pinned ? std::optional{entry.number()} : std::nullopt;
  if (number && (sent_.contains(*number) || unsent_.contains(*number)))
    return fail(entry, absl::FailedPreconditionError("a batch of that number is under way; repeat it later"));
  entry.deadline = Instant::clock::now() + patience_;
  // gRPC would end the whole call over a far too large one.
  if (entry.request.batch().payload().size() <= identity_.payload_bytes_max())
    return enqueue(std::move(entry), number);
  fail(entry, absl::InvalidArgumentError("a batch has at most " +
                                         std::to_string(identity_.payload_bytes_max()) + " bytes"));
}

void Pipeline::enqueue(Entry entry, std::optional<std::uint64_t> number) {
  const std::uint64_t sequence = number.value_or(sequence_last_ + 1);
  if (sequence == 0) return fail(entry, absl::OutOfRangeError("a key's numbers go from 1 to 2^64 - 1"));
  v1::Batch& batch = *entry.request.mutable_batch();
  batch.set_producer(static_cast<std::uint32_t>(producer_));
  batch.set_producer_sequence(sequence);
  const Slice borrowed{nullptr, as_bytes(batch.payload())};
  entry.digest =
      ledger::batch_digest(network_, member_at(identity_.member()), {producer_, sequence, {}, borrowed});
  const absl::StatusOr<ledger::Signature> signature = key_.sign(entry.digest);
  if (!signature.ok()) return fail(entry, signature.status());
  sequence_last_ = std::max(sequence_last_, sequence);
  batch.set_signature(signature->data(), signature->size());
  unsent_.emplace(sequence, std::move(entry));
  write();
}

void Pipeline::connect() {
  if (closing_) return;
  finish_reconnecting(*node_.channel());
  stream_ = std::make_shared<Stream>();
  stream_->call =
      v1::Submission::Stub{node_.channel()}.PrepareAsyncSubmitStream(&stream_->context, loop_.queue());
  stream_->call->StartCall(loop_.then([this](bool ok) { ok && !closing_ ? greet() : on_broken(); }));
}

// Another node may have the address by now. It could say nothing of our batches, and must not be shown them.
void Pipeline::greet() {
  greeting_ = std::make_unique<Greeting>();
  greeting_->call =
      v1::Submission::Stub{node_.channel()}.AsyncDescribe(&greeting_->context, {}, loop_.queue());
  greeting_->call->Finish(&greeting_->identity, &greeting_->status, loop_.then([this](bool) {
    const std::unique_ptr<Greeting> greeting = std::move(greeting_);
    const bool is_ours = greeting->identity.network() == identity_.network() &&
                         greeting->identity.member() == identity_.member();
    // A node that has left the roster has no identity, but still answers retries.
    if (is_ours || greeting->status.error_code() == grpc::FAILED_PRECONDITION) {
      if (!is_ours) hopeless_from_ = std::min(hopeless_from_, Instant::clock::now() + patience_);
      stream_->writable = true;
      read();
      return write();
    }
    obstacle_ = greeting->status.ok() ? "another member's node has the address"
                                      : "the node is out of reach: " + greeting->status.error_message();
    stream_->context.TryCancel();
    on_broken();
  }));
}

void Pipeline::read() {
  stream_->call->Read(&stream_->response, loop_.then([this](bool ok) {
    if (!ok) return on_broken();
    for (const v1::Outcome& outcome : stream_->response.outcomes()) on_outcome(outcome);
    if (!closing_) uncommitted_.ask();
    read();
    write();
  }));
}

void Pipeline::write() {
  if (!stream_ || !stream_->writable || resting_ || unsent_.empty()) return;
  if (!sent_.empty() && sent_.begin()->second.rejections > 0) return;
  if (is_probing_ && sent_.contains(probe_)) return;
  if (uncommitted_.bytes() > uncommitted_bytes_max_ || sent_.contains(unsent_.begin()->first)) return;
  Entry& entry = sent_.insert(unsent_.extract(unsent_.begin()))->second;
  if (!entry.receipt) probe_ = entry.number();
  // A refusal settles nothing for one in doubt, and would only make the node idle.
  const Duration left = entry.in_doubt ? patience_ : deadline_of(entry) - Instant::clock::now();
  entry.request.set_admission_timeout_ms(std::clamp<Duration>(left, 100ms, 60s) / 1ms);
  stream_->writable = false;
  stream_->call->Write(entry.request, loop_.then([this, stream = stream_](bool ok) {
    stream->writable = ok;
    write();
  }));
}

void Pipeline::on_outcome(const v1::Outcome& outcome) {
  Entries::node_type answered = sent_.extract(outcome.producer_sequence());
  if (answered.empty()) return;
  Entry& entry = answered.mapped();
  entry.rejections = 0;
  if (outcome.refusal().reason() == "overtaken" && !entry.is_pinned) catch_up(entry.number());
  const Owner owner = owner_of_number(outcome, entry);
  if (owner == Owner::kAnother) return on_number_lost(std::move(entry), status_of(outcome.refusal()));
  if (owner == Owner::kUnknown) {
    entry.in_doubt = true;
    return fail(entry, absl::AlreadyExistsError("the node cannot tell whose attempt has saved that number"));
  }
  if (!outcome.has_receipt()) return on_refusal(std::move(answered), outcome.refusal());
  is_probing_ &= outcome.repeat();
  skip_ = 0;
  const absl::StatusOr<ledger::Receipt> receipt = rpc::from_message(outcome.receipt());
  if (receipt.ok() && receipt->digest == entry.digest) {
    if (!std::exchange(entry.receipt, *receipt)) std::exchange(entry.on_answered, nullptr)(receipt);
    return uncommitted_.add(std::move(entry));
  }
  entry.in_doubt = true;
  fail(entry, absl::InternalError("the node's receipt is for another batch"));
}

// Other users of the key may have leapt far ahead, so each round without a receipt skips twice as far.
void Pipeline::catch_up(std::uint64_t overtaken) {
  if (overtaken <= skipped_to_) return;
  skipped_to_ = sequence_last_ += std::min(skip_, UINT64_MAX - sequence_last_);
  skip_ = 2 * skip_ + 1;
}

// The batch is not saved under its number, and never will be. A caller who keeps that number would know
// nothing of a second one, and would have the payload saved again.
void Pipeline::on_number_lost(Entry entry, const absl::Status& why) {
  entry.in_doubt = false;
  entry.is_pinned ? fail(entry, why) : enqueue(std::move(entry));
}

void Pipeline::on_refusal(Entries::node_type answered, const v1::Refusal& refusal) {
  Entry& entry = answered.mapped();
  const absl::Status why = status_of(refusal);
  // The node has forgotten the receipt, but can look it up.
  if (entry.has_own_receipt() && (absl::IsAlreadyExists(why) || absl::IsOutOfRange(why)))
    return uncommitted_.add(std::move(entry));
  // The node has looked that number up, and no attempt that is still on its way can save it any more.
  if (entry.is_pinned && !entry.receipt && refusal.reason() == "unknown_producer") entry.in_doubt = false;
  entry.in_doubt |= absl::IsUnavailable(why) || absl::IsAlreadyExists(why) || absl::IsOutOfRange(why);
  if (refusal.reason() == "recovering" && Instant::clock::now() >= hopeless_from_) {
    fail(entry, why);
    obstacle_ = "the member has left the roster";
    return give_up(unsent_, [](const Entry& it) { return !it.in_doubt; });
  }
  const bool worth_retrying = entry.in_doubt || entry.receipt || Instant::clock::now() < deadline_of(entry);
  if (!absl::IsUnavailable(why) && !(absl::IsResourceExhausted(why) && worth_retrying))
    return fail(entry, why);

  // The probe's next attempt, and then the turn of those behind it.
  if (is_probing_ && absl::IsUnavailable(why)) patient_until_ = Instant::clock::now() + 2 * patience_;
  unsent_.insert(std::move(answered));
  obstacle_ = refusal.message();
  if (std::exchange(resting_, true)) return;
  loop_.after(std::max(refusal.retry_after_ms(), 1U) * 1ms, [this] {
    resting_ = false;
    give_up_overdue();
    write();
  });
}

void Pipeline::on_unconfirmed(Entry entry, const absl::Status& answer) {
  if (absl::IsAborted(answer)) return on_number_lost(std::move(entry), answer);
  entry.in_doubt = true;
  std::exchange(entry.was_unconfirmed, true) ? fail(entry, answer) : send_again(std::move(entry));
}

void Pipeline::send_again(Entry entry) {
  entry.in_doubt = true;
  entry.deadline = Instant::clock::now() + patience_;
  const std::uint64_t number = entry.number();
  unsent_.emplace(number, std::move(entry));
}

void Pipeline::on_broken() {
  const std::uint64_t oldest = sent_.empty() ? 0 : sent_.begin()->first;
  doubt_the_sent();
  is_probing_ = true;
  const std::shared_ptr<Stream> stream = std::exchange(stream_, nullptr);
  stream->call->Finish(&stream->status, loop_.then([this, stream, oldest](bool) {
    // If the call was cancelled here, the greeting has said why.
    if (stream->status.error_code() != grpc::CANCELLED)
      obstacle_ = "the node is out of reach: " + stream->status.error_message();
    if (is_rejection(stream->status)) on_rejected(oldest, stream->status);
    give_up_overdue();
    loop_.after(50ms, [this] { connect(); });
  }));
}

void Pipeline::on_rejected(std::uint64_t oldest, const grpc::Status& status) {
  const auto found = unsent_.find(oldest);
  if (found == unsent_.end() || ++found->second.rejections < kRejectionsMax) return;
  const std::size_t bytes = found->second.request.batch().payload().size();
  fail(unsent_.extract(found).mapped(),
       absl::AbortedError(
           absl::StrCat("every call with this batch of ", bytes,
                        " bytes is rejected, perhaps by a proxy's limit: ", status.error_message())));
}

// The node may come back with another disk.
void Pipeline::doubt_the_sent() {
  for (Entry& entry : uncommitted_.take_all()) send_again(std::move(entry));
  for (auto& [sequence, entry] : sent_) entry.in_doubt = true;
  unsent_.merge(sent_);
}

void Pipeline::give_up_overdue() {
  const Instant now = Instant::clock::now();
  give_up(unsent_,
          [&](const Entry& entry) { return !entry.in_doubt && !entry.receipt && deadline_of(entry) <= now; });
}

// On a timer of its own, for a silent node causes no other event. A batch with a receipt is kept: this may be
// its only copy.
void Pipeline::keep_giving_up_unanswered(Duration patience_in_doubt) {
  const Instant due = Instant::clock::now() - patience_in_doubt;
  const auto is_hopeless = [&](const Entry& entry) { return !entry.receipt && entry.deadline <= due; };
  for (auto& [sequence, entry] : sent_) entry.in_doubt |= is_hopeless(entry);
  give_up(sent_, is_hopeless);
  give_up(unsent_, is_hopeless);
  loop_.after(100ms, [this, patience_in_doubt] { keep_giving_up_unanswered(patience_in_doubt); });
}

void Pipeline::give_up(Entries& entries, absl::FunctionRef<bool(const Entry&)> is_hopeless) {
  for (auto next = entries.begin(); next != entries.end();) {
    const auto present = next++;
    if (is_hopeless(present->second))
      fail(entries.extract(present).mapped(), absl::ResourceExhaustedError(obstacle_));
  }
}

}  // namespace tallyrun::client
