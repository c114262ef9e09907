#include "clients/cpp/pipeline.h"

#include "rpc/convert.h"

namespace tallyrun::client {

Pipeline::Pipeline(const Node& node, const ledger::SigningKey& key, v1::Identity identity,
                   ledger::ProducerId producer, Duration patience)
    : channel_{node.channel()},
      key_{key},
      producer_{producer},
      identity_{std::move(identity)},
      patience_{patience},
      sequence_last_{identity_.producer_sequence_last()} {
  TALLYRUN_CHECK(rpc::copy_exactly(identity_.network(), network_));
  loop_.post([this] { connect(); });
}

Pipeline::~Pipeline() {
  loop_.post([this] {
    closing_ = true;
    if (stream_) stream_->context.TryCancel();
  });
  loop_.stop();
  unsent_.merge(sent_);
  for (auto& [sequence, entry] : unsent_) entry.done(absl::CancelledError("the producer was destroyed"));
}

void Pipeline::submit(std::string payload, Producer::Done done) {
  Entry entry{.deadline = Instant::clock::now() + patience_, .done = std::move(done)};
  entry.request.mutable_batch()->set_payload(std::move(payload));
  loop_.post([this, entry = std::move(entry)]() mutable {
    // gRPC would end the whole call over a far too large one.
    if (entry.request.batch().payload().size() <= identity_.payload_bytes_max())
      return enqueue(std::move(entry));
    entry.done(absl::InvalidArgumentError("a batch has at most " +
                                          std::to_string(identity_.payload_bytes_max()) + " bytes"));
  });
}

void Pipeline::enqueue(Entry entry) {
  v1::Batch& batch = *entry.request.mutable_batch();
  batch.set_producer(static_cast<std::uint32_t>(producer_));
  batch.set_producer_sequence(++sequence_last_);
  const Slice borrowed{nullptr, as_bytes(batch.payload())};
  entry.digest = ledger::batch_digest(network_, member_at(identity_.member()),
                                      {producer_, sequence_last_, {}, borrowed});
  const ledger::Signature signature = key_.sign(entry.digest);
  batch.set_signature(signature.data(), signature.size());
  unsent_.emplace(sequence_last_, std::move(entry));
  write();
}

void Pipeline::connect() {
  if (closing_) return;
  finish_reconnecting(*channel_);
  stream_ = std::make_shared<Stream>();
  stream_->call = v1::Submission::Stub{channel_}.PrepareAsyncSubmitStream(&stream_->context, loop_.queue());
  stream_->call->StartCall(loop_.then([this](bool ok) {
    if (!ok) return on_broken();
    stream_->writable = true;
    read();
    write();
  }));
}

void Pipeline::read() {
  stream_->call->Read(&stream_->response, loop_.then([this](bool ok) {
    if (!ok) return on_broken();
    for (const v1::Outcome& outcome : stream_->response.outcomes()) on_outcome(outcome);
    read();
    write();
  }));
}

void Pipeline::write() {
  if (!stream_ || !stream_->writable || resting_ || unsent_.empty()) return;
  Entry& entry = sent_.insert(unsent_.extract(unsent_.begin())).position->second;
  const Duration left = std::clamp<Duration>(entry.deadline - Instant::clock::now(), 100ms, 60s);
  entry.request.set_admission_timeout_ms(left / 1ms);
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
  if (outcome.has_receipt()) {
    const absl::StatusOr<ledger::Receipt> receipt = rpc::from_message(outcome.receipt());
    if (!receipt.ok() || receipt->digest == entry.digest) return entry.done(receipt);
    return entry.done(absl::InternalError("the node's receipt is for another batch"));
  }

  const v1::Refusal& refusal = outcome.refusal();
  // The key's last user had batches under way when we asked for its last number. Ours can never be saved
  // under this one, so it may safely take another. "Already saved" can be of ours only if it was in doubt.
  // Nor can a number ever be saved that too many others have overtaken.
  if (refusal.reason() == "conflict" || refusal.reason() == "overtaken" ||
      (refusal.reason() == "already_saved" && !entry.in_doubt)) {
    entry.in_doubt = false;
    return enqueue(std::move(entry));
  }

  const absl::Status why{static_cast<absl::StatusCode>(refusal.code()), refusal.message()};
  entry.in_doubt |= absl::IsUnavailable(why);
  const bool worth_retrying = entry.in_doubt || Instant::clock::now() < entry.deadline;
  if (!absl::IsUnavailable(why) && !(absl::IsResourceExhausted(why) && worth_retrying))
    return entry.done(why);

  unsent_.insert(std::move(answered));
  if (std::exchange(resting_, true)) return;
  loop_.after(std::max(refusal.retry_after_ms(), 1U) * 1ms, [this, why] {
    resting_ = false;
    give_up_overdue(absl::ResourceExhaustedError(why.message()));
    write();
  });
}

void Pipeline::on_broken() {
  for (auto& [sequence, entry] : sent_) entry.in_doubt = true;
  unsent_.merge(sent_);
  const std::shared_ptr<Stream> stream = std::exchange(stream_, nullptr);
  stream->call->Finish(&stream->status, loop_.then([this, stream](bool) {
    give_up_overdue(
        absl::ResourceExhaustedError("the node is out of reach: " + stream->status.error_message()));
    loop_.after(50ms, [this] { connect(); });
  }));
}

void Pipeline::give_up_overdue(const absl::Status& why) {
  const Instant now = Instant::clock::now();
  for (auto next = unsent_.begin(); next != unsent_.end();) {
    const auto present = next++;
    if (present->second.in_doubt || present->second.deadline > now) continue;
    unsent_.extract(present).mapped().done(why);
  }
}

}  // namespace tallyrun::client
