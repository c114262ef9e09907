// One subscription to all streams, as several calls. Each has its share of the streams, a connection and a
// thread, so they are sent, received and parsed side by side.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "clients/cpp/node.h"

namespace tallyrun::client {

class Shares {
 public:
  // The request must have a cursor that says it all.
  Shares(const Node& node, v1::SubscribeRequest request, std::size_t count);
  ~Shares();

  // Each stream comes in order. Nothing once any of the calls has ended, so that no share is left behind.
  std::optional<v1::SubscribeResponse> next();
  // From any thread.
  void cancel();

 private:
  struct Call {
    grpc::ClientContext context;
    std::size_t unread = 0;
    std::condition_variable has_room;
    std::thread thread;
  };

  void read(Call& call, const std::shared_ptr<grpc::Channel>& channel, const v1::SubscribeRequest& request);
  void hand_over(Call& call, v1::SubscribeResponse response);

  std::mutex mutex_;
  std::condition_variable has_news_;
  std::deque<std::pair<Call*, v1::SubscribeResponse>> responses_;
  bool is_over_ = false;
  std::vector<Call> calls_;
};

}  // namespace tallyrun::client
