#include "api/feed.h"

#include <asio/post.hpp>

#include "api/run_encoding.h"
#include "rpc/convert.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {
namespace {

// Large enough to hide gRPC's cost for each message, and well under the 4 MiB that clients take by default.
constexpr std::size_t kResponseBytes = 1 << 20;
constexpr Duration kStall = 1s;
constexpr Duration kReadFromCache = 100us;
constexpr std::size_t kAheadMax = 4;

}  // namespace

void Feed::start(custody::Delivery& delivery, custody::Interest interest) {
  v1::SubscribeResponse first;
  *first.mutable_start() = rpc::to_message(interest.cursor);
  subscription_ = delivery.subscribe(std::move(interest), [handle = handle()] { handle.post(&Feed::wake); });
  write(serialize(first));
}

void Feed::wake() {
  if (std::exchange(idle_, false)) read();
}

Feed::Reading Feed::Reading::of(custody::Subscription& subscription) {
  const Instant began = Instant::clock::now();
  Reading reading{subscription.read(kResponseBytes)};
  if (!reading.content.ok()) return reading;
  for (const custody::Run& run : reading.content->runs) reading.bytes += run.block->bytes.size();
  reading.laborious = reading.bytes >= kResponseBytes && Instant::clock::now() - began > kReadFromCache;
  return reading;
}

void Feed::read() {
  if (!call_->open()) return;
  if (!ahead_.empty()) {
    const Reading reading = std::move(ahead_.front());
    ahead_.pop_front();
    return send(reading);
  }
  idle_ = reading_ahead_;
  if (idle_) return;
  if (outbox_.spent()) return handle().after(2ms, &Feed::read);
  const Reading reading = Reading::of(*subscription_);
  laborious_ = reading.laborious;
  send(reading);
}

void Feed::read_ahead() {
  if (readers_ == nullptr || !laborious_ || reading_ahead_ || ahead_.size() >= kAheadMax || outbox_.spent())
    return;
  reading_ahead_ = true;
  asio::post(*readers_, [subscription = subscription_, handle = handle()] {
    handle.post([reading = Reading::of(*subscription)](Feed& feed) mutable {
      feed.on_read_ahead(std::move(reading));
    });
  });
}

void Feed::on_read_ahead(Reading reading) {
  reading_ahead_ = false;
  laborious_ = reading.laborious;
  if (!call_->open()) return;
  reading.charge = outbox_.charge(reading.bytes);
  // An empty one is dropped, since the engine's call may have come and gone meanwhile.
  if (!reading.content.ok() || !reading.content->empty()) ahead_.push_back(std::move(reading));
  read_ahead();
  wake();
}

void Feed::send(const Reading& reading) {
  if (!reading.content.ok()) return call_->finish(reading.content.status());
  idle_ = reading.content->empty();
  if (idle_) return;
  read_ahead();
  write(encode_subscribe_response(*reading.content));
}

void Feed::write(const grpc::ByteBuffer& response) {
  const bool full = response.Length() >= kResponseBytes / 2;
  charge_ = outbox_.charge(response.Length());
  writing_since_ = Instant::clock::now();
  if (!std::exchange(watching_, true)) handle().after(kStall, &Feed::watch_for_stall);

  call_->write(response, [this, full] {
    const Duration rest = *writing_since_ + linger_ - Instant::clock::now();
    charge_.reset();
    writing_since_.reset();
    full || rest <= 0s ? read() : handle().after(rest, &Feed::read);
  });
}

// A subscriber may stall for as long as it likes, unless others need the memory that it holds.
void Feed::watch_for_stall() {
  watching_ = writing_since_.has_value();
  if (!watching_) return;
  if (Instant::clock::now() - *writing_since_ < kStall || !outbox_.spent()) {
    return handle().after(kStall / 4, &Feed::watch_for_stall);
  }
  charge_.reset();
  ahead_.clear();
  call_->cancel();
}

}  // namespace tallyrun::api
