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
  Pool(const char* name, Mailbox& mailbox, Mailbox::Urgency urgency)
      : name_{name}, mailbox_{mailbox}, urgency_{urgency} {}
  ~Pool();

  // One thread unless this says otherwise. Those that run already stay as they are.
  void set_threads(std::size_t threads_max, int niceness = 0) {
    threads_max_ = threads_max, niceness_ = niceness;
  }

  // Jobs wait for `release`, so that a thread wakes once for all that a turn of the engine gave it.
  // No job begins while a barrier runs, so barriers are serial whatever the number of threads.
  void add(custody::Job job, bool is_barrier = false) { held_.push_back({std::move(job), is_barrier}); }
  void release();
  bool holds_jobs() const { return !held_.empty(); }

 private:
  struct Queued {
    custody::Job job;
    bool is_barrier = false;
  };

  // Needs the lock.
  std::size_t jobs_ready() const;
  void work(int niceness);

  const char* const name_;
  std::size_t threads_max_ = 1;
  Mailbox& mailbox_;
  const Mailbox::Urgency urgency_;
  int niceness_ = 0;
  std::vector<Queued> held_;

  std::mutex mutex_;
  std::condition_variable released_;
  std::deque<Queued> queue_;
  std::size_t busy_ = 0;
  bool at_barrier_ = false, stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::node
