#include "api/serving/call.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/logging.h>

#include "api/serving/entries.h"

namespace tallyrun::api {
namespace {

// What a response costs besides its bytes.
constexpr std::size_t kResponseOverhead = 1024, kPieceOverhead = 96;

Slice prefix_of(std::size_t size) {
  return Slice::build(5, [size](MutableByteView to) {
    to[0] = 0;
    for (std::size_t index = 1; index < to.size(); ++index)
      to[index] = static_cast<std::uint8_t>(size >> (32 - 8 * index));
  });
}

// In gRPC's own words, by which clients tell it from a shortage that passes.
absl::Status too_large(std::size_t size, std::size_t size_max) {
  return absl::ResourceExhaustedError(
      fmt::format("the request is too large: {} bytes is larger than max ({})", size, size_max));
}

bool lacks_room(const Budget& outbox, const Encoded& response) {
  return response.bytes_kept > 0 && outbox.spent();
}

absl::Status too_much_is_sent() { return absl::UnavailableError("too much is being sent; try again"); }

}  // namespace

void Call::read(OnRequest on_request) {
  if (!open_) return;
  on_request_ = std::move(on_request);
  if (!gathering_) gather_backlog();
}

void Call::read_single(std::function<void(Request)> on_request) {
  single_ = true;
  read([this, on_request = std::move(on_request)](std::optional<Request> request) {
    if (!request) return finish(absl::UnimplementedError("the call has no request"));
    stop_reading();
    on_request(*std::move(request));
  });
}

void Call::widen_window(std::size_t bytes) {
  inflow_.widen(bytes);
  if (open_) stream_.allow(inflow_.raise_limit());
}

bool Call::parse(const Request& request, google::protobuf::Message& message) {
  if (has_too_many_entries(*message.GetDescriptor(), request.bytes.view())) {
    finish(absl::ResourceExhaustedError(fmt::format(
        "the request is malformed, or its number of entries is larger than max ({})", kEntriesMax)));
    return false;
  }
  // It would write a line for each malformed text, past our log and its limits.
  const google::protobuf::LogSilencer silencer;
  if (!message.ParseFromArray(request.bytes.data(), static_cast<int>(request.bytes.size())))
    finish(absl::InternalError("the request is no " + message.GetTypeName()));
  // They can take eight times their size, and the message may wait for the engine.
  message.DiscardUnknownFields();
  return open_;
}

void Call::on_data(ByteView bytes) {
  arriving_.on_moved(bytes.size());
  if (backlog_.empty()) bytes = gather(bytes);
  if (!data_ignored_) backlog_.insert(backlog_.end(), bytes.begin(), bytes.end());
}

void Call::on_data_ended() {
  data_ended_ = true;
  gather_backlog();
}

void Call::gather_backlog() {
  Bytes backlog = std::exchange(backlog_, {});
  const ByteView left = gather(backlog);
  if (!left.empty() && !data_ignored_) {
    backlog.erase(backlog.begin(), backlog.end() - std::ssize(left));
    backlog_ = std::move(backlog);
  }
  if (!data_ended_ || !on_request_ || queued_for_room_) return;
  if (!inflow_.is_between_requests()) return finish(absl::InternalError("the request is cut short"));
  std::exchange(on_request_, nullptr)(std::nullopt);
}

// Returns what nobody wants yet.
ByteView Call::gather(ByteView bytes) {
  gathering_ = true;
  while (on_request_ && !queued_for_room_) {
    const std::optional<Inflow::Prefix> prefix = inflow_.gather_prefix(bytes);
    if (!prefix || !make_room(*prefix)) break;
    std::optional<Request> request = inflow_.gather_request(bytes);
    if (!request) break;
    std::exchange(on_request_, nullptr)(std::move(request));
  }
  gathering_ = false;
  if (!data_ignored_ && !data_ended_) stream_.allow(inflow_.raise_limit());
  return bytes;
}

bool Call::make_room(const Inflow::Prefix& prefix) {
  if (prefix.compressed) {
    finish(may_compress_ ? absl::UnimplementedError("requests must not be compressed")
                         : absl::InternalError("the request is compressed, but the call names no encoding"));
  }
  if (prefix.size > route_.request_bytes_max) finish(too_large(prefix.size, route_.request_bytes_max));
  if (!open_ || !inflow_.needs_charge()) return open_;
  arriving_ = {};
  if (!route_.arrivals.spent()) {
    inflow_.set_charge(route_.arrivals.charge(prefix.size));
    return true;
  }
  queued_for_room_ = true;
  route_.arrivals.queue(prefix.size, weak_from_this(),
                        [self = Handle<Call>{loop_, weak_from_this()}](const Budget::Charge& charge) {
                          self.post([charge](Call& call) {
                            if (!call.open_) return;
                            call.queued_for_room_ = false;
                            call.inflow_.set_charge(charge);
                            call.gather_backlog();
                          });
                        });
  return false;
}

void Call::stop_reading() {
  data_ignored_ = true;
  on_request_ = nullptr;
  inflow_ = {};
  backlog_ = Bytes{};
}

void Call::write(const Encoded& message, Loop::Task on_written) {
  if (!open_) return;
  TALLYRUN_CHECK(response_ == nullptr);
  const std::size_t cost = message.bytes_kept + kResponseOverhead + message.pieces.size() * kPieceOverhead;
  response_ = std::make_shared<Response>(Response{route_.outbox, route_.outbox.charge(cost)});
  response_->unframed.push_back(prefix_of(message.size()));
  std::ranges::copy_if(message.pieces, std::back_inserter(response_->unframed), &Slice::size);
  response_->bytes_unframed = response_->unframed.front().size() + message.size();
  response_->on_written = [self = weak_from_this(), on_written = std::move(on_written)] {
    if (const auto call = self.lock(); call && call->open_) on_written();
  };
  leaving_ = {};

  if (source_) return stream_.resume_response();
  source_ = [this](std::size_t room) { return offer(room); };
  stream_.begin_response(source_);
}

void Call::finish(Ending ending) {
  if (!std::exchange(open_, false)) return;
  stop_reading();
  if (!source_) return stream_.end_without_response(ending);
  ending_ = std::move(ending);
  stream_.resume_response();
}

void Call::reply(const absl::StatusOr<Encoded>& response, std::shared_ptr<const void> kept) {
  if (!response.ok()) return finish(response.status());
  if (lacks_room(route_.outbox, *response)) return finish(too_much_is_sent());
  write(*response, [kept = std::move(kept)] {});
  finish(absl::OkStatus());
}

void Call::cancel() {
  stream_.reset();
  on_over();
}

Stream::Offer Call::offer(std::size_t room) {
  const std::size_t left = response_ ? response_->bytes_unframed : 0;
  const Stream::Offer offer{std::min(left, room), ending_ && left <= room};
  if (offer.is_last) stream_.end_response(*std::exchange(ending_, std::nullopt));
  return offer;
}

void Call::frame(std::size_t bytes, Outflow& outflow) {
  outflow.add(response_, bytes);
  leaving_.on_moved(bytes);
  if (response_->bytes_unframed == 0) response_ = nullptr;
}

// A client may be as slow as it likes, but not sit on memory that has run out, nor on a call that cannot go
// on.
void Call::on_tick(Instant now, const Traffic& traffic) {
  if (on_request_ && !queued_for_room_ && (single_ || inflow_.is_charged())) {
    arriving_.on_tick();
    const bool is_wanted = inflow_.is_charged() && route_.arrivals.spent();
    if (arriving_.abandoned() || (is_wanted && arriving_.stalled(traffic.arriving)))
      finish(absl::UnavailableError("the request came too slowly"));
  }
  if (now >= deadline_) finish(absl::DeadlineExceededError("the call's deadline has passed"));
  if (!response_ && !ending_) return;
  leaving_.on_tick();
  if ((leaving_.abandoned() && !open_) || (leaving_.stalled(traffic.leaving) && route_.outbox.spent()))
    cancel();
}

void Call::on_over() {
  open_ = false;
  stop_reading();
  response_ = nullptr;
  ending_.reset();
  kept_.clear();
}

Reply Reply::without_slot() const {
  Reply reply = *this;
  reply.slot_ = nullptr;
  return reply;
}

void Reply::operator()(const absl::Status& status) const {
  if (status.ok()) return (*this)(Encoded{});
  post([status, slot = slot_](Call& call) { call.finish(status); });
}

// It is charged from here on, since the call's loop may be kept from its core while more are made.
void Reply::operator()(const Encoded& response) const {
  if (lacks_room(outbox_, response)) return (*this)(too_much_is_sent());
  post([response, slot = slot_, charge = outbox_.charge(response.bytes_kept)](Call& call) {
    call.write(response, [] {});
    call.finish(absl::OkStatus());
  });
}

}  // namespace tallyrun::api
