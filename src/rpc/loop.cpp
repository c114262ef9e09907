#include "rpc/loop.h"

#include <pthread.h>

#include <utility>

namespace tallyrun::rpc {

Loop::Loop(std::unique_ptr<grpc::CompletionQueue> queue)
    : queue_{std::move(queue)}, thread_{[this] { run(); }} {}

void Loop::post(Task task) {
  const std::lock_guard lock{mutex_};
  if (closed_) return;
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) bell_.Set(queue(), gpr_inf_past(GPR_CLOCK_MONOTONIC), &bell_);
}

void Loop::stop() {
  if (!thread_.joinable()) return;
  post([this] { stopping_ = true; });
  thread_.join();
}

void* Loop::then(Completion completion) {
  ++operations_;
  return new Completion{std::move(completion)};
}

void Loop::forget(void* tag) {
  --operations_;
  delete static_cast<Completion*>(tag);
}

void Loop::after(Duration delay, Task task) {
  timers_.emplace(Instant::clock::now() + delay, std::move(task));
}

void Loop::run() {
  pthread_setname_np(pthread_self(), "rpc");
  void* tag = nullptr;
  bool ok = false;
  while (!stopping_ || operations_ > 0) {
    if (queue_->AsyncNext(&tag, &ok, next_deadline()) == grpc::CompletionQueue::GOT_EVENT) {
      if (tag == &bell_) {
        run_tasks();
      } else {
        (*static_cast<Completion*>(tag))(ok);
        forget(tag);
      }
    }
    run_timers();
  }

  std::vector<Task> dropped;
  {
    const std::lock_guard lock{mutex_};
    closed_ = true;
    dropped.swap(tasks_);
  }
  timers_.clear();
  queue_->Shutdown();
  while (queue_->Next(&tag, &ok)) continue;
}

void Loop::run_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock{mutex_};
    tasks.swap(tasks_);
  }
  for (Task& task : tasks) std::exchange(task, nullptr)();
}

void Loop::run_timers() {
  if (timers_.empty()) return;
  const Instant now = Instant::clock::now();
  while (!timers_.empty() && timers_.begin()->first <= now) timers_.extract(timers_.begin()).mapped()();
}

gpr_timespec Loop::next_deadline() const {
  if (timers_.empty()) return gpr_inf_future(GPR_CLOCK_MONOTONIC);
  const Duration left = timers_.begin()->first - Instant::clock::now();
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(left.count(), GPR_TIMESPAN));
}

}  // namespace tallyrun::rpc
