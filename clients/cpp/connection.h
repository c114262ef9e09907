// gRPC's channels to a member's nodes. Each keeps the credentials that it was made with, so renewed files
// need new ones. Where there are several nodes, a thread for each keeps asking how it is.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "clients/cpp/choice.h"
#include "clients/cpp/node.h"
#include "clients/cpp/tether.h"
#include "rpc/tls.h"

namespace tallyrun::client {

// For any thread.
class Connection {
 public:
  Connection(const Endpoint& endpoint, std::optional<grpc::SslCredentialsOptions> tls);
  ~Connection();

  // To the chosen node, with the last files that were whole and fitted together. Its calls end when another
  // node is chosen.
  std::shared_ptr<grpc::Channel> channel();
  // The same, but with a socket of its own.
  std::shared_ptr<grpc::Channel> another_channel();
  // To the first address, whichever node is chosen.
  std::shared_ptr<grpc::Channel> channel_to_first();

 private:
  struct Site {
    std::shared_ptr<grpc::Channel> channel;
    // Always at this address, by which the tether knows it.
    std::optional<grpc::ClientContext> question{std::in_place};
    std::thread asker;
  };

  std::shared_ptr<grpc::Channel> open(std::size_t index, bool is_tethered) const;
  void open_all();
  void renew();
  std::size_t await_choice(std::unique_lock<std::mutex>& lock);
  void keep_asking(std::size_t index);
  // Returns whether the node may be there.
  bool ask(std::size_t index, bool waits_for_it, std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable has_news_;
  Endpoint endpoint_;
  std::optional<grpc::SslCredentialsOptions> tls_;
  const std::vector<std::string> addresses_;
  std::vector<Site> sites_;  // one for each
  Choice choice_;
  const std::shared_ptr<Tether> tether_ = std::make_shared<Tether>();
  std::optional<Instant> asking_since_;
  bool is_closing_ = false;
};

}  // namespace tallyrun::client
