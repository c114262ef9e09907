#include "api/submit_stream.h"

#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

// A client that lets this many outcomes pile up is read no further.
constexpr int kUnwrittenMax = 1024;
// What a request costs on its way to the engine, besides its payload.
constexpr std::size_t kRequestOverhead = 512;

Duration patience_of(const v1::SubmitRequest& request) {
  const Duration asked = std::chrono::milliseconds{request.admission_timeout_ms()};
  return asked == 0s ? 2s : std::min<Duration>(asked, 60s);
}

// Counted in steps, so that time in which this thread could not write is not held against the client.
void count_down(rpc::Loop& loop, std::weak_ptr<custody::ForwardingHold> hold, int steps) {
  constexpr Duration kStep = 100ms;
  loop.after(kStep, [&loop, hold = std::move(hold), steps] {
    if (const auto kept = hold.lock()) steps > 1 ? count_down(loop, hold, steps - 1) : kept->reset();
  });
}

}  // namespace

custody::ForwardingHold with_patience(rpc::Loop& loop, custody::ForwardingHold hold) {
  const auto kept = std::make_shared<custody::ForwardingHold>(std::move(hold));
  count_down(loop, kept, 5);
  return kept;
}

void submit(Backend& backend, Budget& inbox, v1::SubmitRequest request, custody::OnOutcome on_outcome) {
  v1::Batch& message = *request.mutable_batch();
  ledger::Batch batch{static_cast<ledger::ProducerId>(message.producer()), message.producer_sequence()};
  if (!rpc::copy_exactly(message.signature(), batch.signature)) {
    return on_outcome(custody::Refusal{custody::Reason::kBadSignature});
  }
  batch.payload = Slice::adopt(std::move(*message.mutable_payload()));
  Budget::Charge charge = inbox.charge(batch.payload.size() + kRequestOverhead);
  backend.submit(std::move(batch), patience_of(request), std::move(charge), std::move(on_outcome));
}

v1::Refusal to_message(const custody::Refusal& refusal) {
  v1::Refusal message;
  message.set_code(static_cast<int>(custody::code_of(refusal.reason)));
  message.set_reason(std::string{custody::name_of(refusal.reason)});
  message.set_message(std::string{custody::describe(refusal.reason)});
  message.set_retry_after_ms(std::chrono::ceil<std::chrono::milliseconds>(refusal.retry_after).count());
  return message;
}

void SubmitStream::read() {
  if (reading_ || requests_ended_ || unwritten_.outcomes_size() >= kUnwrittenMax) return;
  reading_ = true;
  if (inbox_.spent()) {
    return handle().after(1ms, [](SubmitStream& stream) {
      stream.reading_ = false;
      stream.read();
    });
  }
  call_->read<v1::SubmitRequest>([this](std::optional<v1::SubmitRequest> request) {
    reading_ = false;
    on_request(std::move(request));
  });
}

void SubmitStream::on_request(std::optional<v1::SubmitRequest> request) {
  if (!request) {
    requests_ended_ = true;
    return write();
  }
  ++unanswered_;
  custody::OnOutcome answer = [handle = handle(), producer = request->batch().producer(),
                               sequence = request->batch().producer_sequence()](custody::Outcome outcome) {
    handle.post([producer, sequence, outcome = std::move(outcome)](SubmitStream& stream) mutable {
      stream.on_outcome(producer, sequence, std::move(outcome));
    });
  };
  submit(backend_, inbox_, *std::move(request), std::move(answer));
  read();
}

void SubmitStream::on_outcome(std::uint32_t producer, std::uint64_t producer_sequence,
                              custody::Outcome outcome) {
  --unanswered_;
  v1::Outcome& message = *unwritten_.add_outcomes();
  message.set_producer(producer);
  message.set_producer_sequence(producer_sequence);
  if (auto* saved = std::get_if<custody::Saved>(&outcome)) {
    *message.mutable_receipt() = rpc::to_message(saved->receipt);
    message.set_repeat(saved->repeat);
    holds_.push_back(with_patience(*call_->loop(), std::move(saved->hold)));
  } else {
    *message.mutable_refusal() = to_message(std::get<custody::Refusal>(outcome));
  }
  // A block's receipts come in a row. Writing after them puts them all in one response.
  if (unwritten_.outcomes_size() == 1) handle().post(&SubmitStream::write);
}

void SubmitStream::write() {
  if (writing_) return;
  if (unwritten_.outcomes().empty()) {
    if (requests_ended_ && unanswered_ == 0) call_->finish(absl::OkStatus());
    return;
  }
  writing_ = true;
  call_->write(serialize(std::exchange(unwritten_, {})), [this, holds = std::exchange(holds_, {})]() mutable {
    holds.clear();
    writing_ = false;
    write();
  });
  read();
}

}  // namespace tallyrun::api
