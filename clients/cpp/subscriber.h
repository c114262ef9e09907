// Reads streams in order, without gaps or repeats, across broken connections and restarts of the node.
#pragma once

#include <mutex>

#include "clients/cpp/node.h"

namespace tallyrun::client {

class Subscriber {
 public:
  // It waits for a node that is away, for as long as it takes.
  Subscriber(Node node, v1::SubscribeRequest request);
  ~Subscriber();

  // Blocks until there are batches. An error is final: CANCELLED, or one that Delivery.Subscribe lists.
  absl::StatusOr<v1::SubscribeResponse> next();
  // The position after all that `next` has returned: what to store with the batches' effects.
  const ledger::Cursor& cursor() const { return cursor_; }
  // Ends a waiting `next`, from any thread.
  void cancel();

 private:
  bool subscribe();
  absl::Status advance(const v1::SubscribeResponse& response);

  Node node_;
  v1::SubscribeRequest request_;
  ledger::Cursor cursor_;
  bool started_ = false;  // the node has said where the subscription begins
  std::mutex mutex_;      // for cancelled_ and context_
  bool cancelled_ = false;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<v1::SubscribeResponse>> reader_;
};

}  // namespace tallyrun::client
