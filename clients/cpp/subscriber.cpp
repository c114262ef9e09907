#include "clients/cpp/subscriber.h"

#include <thread>

#include "absl/strings/match.h"
#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::client {
namespace {

constexpr std::size_t kSharesMax = 16;
// The node or a proxy may have no room for more calls.
constexpr Duration kUndividedAfterABreak = 2s;

// glibc gives freed memory back to the kernel, and then most pages of each response cost a fault: more than
// all else together. It keeps twice the largest block that was ever freed, unless the program has set a
// limit.
void have_freed_memory_kept() {
  void* volatile const as_the_largest_batch = std::malloc(16 << 20);
  std::free(as_the_largest_batch);
}

// The node's own verdicts. Whatever else ends a call is an accident of the connection.
bool is_final(const absl::Status& status) {
  return absl::IsOutOfRange(status) || absl::IsFailedPrecondition(status) || absl::IsDataLoss(status) ||
         absl::IsInvalidArgument(status) || absl::IsNotFound(status) || absl::IsUnimplemented(status) ||
         absl::IsPermissionDenied(status) || (absl::IsResourceExhausted(status) && !is_passing(status));
}

// The machine's directory lacks this user or the node's group. That may pass, or may need an operator.
bool is_unknown_user(const absl::Status& status) { return absl::StartsWith(status.message(), "without TLS"); }

absl::StatusCode code_of(const v1::StreamFault& fault) {
  if (fault.kind() == v1::StreamFault::KIND_TRIMMED) return absl::StatusCode::kOutOfRange;
  if (fault.kind() == v1::StreamFault::KIND_OTHER_HISTORY) return absl::StatusCode::kFailedPrecondition;
  return absl::StatusCode::kDataLoss;
}

void tell_of(const Making& making, v1::SubscribeRequest& request) {
  using std::chrono::milliseconds;
  const milliseconds waited = std::chrono::ceil<milliseconds>(Instant::clock::now() - making.at);
  if (making.delay != Making::Delay::kNone)
    request.set_waited_ms(
        static_cast<std::uint32_t>(std::clamp<std::int64_t>(waited.count(), 1, UINT32_MAX)));
  if (making.delay != Making::Delay::kSlowStart)
    request.set_made_at_ms(ledger::milliseconds_of(std::chrono::floor<milliseconds>(making.time)));
}

// Nodes before 0.7.0 name no network.
bool is_known_to_keep_no_time(const Node& node) {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + std::min<Duration>(node.timeout(), 1s));
  v1::GetStatusRequest request;
  request.set_brief(true);
  v1::NodeStatus status;
  return v1::Monitoring::Stub{node.channel()}.GetStatus(&context, request, &status).ok() &&
         status.network().empty();
}

}  // namespace

Subscriber::Subscriber(Node node, v1::SubscribeRequest request, OnFault on_fault, OnWait on_wait,
                       Making making)
    : node_{std::move(node)},
      request_{std::move(request)},
      on_fault_{std::move(on_fault)},
      on_wait_{std::move(on_wait)},
      cursor_{rpc::from_message(request_.cursor()).value_or(ledger::Cursor{})},
      making_{making} {
  have_freed_memory_kept();
  if (request_.start() != v1::SubscribeRequest::START_NEW) return;
  request_.set_waited_ms(0);
  first_response_ = std::async(std::launch::async, [this] {
    absl::StatusOr<v1::SubscribeResponse> response = receive();
    while (response.ok() && !response->has_start()) response = receive();
    return response;
  });
  if (first_response_.wait_for(node_.timeout()) == std::future_status::ready) return;
  // The first call may not have reached the node yet, and would count from when it does. But an older node
  // that answers has it, and would count from the next.
  if (is_known_to_keep_no_time(node_)) return;
  const std::lock_guard lock{mutex_};
  making_.delay = Making::Delay::kFailure;
  if (context_ && (request_.waited_ms() == 0 || request_.made_at_ms() == 0)) context_->TryCancel();
}

Subscriber::~Subscriber() { cancel(); }

absl::StatusOr<v1::SubscribeResponse> Subscriber::next() {
  if (first_response_.valid() && first_response_.wait_for(0s) != std::future_status::ready)
    report_wait("the node has yet to say which batches are new");
  while (failure_.ok()) {
    absl::StatusOr<v1::SubscribeResponse> response =
        first_response_.valid() ? first_response_.get() : receive();
    TALLYRUN_TRY(response);
    failure_ = advance(*response);
    if (failure_.ok() && response->share_count() > 1) divide(response->share_count());
    if (failure_.ok() && (!response->runs().empty() || !response->committed().empty())) return response;
  }
  return failure_;
}

