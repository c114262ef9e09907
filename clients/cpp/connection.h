// gRPC's channel to a node. It keeps the credentials that it was made with, so renewed files need another.
#pragma once

#include <mutex>

#include "clients/cpp/node.h"
#include "rpc/tls.h"

namespace tallyrun::client {

// For any thread.
class Connection {
 public:
  Connection(const Endpoint& endpoint, std::optional<grpc::SslCredentialsOptions> tls);

  // With the last files that were whole and fitted together.
  std::shared_ptr<grpc::Channel> channel();
  // The same, but with a socket of its own.
  std::shared_ptr<grpc::Channel> another_channel();

 private:
  std::shared_ptr<grpc::Channel> open() const;

  std::mutex mutex_;
  Endpoint endpoint_;
  std::optional<grpc::SslCredentialsOptions> tls_;
  std::shared_ptr<grpc::Channel> channel_;
};

}  // namespace tallyrun::client
