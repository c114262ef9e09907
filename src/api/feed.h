#pragma once

#include <asio/thread_pool.hpp>
#include <deque>

#include "api/serving/call.h"
#include "custody/interface/delivery.h"

namespace tallyrun::api {

// Runs `read(reader)` as soon as the outbox has room. Nobody knows how large the next block is, so those who
// had to wait read one at a time.
template <typename Reader, typename Read>
void read_in_turn(const Budget& outbox, const std::shared_ptr<Loop>& loop, Reader& reader, Read read) {
  if (!outbox.spent()) return read(reader);
  outbox.queue(outbox.bytes(), reader.weak_from_this(),
               [handle = Handle<Reader>{loop, reader.weak_from_this()}, read](const Budget::Charge& turn) {
                 handle.post([turn, read](Reader& served) { read(served); });
               });
}

// Sends a subscriber its batches, one response at a time. It reads at most a few ahead of the socket, so what
// a slow subscriber has yet to get stays in the stores.
class Feed : public std::enable_shared_from_this<Feed> {
 public:
  // `readers` may be null. Otherwise they read from the disk while this thread sends: one that did both would
  // be too slow for a subscriber that has fallen behind the cache ever to catch up.
  Feed(Call& call, Duration linger, asio::thread_pool* readers)
      : call_{call.shared_from_this()}, outbox_{call.route().outbox}, linger_{linger}, readers_{readers} {}

  void start(custody::Delivery& delivery, custody::Interest interest);

 private:
  // What becomes one response.
  struct Reading {
    absl::StatusOr<custody::Reading> content;
    bool laborious = false;  // full, and not from the cache
    Budget::Charge charge;   // while it waits

    static Reading of(custody::Subscription& subscription, const Budget& outbox);
  };

  Handle<Feed> handle() { return {call_->loop(), weak_from_this()}; }
  void wake();
  void read();
  void read_now();
  void read_ahead();
  void on_read_ahead(std::optional<Reading> reading);
  void send(const Reading& reading);
  void write(const Encoded& response);

  std::shared_ptr<Call> call_;
  const Budget outbox_;
  Duration linger_;
  asio::thread_pool* readers_;
  std::shared_ptr<custody::Subscription> subscription_;

  bool idle_ = false;  // waits for the engine's call, or for a reader
  bool reading_ahead_ = false;
  bool laborious_ = false;  // the latest reading was
  std::deque<Reading> ahead_;
};

}  // namespace tallyrun::api
