#include "node/pool.h"

#include <unistd.h>

namespace tallyrun::node {

Pool::~Pool() {
  const std::lock_guard lock{mutex_};
  stopping_ = true;
  released_.notify_all();
}

void Pool::release() {
  if (held_.empty()) return;
  std::unique_lock lock{mutex_};
  std::move(held_.begin(), held_.end(), std::back_inserter(queue_));
  const std::size_t threads_wanted = std::min(threads_max_, busy_ + queue_.size());
  lock.unlock();

  for (std::size_t i = 0; i < std::min(held_.size(), threads_.size()); ++i) released_.notify_one();
  while (threads_.size() < threads_wanted) threads_.emplace_back(&Pool::work, this, niceness_);
  held_.clear();
}

void Pool::work(int niceness) {
  pthread_setname_np(pthread_self(), name_);
  [[maybe_unused]] const int now_at = ::nice(niceness);  // on Linux, of this thread alone
  std::unique_lock lock{mutex_};
  while (true) {
    released_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    custody::Job job = std::move(queue_.front());
    queue_.pop_front();
    ++busy_;
    // Routine results wait for each other, so that the engine's thread wakes once for all.
    const Mailbox::Urgency urgency = queue_.empty() ? Mailbox::Urgency::kUrgent : urgency_;
    lock.unlock();
    if (custody::Completion completion = job()) mailbox_.post(std::move(completion), urgency);
    job = nullptr;
    lock.lock();
    --busy_;
  }
}

}  // namespace tallyrun::node
