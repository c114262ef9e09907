// One thread that runs tasks, timers and sockets, so that what it owns needs no locks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/time.h"

namespace tallyrun::api {

class Loop {
 public:
  using Task = std::function<void()>;

  explicit Loop(const char* thread_name);
  ~Loop();

  // From any thread. Tasks run in order; after `stop` they are dropped.
  void post(Task task);
  // From any thread. Each watcher runs once, ready or not.
  void wake_watchers();
  // From another thread. It waits for no socket: tasks, timers and watchers are all dropped.
  void stop();

  // The rest is for the loop's own thread.

  void after(Duration delay, Task task);
  // `on_ready` runs once in every round in which there is something to read, and now and then for nothing.
  [[nodiscard]] bool watch(int descriptor, Task on_ready);
  // What else, or what instead, makes it run.
  void watch_for(int descriptor, bool reading, bool writing);
  // Before the descriptor is closed.
  void forget(int descriptor);

 private:
  void run();
  void run_watchers();
  void run_watcher(int descriptor);
  void run_tasks();
  void run_timers();
  int milliseconds_to_wait();

  const int epoll_, bell_;
  std::unordered_map<int, std::shared_ptr<Task>> watchers_;
  std::multimap<Instant, Task> timers_;
  bool stopping_ = false;

  std::mutex mutex_;  // for the three members below
  std::vector<Task> tasks_;
  bool asleep_ = false;
  bool closed_ = false;

  std::thread thread_;
};

// Reaches an object of a loop from any thread, without keeping it alive: the engine may answer long after
// a client has gone, or the server has.
template <typename Target>
class Handle {
 public:
  Handle(std::shared_ptr<Loop> loop, std::weak_ptr<Target> target)
      : loop_{std::move(loop)}, target_{std::move(target)} {}

  template <typename Action>
  void post(Action action) const {
    loop_->post(bound(std::move(action)));
  }
  // From the loop's own thread.
  template <typename Action>
  void after(Duration delay, Action action) const {
    loop_->after(delay, bound(std::move(action)));
  }

 private:
  template <typename Action>
  Loop::Task bound(Action action) const {
    return [target = target_, action = std::move(action)]() mutable {
      if (const auto alive = target.lock()) std::invoke(action, *alive);
    };
  }

  std::shared_ptr<Loop> loop_;
  std::weak_ptr<Target> target_;
};

}  // namespace tallyrun::api
