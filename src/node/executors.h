#pragma once

#include "node/pool.h"

namespace tallyrun::node {

// The engine's workers, on real threads. Whatever touches a disk leaves the engine's thread, so that a slow
// disk never stalls relaying. A small node hashes in place, which costs less than waking a thread.
class Executors final : public custody::Workers {
 public:
  struct Pace {
    Duration spare_time;      // for computing in place
    Duration store_interval;  // blocks that are stored together wake the disk's and subscribers' threads once
  };

  Executors(std::size_t threads, Mailbox& mailbox);
  // On the engine's thread, and never fewer than before.
  void set_threads(std::size_t threads);

  void run(custody::Executor executor, custody::Job job) override;
  void post(custody::Completion completion) override { mailbox_.post(std::move(completion)); }

  // Starts the jobs that the engine has given since the last call. Call it when the turn's trains have left:
  // a small node computes here, for about its spare time, and gives only the rest to threads.
  void end_turn(Pace pace = {});
  // When a turn must end, for the sake of jobs that were held back.
  Instant next_deadline() const;
  // Waits for the running jobs and drops the rest. Only `post` may be called afterwards.
  void stop();

 private:
  Pool& pool_of(custody::Executor executor) { return pools_.at(static_cast<std::size_t>(executor)); }
  void work_in_place(Duration spare_time);

  Mailbox& mailbox_;
  bool works_in_place_ = true;
  std::deque<custody::Job> in_place_;
  Instant store_due_ = kLongAgo;
  std::deque<Pool> pools_;  // by Executor
};

}  // namespace tallyrun::node
