#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab::wan {

// Runs each of its tasks once a beat, ahead of ordinary threads where that is allowed. A fixed beat is
// cheaper than a wake-up for each packet, and needs no signals between threads.
//
// Even so, a wake-up costs a virtual machine as much as five packets. So the tasks share as few threads as
// keep up: twice as many when one is too busy, and half as many when all are mostly idle.
class Ticker {
 public:
  // Says whether it has more to do at once. Two threads never run one task at a time.
  using Task = std::function<bool()>;

  // A thread is too busy if it works for more than `busy_share_high` of its time.
  Ticker(const char* name, Urgency urgency, Duration beat, double busy_share_high, std::vector<Task> tasks);
  ~Ticker();

  // Of any thread, over a quarter of a second. Near 1, the tasks may have set the pace.
  double busy_share_max() const { return busy_share_max_; }

 private:
  struct alignas(64) Lane {
    Task task;
    std::mutex mutex;
    std::atomic<Duration::rep> worked = 0;  // by the thread with this number, since the last review
  };

  void run(std::size_t thread);
  bool run_tasks(std::size_t thread, std::size_t awake);
  void review(std::size_t awake, Instant now);
  void change_awake(std::size_t from, std::size_t to);

  const Duration beat_;
  const double busy_share_high_;
  std::deque<Lane> lanes_;
  std::atomic<std::size_t> awake_ = 1;  // the first so many threads; zero ends them all
  Instant reviewed_ = Instant::clock::now();
  std::atomic<double> busy_share_max_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::lab::wan
