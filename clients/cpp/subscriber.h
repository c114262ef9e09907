// Reads streams in order, without gaps or repeats, across broken connections and restarts of the node.
#pragma once

#include <mutex>

#include "clients/cpp/node.h"

namespace tallyrun::client {

class Subscriber {
 public:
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

  Node node_;
  v1::SubscribeRequest request_;
  ledger::Cursor cursor_;
  std::mutex mutex_;  // for the two members below
  bool cancelled_ = false;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<v1::SubscribeResponse>> reader_;
};

}  // namespace tallyrun::client
