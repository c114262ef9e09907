#include "clients/cpp/uncommitted.h"

#include "rpc/convert.h"

namespace tallyrun::client {
namespace {

// Where commits take a millisecond, a call for each would double a producer's work.
constexpr Duration kBetweenCallsMin = 10ms;
// On a narrow link, an answer can wait long behind the batches of a subscriber.
constexpr Duration kCallMin = 1s, kCallMax = 30s;

}  // namespace

void Uncommitted::add(PendingBatch batch) {
  bytes_ += batch.bytes();
  const Place place{batch.receipt->incarnation, batch.receipt->sequence};
  batches_.emplace_hint(batches_.end(), place, std::move(batch));
}

PendingBatch Uncommitted::take(Batches::iterator batch) {
  bytes_ -= batch->second.bytes();
  return std::move(batches_.extract(batch).mapped());
}

std::vector<PendingBatch> Uncommitted::take_all() {
  if (call_) std::exchange(call_, nullptr)->context.TryCancel();
  std::vector<PendingBatch> all;
  while (!batches_.empty()) all.push_back(take(batches_.begin()));
  return all;
}

// A question stands until it is answered. Where a commit takes longer than a call, the newest never would be.
Uncommitted::Batches::iterator Uncommitted::to_ask_about() {
  const ledger::Incarnation oldest = batches_.begin()->first.first;
  if (awaited_.first != oldest || !batches_.contains(awaited_))
    awaited_ = std::prev(batches_.upper_bound({oldest, UINT64_MAX}))->first;
  return std::prev(batches_.upper_bound(awaited_));
}

void Uncommitted::ask() {
  if (call_ || is_resting_ || batches_.empty()) return;
  call_ = std::make_shared<Call>();
  call_->asked = to_ask_about();
  const PendingBatch& batch = call_->asked->second;
  v1::AwaitRequest request;
  *request.mutable_receipt() = rpc::to_message(*batch.receipt);
  request.set_level(v1::LEVEL_COMMITTED);
  request.set_producer(batch.request.batch().producer());
  request.set_producer_sequence(batch.number());
  call_->context.set_deadline(std::chrono::system_clock::now() +
                              std::clamp(2 * last_call_took_, kCallMin, kCallMax));
  call_->reader = v1::Submission::Stub{node_.channel()}.AsyncAwait(&call_->context, request, loop_.queue());
  call_->reader->Finish(&call_->response, &call_->status,
                        loop_.then([this, call = call_, began = Instant::clock::now()](bool) {
                          if (call != call_) return;
                          last_call_took_ = Instant::clock::now() - began;
                          call_.reset();
                          on_answer(*call);
                          ask();
                        }));
  if (2 * last_call_took_ > kCallMin) keep_reminding(call_);
  is_resting_ = true;
  loop_.after(kBetweenCallsMin, [this] {
    is_resting_ = false;
    ask();
  });
}

// So that the pipeline looks at its deadlines while nothing commits.
void Uncommitted::keep_reminding(std::shared_ptr<Call> call) {
  loop_.after(kCallMin, [this, call = std::move(call)] {
    if (call != call_) return;
    on_asked_(std::nullopt, absl::DeadlineExceededError("no answer yet"));
    keep_reminding(call);
  });
}

void Uncommitted::on_answer(const Call& call) {
  const absl::Status status = ending_of(call.status);
  if (is_passing(status)) return on_asked_(std::nullopt, status);
  if (!status.ok()) return on_asked_(take(call.asked), status);
  const absl::StatusOr<ledger::Receipt> receipt = call.response.has_moved()
                                                      ? rpc::from_message(call.response.moved())
                                                      : call.asked->second.receipt.value();
  if (!receipt.ok()) return on_asked_(take(call.asked), receipt.status());
  // One that has moved vouches only for itself.
  if (*receipt == call.asked->second.receipt) {
    for (auto next = batches_.lower_bound({receipt->incarnation, 0}); next != call.asked;) {
      const PendingBatch earlier = take(next++);
      earlier.on_settled(*earlier.receipt);
    }
  }
  take(call.asked).on_settled(*receipt);
  on_asked_(std::nullopt, status);
}

}  // namespace tallyrun::client
