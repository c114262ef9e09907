#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "node/mailbox.h"

namespace tallyrun::node {

// Runs jobs in the order given, and posts their completions. Threads start when they are first needed.
// Destroying it waits for the jobs that are running, and drops the others.
class Pool {
 public:
  Pool(const char* name, std::size_t threads_max, Mailbox& mailbox, Mailbox::Urgency urgency,
       int niceness = 0)
      : name_{name}, threads_max_{threads_max}, mailbox_{mailbox}, urgency_{urgency}, niceness_{niceness} {}
  ~Pool();

  // Jobs wait for `release`, so that a thread wakes once for all that a turn of the engine gave it.
  void add(custody::Job job) { held_.push_back(std::move(job)); }
  void release();
  bool holds_jobs() const { return !held_.empty(); }

 private:
  void work();

  const char* const name_;
  const std::size_t threads_max_;
  Mailbox& mailbox_;
  const Mailbox::Urgency urgency_;
  const int niceness_;
  std::vector<custody::Job> held_;

  std::mutex mutex_;
  std::condition_variable released_;
  std::deque<custody::Job> queue_;
  std::size_t busy_ = 0;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::node
