#include "api/submit_stream.h"

#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

// A client that lets this many outcomes pile up is read no further.
constexpr std::size_t kUnwrittenMax = 1024;
// What a request costs on its way to the engine, besides its payload.
constexpr std::size_t kRequestOverhead = 512;
constexpr std::size_t kNarrowWindowBytes = 64 << 10, kWideWindowBytesMax = 4 << 20;

// The most that is gathered before the inbox is charged for it.
constexpr std::size_t kGatheredBytesMax = 64 << 10;

std::size_t cost_of(const SubmitRequest& request) { return request.batch.payload.size() + kRequestOverhead; }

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

void submit(Backend& backend, const Budget& inbox, std::vector<SubmitRequest> requests,
            Budget::Charge arrival, Backend::OnOutcomes on_outcomes) {
  std::size_t cost = 0;
  for (const SubmitRequest& request : requests) cost += cost_of(request);
  Budget::Charge charge = inbox.charge(cost);
  // Each of the engine's queues has room for one batch of any size. Together they must not hold that many.
  if (Slice& payload = requests.back().batch.payload;
      arrival && payload.size() > backend.options().memory_bytes / 4)
    payload = {std::make_shared<std::pair<Slice, Budget::Charge>>(payload, arrival), payload.view()};
  if (arrival)
    charge = std::make_shared<std::array<Budget::Charge, 2>>(std::array{charge, std::move(arrival)});
  backend.submit(std::move(requests), std::move(charge), std::move(on_outcomes));
}

v1::Refusal to_message(const custody::Refusal& refusal) {
  v1::Refusal message;
  message.set_code(static_cast<int>(custody::code_of(refusal.reason)));
  message.set_reason(std::string{custody::name_of(refusal.reason)});
  message.set_message(std::string{custody::describe(refusal.reason)});
  message.set_retry_after_ms(std::chrono::ceil<std::chrono::milliseconds>(refusal.retry_after).count());
  return message;
}

// Brings outcomes from the engine's thread. Those that come in a row share a task.
class SubmitStream::Answerer {
 public:
  explicit Answerer(Handle<SubmitStream> stream) : stream_{std::move(stream)} {}

  void operator()(SubmitAnswer answer) {
    if (const std::shared_ptr<Row> row = posted_.lock()) {
      const std::lock_guard lock{row->mutex};
      if (!row->outcomes.empty()) return row->outcomes.push_back(std::move(answer));
    }
    const auto row = std::make_shared<Row>();
    row->outcomes.push_back(std::move(answer));
    posted_ = row;
    stream_.post([row](SubmitStream& stream) {
      for (SubmitAnswer& each : row->take()) stream.on_outcome(std::move(each));
    });
  }

 private:
  struct Row {
    std::mutex mutex;
    std::vector<SubmitAnswer> outcomes;  // empty once taken

    std::vector<SubmitAnswer> take() {
      const std::lock_guard lock{mutex};
      return std::exchange(outcomes, {});
    }
  };

  Handle<SubmitStream> stream_;
  // Only the task owns it, so that its holds are dropped also if the stream has gone.
  std::weak_ptr<Row> posted_;
};

SubmitStream::SubmitStream(Call& call, Backend& backend, Budgets budgets)
    : call_{call.shared_from_this()},
      backend_{backend},
      budgets_{std::move(budgets)},
      window_bytes_{kNarrowWindowBytes} {
  call_->widen_window(window_bytes_);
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
  call_->read([this](std::optional<Request> request) {
    reading_ = false;
    on_request(std::move(request));
  });
}

// A window cannot be taken back. So only a stream that fills its own within a second gets a wider one, and
// leaves most of the memory to those that come later.
void SubmitStream::widen_window_after(std::size_t bytes) {
  if ((recent_bytes_ += bytes) < window_bytes_) return;
  const Instant now = Instant::clock::now();
  const bool is_busy = now - recent_since_ < 1s;
  recent_bytes_ = 0, recent_since_ = now;
  const std::size_t wider = std::min((budgets_.wide_windows.left() + window_bytes_) / 4, kWideWindowBytesMax);
  if (!is_busy || wider <= window_bytes_) return;
  wide_window_ = budgets_.wide_windows.charge(window_bytes_ = wider);
  call_->widen_window(window_bytes_);
}

void SubmitStream::on_request(std::optional<Request> request) {
  if (!request) {
    requests_ended_ = true;
    return write();
  }
  absl::StatusOr<SubmitRequest> parsed = parse_submit_request(request->bytes);
  if (!parsed.ok()) return call_->finish(parsed.status());
  widen_window_after(request->bytes.size());
  ++unanswered_;
  gathered_bytes_ += cost_of(*parsed);
  gathered_.push_back(*std::move(parsed));
  if (request->charge || gathered_bytes_ >= kGatheredBytesMax) {
    hand_over(std::move(request->charge));
  } else if (gathered_.size() == 1) {
    call_->loop()->post([self = shared_from_this()] { self->hand_over(nullptr); });
  }
  read();
}

void SubmitStream::hand_over(Budget::Charge arrival) {
  if (gathered_.empty()) return;
  gathered_bytes_ = 0;
  submit(backend_, budgets_.inbox, std::exchange(gathered_, {}), std::move(arrival), Answerer{handle()});
}

void SubmitStream::on_outcome(SubmitAnswer answer) {
  auto& [number, outcome, saved_by] = answer;
  --unanswered_;
  v1::SubmitResponse response;
  v1::Outcome& message = *response.add_outcomes();
  message.set_producer(static_cast<std::uint32_t>(number.first));
  message.set_producer_sequence(number.second);
  if (saved_by) message.set_saved_by(static_cast<std::uint64_t>(*saved_by));
  if (auto* saved = std::get_if<custody::Saved>(&outcome)) {
    *message.mutable_receipt() = rpc::to_message(saved->receipt);
    message.set_repeat(saved->repeat);
    // The receipts of one sync share their hold.
    if (unwritten_.hold_last.owner_before(saved->hold) || saved->hold.owner_before(unwritten_.hold_last)) {
      unwritten_.hold_last = saved->hold;
      unwritten_.holds.push_back(with_patience(*call_->loop(), std::move(saved->hold)));
    }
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
