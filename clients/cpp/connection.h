// gRPC's channels to a member's nodes. Each keeps the credentials that it was made with, so renewed files
// need new ones.
#pragma once

#include <mutex>

#include "clients/cpp/node.h"
#include "rpc/tls.h"

namespace tallyrun::client {

// For any thread.
class Connection {
 public:
  Connection(const Endpoint& endpoint, std::optional<grpc::SslCredentialsOptions> tls);

  // To the fittest node, with the last files that were whole and fitted together.
  std::shared_ptr<grpc::Channel> channel();
  // The same, but with a socket of its own.
  std::shared_ptr<grpc::Channel> another_channel();

 private:
  std::shared_ptr<grpc::Channel> open(const std::string& address) const;
  void open_all();
  void renew();
  void choose();

  std::mutex mutex_;
  Endpoint endpoint_;
  std::optional<grpc::SslCredentialsOptions> tls_;
  std::vector<std::string> addresses_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;  // one for each
  std::size_t chosen_ = 0;
  Instant chosen_at_ = kLongAgo;
};

}  // namespace tallyrun::client
