#include "api/serving/loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <utility>

#include "base/check.h"

namespace tallyrun::api {
namespace {

// OpenSSL writes to sockets with plain write().
void block_broken_pipes() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Loop::Loop(const char* thread_name)
    : epoll_{epoll_create1(EPOLL_CLOEXEC)}, bell_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)} {
  epoll_event rung{EPOLLIN | EPOLLET, {.fd = bell_}};  // each ring is an edge, so it is never read
  TALLYRUN_CHECK(epoll_ctl(epoll_, EPOLL_CTL_ADD, bell_, &rung) == 0);
  thread_ = std::thread{[this, thread_name] {
    pthread_setname_np(pthread_self(), thread_name);
    block_broken_pipes();
    run();
  }};
}

Loop::~Loop() {
  stop();
  close(bell_);
  close(epoll_);
}

void Loop::post(Task task) {
  std::unique_lock lock{mutex_};
  if (closed_) return;
  tasks_.push_back(std::move(task));
  if (!std::exchange(asleep_, false)) return;
  lock.unlock();
  eventfd_write(bell_, 1);
}

void Loop::wake_watchers() {
  post([this] {
    for (const auto watched = watchers_; const auto& [descriptor, on_ready] : watched)
      run_watcher(descriptor);
  });
}

void Loop::stop() {
  if (!thread_.joinable()) return;
  post([this] { stopping_ = true; });
  thread_.join();
}

void Loop::after(Duration delay, Task task) {
  timers_.emplace(Instant::clock::now() + delay, std::move(task));
}

bool Loop::watch(int descriptor, Task on_ready) {
  epoll_event event{EPOLLIN, {.fd = descriptor}};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) != 0) return false;
  watchers_[descriptor] = std::make_shared<Task>(std::move(on_ready));
  return true;
}

void Loop::watch_for(int descriptor, bool reading, bool writing) {
  epoll_event event{(reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U), {.fd = descriptor}};
  epoll_ctl(epoll_, EPOLL_CTL_MOD, descriptor, &event);
}

void Loop::forget(int descriptor) {
  if (const auto watcher = watchers_.extract(descriptor))
    epoll_ctl(epoll_, EPOLL_CTL_DEL, descriptor, nullptr);
}

void Loop::run() {
  while (!stopping_) {
    run_watchers();
    run_tasks();
    run_timers();
    if (!stopping_) run_tasks();  // mostly the flush of what those have written
  }

  std::vector<Task> dropped;
  {
    const std::lock_guard lock{mutex_};
    closed_ = true;
    dropped.swap(tasks_);
  }
  std::exchange(watchers_, {}).clear();
  timers_.clear();
}

void Loop::run_watchers() {
  // The kernel takes those that stay ready in turn.
  std::array<epoll_event, 32> events;
  const int count = epoll_wait(epoll_, events.data(), events.size(), milliseconds_to_wait());
  {
    const std::lock_guard lock{mutex_};
    asleep_ = false;
  }
  for (int index = 0; index < count; ++index) run_watcher(events[index].data.fd);
}

void Loop::run_watcher(int descriptor) {
  const auto watcher = watchers_.find(descriptor);
  if (watcher == watchers_.end()) return;
  const std::shared_ptr<Task> on_ready = watcher->second;  // it may forget itself
  (*on_ready)();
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

int Loop::milliseconds_to_wait() {
  const std::lock_guard lock{mutex_};
  asleep_ = tasks_.empty();
  if (!asleep_) return 0;
  if (timers_.empty()) return -1;
  const Duration left = std::max<Duration>(timers_.begin()->first - Instant::clock::now(), 0s);
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count());
}

}  // namespace tallyrun::api