absl::StatusOr<v1::SubscribeResponse> Subscriber::receive() {
  if (shares_) {
    if (std::optional<v1::SubscribeResponse> response = shares_->next()) return *std::move(response);
    const std::lock_guard lock{mutex_};
    shares_ = nullptr;
    may_divide_at_ = Instant::clock::now() + kUndividedAfterABreak;
  }
  while (reader_ || subscribe()) {
    v1::SubscribeResponse response;
    if (reader_->Read(&response)) return response;
    absl::Status end = rpc::from_grpc(std::exchange(reader_, nullptr)->Finish());
    const bool is_one_too_many = absl::IsResourceExhausted(end) && !started_ && !request_.consumer().empty();
    if (is_final(end) || is_one_too_many) return end;
    std::this_thread::sleep_for(50ms);
    if (!is_unknown_user(end)) continue;
    response.mutable_waiting()->set_reason(std::string{end.message()});
    return response;
  }
  return absl::CancelledError("the subscriber was cancelled");
}

void Subscriber::cancel() {
  const std::lock_guard lock{mutex_};
  cancelled_ = true;
  if (context_) context_->TryCancel();
  if (shares_) shares_->cancel();
}

void Subscriber::resume_from_cursor() {
  *request_.mutable_cursor() = rpc::to_message(cursor_);
  request_.set_start(v1::SubscribeRequest::START_BEGINNING);
  // The cursor says it all. With the name, a node that has lost the consumer would take it for a commit.
  request_.clear_consumer();
}

void Subscriber::divide(std::size_t share_count) {
  const std::lock_guard lock{mutex_};
  if (cancelled_ || !reader_ || Instant::clock::now() < may_divide_at_) return;
  context_->TryCancel();
  for (v1::SubscribeResponse dropped; reader_->Read(&dropped);) continue;
  static_cast<void>(std::exchange(reader_, nullptr)->Finish());
  resume_from_cursor();
  shares_ = std::make_unique<Shares>(node_, request_, std::min(share_count, kSharesMax));
}

bool Subscriber::subscribe() {
  finish_reconnecting(*node_.channel());
  if (started_) resume_from_cursor();
  {
    const std::lock_guard lock{mutex_};
    if (cancelled_) return false;
    context_ = std::make_unique<grpc::ClientContext>();
    if (request_.has_waited_ms()) tell_of(making_, request_);
    making_.delay = Making::Delay::kFailure;
  }
  reader_ = v1::Delivery::Stub{node_.channel()}.Subscribe(context_.get(), request_);
  return true;
}

absl::Status Subscriber::report(const v1::StreamFault& fault) {
  if (!on_fault_) return {code_of(fault), fault.message()};
  if (reported_.emplace(fault.origin(), fault.kind()).second) on_fault_(fault);
  return absl::OkStatus();
}

void Subscriber::report_wait(const std::string& reason) {
  if (std::exchange(waiting_, reason) != reason && on_wait_) on_wait_(reason);
}

absl::Status Subscriber::advance(const v1::SubscribeResponse& response) {
  // Batches show that their stream has got over a fault that can pass.
  for (const v1::Run& run : response.runs()) {
    for (const auto kind : {v1::StreamFault::KIND_DAMAGED, v1::StreamFault::KIND_INVALID,
                            v1::StreamFault::KIND_INCOMPLETE, v1::StreamFault::KIND_STALLED})
      reported_.erase({run.origin(), kind});
  }
  for (const v1::StreamFault& fault : response.faults()) TALLYRUN_TRY(report(fault));
  // Each call begins without a wait.
  if (response.has_waiting() || response.has_start()) report_wait(response.waiting().reason());
  if (response.has_start()) {
    absl::StatusOr<ledger::Cursor> start = rpc::from_message(response.start());
    TALLYRUN_TRY(start);
    cursor_ = *std::move(start);
    if (!std::exchange(started_, true)) start_ = cursor_;
  }
  for (const v1::Run& run : response.runs()) TALLYRUN_TRY(rpc::advance(cursor_, run));
  return absl::OkStatus();
}

}  // namespace tallyrun::client
