#include "node/pool.h"

#include <unistd.h>

namespace tallyrun::node {

Pool::~Pool() {
  const std::lock_guard lock{mutex_};
  stopping_ = true;
  released_.notify_all();
}

std::size_t Pool::jobs_ready() const {
  std::size_t ready = 0;
  for (bool blocked = at_barrier_; !blocked && ready < std::min(queue_.size(), threads_max_); ++ready)
    blocked = queue_[ready].is_barrier;
  return ready;
}

void Pool::release() {
  if (held_.empty()) return;
  std::unique_lock lock{mutex_};
  std::move(held_.begin(), held_.end(), std::back_inserter(queue_));
  const std::size_t threads_wanted = std::min(threads_max_, busy_ + queue_.size());
  const std::size_t to_wake = std::min({jobs_ready(), held_.size(), threads_.size()});
  lock.unlock();

  for (std::size_t i = 0; i < to_wake; ++i) released_.notify_one();
  while (threads_.size() < threads_wanted) threads_.emplace_back(&Pool::work, this, niceness_);
  held_.clear();
}

void Pool::work(int niceness) {
  pthread_setname_np(pthread_self(), name_);
  [[maybe_unused]] const int now_at = ::nice(niceness);  // on Linux, of this thread alone
  std::unique_lock lock{mutex_};
  while (true) {
    released_.wait(lock, [&] { return stopping_ || jobs_ready() > 0; });
    if (stopping_) return;
    auto [job, is_barrier] = std::move(queue_.front());
    queue_.pop_front();
    ++busy_;
    at_barrier_ = is_barrier;
    // Routine results wait for each other, so that the engine's thread wakes once for all.
    const Mailbox::Urgency urgency = queue_.empty() ? Mailbox::Urgency::kUrgent : urgency_;
    // Nobody was woken for what waited behind a barrier.
    if (jobs_ready() > 0) released_.notify_one();
    lock.unlock();
    if (custody::Completion completion = job()) mailbox_.post(std::move(completion), urgency);
    job = nullptr;
    lock.lock();
    --busy_;
    if (is_barrier) at_barrier_ = false;
  }
}

}  // namespace tallyrun::node
