// Reads streams in order, without gaps or repeats, across broken connections and restarts of the node.
#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <set>

#include "clients/cpp/shares.h"

namespace tallyrun::client {

// When a reader of new batches was made. The node goes by the clock that says that it was earlier.
struct Making {
  // Since then. A clock that is behind gives older batches, so each has a say only where it is needed.
  enum class Delay {
    kNone,       // the next call stands for the making
    kSlowStart,  // the steady clock counts
    kFailure,    // both do
  };

  Instant at = Instant::clock::now();
  std::chrono::system_clock::time_point time = std::chrono::system_clock::now();
  Delay delay = Delay::kNone;
};

class Subscriber {
 public:
  // Is told, from within `next`, that one stream has stopped or forked. The others go on.
  using OnFault = std::function<void(const v1::StreamFault&)>;
  // Is told, in the same way, why batches do not commit; and an empty reason once they do again.
  using OnWait = std::function<void(const std::string& reason)>;

  // It waits for a node that is away, for as long as it takes. A stream's fault cannot go unnoticed: without
  // `on_fault` it is an error of `next`. With START_NEW, the constructor waits within the node's timeout
  // until the node has fixed that place. A node that answers later still counts from `making`.
  Subscriber(Node node, v1::SubscribeRequest request, OnFault on_fault = nullptr, OnWait on_wait = nullptr,
             Making making = {});
  ~Subscriber();

  // Blocks until there are committed batches or, with MODE_TENTATIVE, any batches or news of their commit.
  // An error is final: CANCELLED, or one that Delivery.Subscribe lists.
  absl::StatusOr<v1::SubscribeResponse> next();
  // The position after all that `next` has returned: what to store with the batches' effects.
  const ledger::Cursor& cursor() const { return cursor_; }
  // Where the subscription began, once `next` has returned batches.
  const ledger::Cursor& start() const { return start_; }
  // Ends a waiting `next`, from any thread.
  void cancel();

 private:
  absl::StatusOr<v1::SubscribeResponse> receive();
  bool subscribe();
  void resume_from_cursor();
  void divide(std::size_t share_count);
  absl::Status report(const v1::StreamFault& fault);
  void report_wait(const std::string& reason);
  absl::Status advance(const v1::SubscribeResponse& response);

  Node node_;
  v1::SubscribeRequest request_;
  OnFault on_fault_;
  OnWait on_wait_;
  std::string waiting_;
  ledger::Cursor start_, cursor_;
  Making making_;
  // The node repeats its faults after each break, and `on_fault_` need not hear them again.
  std::set<std::pair<std::uint32_t, v1::StreamFault::Kind>> reported_;
  absl::Status failure_;
  bool started_ = false;  // the node has said where the subscription begins
  std::mutex mutex_;      // for making_, cancelled_, context_ and shares_
  bool cancelled_ = false;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<v1::SubscribeResponse>> reader_;
  std::unique_ptr<Shares> shares_;  // in place of `reader_`, if the node has advised it
  Instant may_divide_at_ = kLongAgo;
  std::future<absl::StatusOr<v1::SubscribeResponse>> first_response_;  // last, since its thread uses the rest
};

}  // namespace tallyrun::client
