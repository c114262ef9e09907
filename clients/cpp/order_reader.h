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
  // It is told why the node keeps the reader waiting, and an empty reason once that is over.
  using OnWait = std::function<void(const std::string& reason)>;

  explicit OrderReader(Node node, OrderPosition after = {}, OnWait on_wait = {})
      : node_{std::move(node)}, after_{std::move(after)}, on_wait_{std::move(on_wait)} {}
  ~OrderReader();

  // The next part of a cut. The last has a digest, and may have no runs. It waits for as long as it takes,
  // and an error is final. Discard the parts of an unfinished cut then: they may be of another history.
  absl::StatusOr<v1::ReadOrderResponse> next();
  // After the last whole cut: what to store with that cut's effects.
  const OrderPosition& position() const { return after_; }

 private:
  absl::Status skip_returned(v1::ReadOrderResponse& response);

  Node node_;
  OrderPosition after_;
  OnWait on_wait_;
  std::string waiting_;
  // Of the next cut: the block hashes of the runs that were returned, and how many runs this call has
  // brought.
  std::vector<std::string> returned_;
  std::size_t runs_received_ = 0;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<v1::ReadOrderResponse>> reader_;
};

}  // namespace tallyrun::client
