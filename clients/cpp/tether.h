// Ends the calls at a node that the client has left. One that is cut off from its peers cannot learn that it
// is replaced, and would keep them for ever.
#pragma once

#include <grpcpp/client_context.h>
#include <grpcpp/support/client_interceptor.h>

#include <map>
#include <mutex>

#include "absl/status/statusor.h"

namespace tallyrun::client {

// For any thread. Channels and calls share it, since they may outlive their Connection.
class Tether : public std::enable_shared_from_this<Tether> {
 public:
  using Interceptors = std::vector<std::unique_ptr<grpc::experimental::ClientInterceptorFactoryInterface>>;

  // For a channel to the node of that index. It ties every call, but for those with the context `spared`.
  Interceptors interceptors(std::size_t node, const void* spared);
  // New calls at any other node end at once. After an error, all do.
  void move_to(absl::StatusOr<std::size_t> node);
  // Those that are under way. gRPC may run their callbacks, so hold no lock.
  void end_strays();

 private:
  class Tie;
  class Tying;

  std::mutex mutex_;
  absl::StatusOr<std::size_t> node_ = 0;
  std::map<grpc_call*, std::size_t> calls_;  // with their nodes
};

}  // namespace tallyrun::client
