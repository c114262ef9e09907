#include "api/feed.h"

#include "api/run_encoding.h"
#include "rpc/convert.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {
namespace {

// Large enough to hide gRPC's cost for each message, and well under the 4 MiB that clients take by default.
constexpr std::size_t kResponseBytes = 1 << 20;
constexpr Duration kStall = 1s;

}  // namespace

void Feed::start(custody::Delivery& delivery, custody::Interest interest) {
  v1::SubscribeResponse first;
  *first.mutable_start() = rpc::to_message(interest.cursor);
  subscription_ = delivery.subscribe(std::move(interest), [handle = handle()] {
    handle.post([](Feed& feed) {
      if (std::exchange(feed.idle_, false)) feed.read();
    });
  });
  write(serialize(first));
}

void Feed::read() {
  if (!call_->open()) return;
  if (outbox_.spent()) return handle().after(2ms, &Feed::read);
  const absl::StatusOr<std::vector<custody::Run>> runs = subscription_->read(kResponseBytes);
  if (!runs.ok()) return call_->finish(runs.status());
  idle_ = runs->empty();
  if (!idle_) write(encode_subscribe_response(*runs));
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
  call_->cancel();
}

}  // namespace tallyrun::api
