#include "api/submit_stream.h"

#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

// A client that lets this many outcomes pile up is read no further.
constexpr std::size_t kUnwrittenMax = 1024;
// What a request costs on its way to the engine, besides its payload.
constexpr std::size_t kRequestOverhead = 512;
constexpr std::size_t kNarrowWindowBytes = 64 << 10, kWideWindowBytesMax = 4 << 20;

Duration patience_for(Duration asked) { return asked == 0s ? 2s : std::min<Duration>(asked, 60s); }

// Counted in steps, so that time in which this thread could not write is not held against the client.
void count_down(Loop& loop, std::weak_ptr<custody::ForwardingHold> hold, int steps) {
  constexpr Duration kStep = 100ms;
  loop.after(kStep, [&loop, hold = std::move(hold), steps] {
    if (const auto kept = hold.lock()) steps > 1 ? count_down(loop, hold, steps - 1) : kept->reset();
  });
}

}  // namespace

custody::ForwardingHold with_patience(Loop& loop, custody::ForwardingHold hold) {
  const auto kept = std::make_shared<custody::ForwardingHold>(std::move(hold));
  count_down(loop, kept, 5);
  return kept;
}

void submit(Backend& backend, const Budget& inbox, SubmitRequest request, Budget::Charge arrival,
            custody::OnOutcome on_outcome) {
  Budget::Charge charge = inbox.charge(request.batch.payload.size() + kRequestOverhead);
  // Each of the engine's queues has room for one batch of any size. Together they must not hold that many.
  if (arrival && request.batch.payload.size() > backend.options().memory_bytes / 4) {
    Slice& payload = request.batch.payload;
    payload = {std::make_shared<std::pair<Slice, Budget::Charge>>(payload, arrival), payload.view()};
  }
  if (arrival)
    charge = std::make_shared<std::array<Budget::Charge, 2>>(std::array{charge, std::move(arrival)});
  if (request.has_signature) {
    return backend.submit(std::move(request.batch), patience_for(request.admission_timeout),
                          std::move(charge), std::move(on_outcome));
  }
  // By way of the engine all the same, so that these come no faster than others.
  backend.ask([charge, on_outcome = std::move(on_outcome)](engine::Engine&, Instant) mutable {
    on_outcome(custody::Refusal{custody::Reason::kBadSignature});
  });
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
  const bool piles_up =
      unwritten_.outcomes >= kUnwrittenMax || (unwritten_.outcomes > 0 && call_->route().outbox.spent());
  if (reading_ || requests_ended_ || piles_up) return;
  reading_ = true;
  if (budgets_.inbox.spent()) {
    return handle().after(1ms, [](SubmitStream& stream) {
      stream.reading_ = false;
      stream.read();
    });
  }
  if (!wide_window_) widen_window();
  call_->read([this](std::optional<Request> request) {
    reading_ = false;
    on_request(std::move(request));
  });
}

void SubmitStream::widen_window() {
  if (budgets_.wide_windows.spent()) return call_->widen_window(kNarrowWindowBytes);
  wide_window_ = budgets_.wide_windows.charge(1);
  const std::size_t share = backend_.options().memory_bytes / 4 / budgets_.wide_windows.bytes();
  call_->widen_window(std::clamp(share, kNarrowWindowBytes, kWideWindowBytesMax));
}

void SubmitStream::on_request(std::optional<Request> request) {
  if (!request) {
    requests_ended_ = true;
    return write();
  }
  absl::StatusOr<SubmitRequest> parsed = parse_submit_request(request->bytes);
  if (!parsed.ok()) return call_->finish(parsed.status());
  ++unanswered_;
  custody::OnOutcome answer = [handle = handle(),
                               producer = static_cast<std::uint32_t>(parsed->batch.producer),
                               sequence = parsed->batch.producer_sequence](custody::Outcome outcome) {
    handle.post([producer, sequence, outcome = std::move(outcome)](SubmitStream& stream) mutable {
      stream.on_outcome(producer, sequence, std::move(outcome));
    });
  };
  submit(backend_, budgets_.inbox, *std::move(parsed), std::move(request->charge), std::move(answer));
  read();
}

void SubmitStream::on_outcome(std::uint32_t producer, std::uint64_t producer_sequence,
                              custody::Outcome outcome) {
  --unanswered_;
  v1::SubmitResponse response;
  v1::Outcome& message = *response.add_outcomes();
  message.set_producer(producer);
  message.set_producer_sequence(producer_sequence);
  if (auto* saved = std::get_if<custody::Saved>(&outcome)) {
    *message.mutable_receipt() = rpc::to_message(saved->receipt);
    message.set_repeat(saved->repeat);
    unwritten_.holds.push_back(with_patience(*call_->loop(), std::move(saved->hold)));
  } else {
    *message.mutable_refusal() = to_message(std::get<custody::Refusal>(outcome));
  }
  // Responses that follow each other are one response with the outcomes of all.
  const std::size_t capacity = unwritten_.bytes.capacity();
  response.AppendToString(&unwritten_.bytes);
  if (unwritten_.bytes.capacity() != capacity)
    unwritten_.charge = call_->route().outbox.charge(unwritten_.bytes.capacity());
  // A block's receipts come in a row. Writing after them puts them all in one response.
  if (++unwritten_.outcomes == 1) handle().post(&SubmitStream::write);
}

void SubmitStream::write() {
  if (writing_) return;
  if (unwritten_.outcomes == 0) {
    if (requests_ended_ && unanswered_ == 0) call_->finish(absl::OkStatus());
    return;
  }
  writing_ = true;
  Unwritten next = std::exchange(unwritten_, {});
  const Encoded response = Encoded::of(Slice::copy_of(as_bytes(next.bytes)));
  call_->write(response, [this, holds = std::move(next.holds)]() mutable {
    holds.clear();
    writing_ = false;
    write();
  });
  read();
}

}  // namespace tallyrun::api
