// Reads all streams in the network's one order, across restarts of the node. See order.proto.
#pragma once

#include "clients/cpp/node.h"
#include "tallyrun/v1/order.grpc.pb.h"

namespace tallyrun::client {

// After a whole cut.
struct OrderPosition {
  std::uint64_t cut = 0;
  std::string digest;  // or empty, if it is not to be checked
};

class OrderReader {
 public:
  explicit OrderReader(Node node, OrderPosition after = {})
      : node_{std::move(node)}, after_{std::move(after)} {}
  ~OrderReader();

  // The next part of a cut. The last has a digest. It waits for as long as it takes, and an error is final.
  absl::StatusOr<v1::ReadOrderResponse> next();
  // After the last whole cut: what to store with that cut's effects.
  const OrderPosition& position() const { return after_; }

 private:
  Node node_;
  OrderPosition after_;
  // Of the next cut: so many runs were returned, and so many have come in this call.
  int runs_returned_ = 0, runs_received_ = 0;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<v1::ReadOrderResponse>> reader_;
};

}  // namespace tallyrun::client
