#pragma once

#include "api/budget.h"
#include "api/call.h"
#include "custody/delivery.h"

namespace tallyrun::api {

// Sends a subscriber its batches, one response at a time. It reads the next only when the socket has taken
// the last, so what a slow subscriber has yet to get stays in the stores.
class Feed : public std::enable_shared_from_this<Feed> {
 public:
  Feed(Call& call, Budget& outbox, Duration linger)
      : call_{call.shared_from_this()}, outbox_{outbox}, linger_{linger} {}

  void start(custody::Delivery& delivery, custody::Interest interest);

 private:
  Handle<Feed> handle() { return {call_->loop(), weak_from_this()}; }
  void read();
  void write(const grpc::ByteBuffer& response);
  void watch_for_stall();

  std::shared_ptr<Call> call_;
  Budget& outbox_;
  Duration linger_;
  std::unique_ptr<custody::Subscription> subscription_;

  bool idle_ = false;  // waits for the engine's call
  bool watching_ = false;
  std::optional<Instant> writing_since_;
  Budget::Charge charge_;  // for the response being written
};

}  // namespace tallyrun::api
