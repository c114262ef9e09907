// One thread that runs gRPC's completions, tasks and timers, so that what it owns needs no locks.
//
// gRPC's own callback interface would do the same, but its threads nap for 100 ms after every idle second.
#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"

namespace tallyrun::rpc {

class Loop {
 public:
  using Task = std::function<void()>;
  using Completion = std::function<void(bool ok)>;

  explicit Loop(std::unique_ptr<grpc::CompletionQueue> queue = std::make_unique<grpc::CompletionQueue>());
  ~Loop() { stop(); }

  // From any thread. Tasks run in order; after `stop` they are dropped.
  void post(Task task);
  // From another thread. Returns when every operation has completed, so cancel the calls first.
  void stop();

  // The rest is for the loop's own thread.

  grpc::CompletionQueue* queue() const { return queue_.get(); }
  // The tag for one operation on the queue.
  [[nodiscard]] void* then(Completion completion);
  // For a tag that gRPC will never give back.
  void forget(void* tag);
  void after(Duration delay, Task task);

 private:
  void run();
  void run_tasks();
  void run_timers();
  gpr_timespec next_deadline() const;

  std::unique_ptr<grpc::CompletionQueue> queue_;
  std::multimap<Instant, Task> timers_;
  std::size_t operations_ = 0;
  bool stopping_ = false;

  std::mutex mutex_;  // for the three members below
  std::vector<Task> tasks_;
  grpc::Alarm bell_;  // set while there are tasks
  bool closed_ = false;

  std::thread thread_;
};

}  // namespace tallyrun::rpc
