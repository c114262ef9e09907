#pragma once

#include <asio/thread_pool.hpp>
#include <deque>

#include "api/reading_turns.h"
#include "api/share_advice.h"
#include "custody/interface/delivery.h"

namespace tallyrun::api {

// Sends a subscriber its batches, one response at a time. It reads at most a few ahead of the socket, so what
// a slow subscriber has yet to get stays in the stores.
class Feed : public std::enable_shared_from_this<Feed> {
 public:
  // `readers` read a backlog while this thread sends: one that did both would be too slow for a
  // subscriber that has fallen behind ever to catch up. `replayers` do all the reading while it is
  // not live (journal/bug-replays-starve-the-ledger.md).
  Feed(Call& call, Duration linger, asio::thread_pool& readers, asio::thread_pool& replayers,
       const Loop* calls_loop, std::size_t share_count)
      : call_{call.shared_from_this()},
        outbox_{call.route().outbox},
        linger_{linger},
        readers_{readers},
        replayers_{replayers},
        turns_{call, readers, calls_loop},
        advice_{share_count} {}

  void start(custody::Delivery& delivery, custody::Interest interest, const std::string& waiting);

 private:
  // What becomes one response.
  struct Reading {
    absl::StatusOr<custody::Reading> content;
    bool full = false;
    Budget::Charge charge;  // while it waits

    static Reading of(custody::Subscription& subscription, const Budget& outbox);
  };

  Handle<Feed> handle() { return {call_->loop(), weak_from_this()}; }
  bool is_live() const;
  void note(const Reading& reading);
  void wake();
  void read_after_linger();
  void read();
  void on_read(const Reading& reading);
  void read_ahead();
  void on_read_ahead(std::optional<Reading> reading, bool is_last);
  void send(const Reading& reading);
  void write(const Encoded& response);

  std::shared_ptr<Call> call_;
  const Budget outbox_;
  Duration linger_;
  asio::thread_pool& readers_;
  asio::thread_pool& replayers_;
  const ReadingTurns turns_;
  ShareAdvice advice_;
  std::shared_ptr<custody::Subscription> subscription_;

  bool idle_ = false;   // waits for the engine's call, or for a reader
  bool woken_ = false;  // since the latest read began
  bool reading_ahead_ = false;
  bool has_backlog_ = false;         // the latest reading was full
  Instant behind_since_ = kLongAgo;  // all readings since then were full, or awaited a backlog
  Instant linger_until_ = kLongAgo;
  std::deque<Reading> ahead_;
};

}  // namespace tallyrun::api
