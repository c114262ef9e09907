// Which handler gets which call, on which thread, and how many at a time.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <deque>
#include <set>

#include "api/budget.h"
#include "api/call.h"
#include "api/roles.h"

namespace tallyrun::api {

// Reading for subscribers may wait for a disk, so a large node keeps it apart from receipts.
enum class ThreadGroup { kCalls, kDelivery };

struct Route {
  std::string service;
  std::string method;
  Role role = Role::kOperator;
  ThreadGroup threads = ThreadGroup::kCalls;
  std::size_t calls_max = 64;
  // A message of many empty parts takes thirty times its size once it is unpacked.
  std::size_t request_bytes_max = 256 << 10;
};

class Router : public grpc::Service {
 public:
  using Handler = std::function<void(Call&)>;

  // For a method whose client sends many messages.
  void add(const Route& route, Handler handler);

  // For a method whose client sends one.
  template <typename Request>
  void add(const Route& route, std::function<void(Call&, Request)> handler) {
    add(route, [handler = std::move(handler)](Call& call) {
      call.read<Request>([&call, &handler](std::optional<Request> request) {
        if (!request) return call.finish(absl::InvalidArgumentError("the call has no request"));
        handler(call, *std::move(request));
      });
    });
  }

  void enforce(Roles roles) { roles_ = std::move(roles); }
  const std::set<std::string>& services() const { return services_; }
  // Once the server has started. The loop must run one of its queues.
  void serve(ThreadGroup threads, const std::shared_ptr<rpc::Loop>& loop);

 private:
  struct Entry {
    std::string path;
    Role role;
    ThreadGroup threads;
    Budget calls;
    std::size_t request_bytes_max;
    Handler handler;
  };

  void accept(int index, const std::shared_ptr<rpc::Loop>& loop);

  std::deque<Entry> entries_;  // gRPC points at their paths
  std::set<std::string> services_;
  Roles roles_;
};

}  // namespace tallyrun::api
