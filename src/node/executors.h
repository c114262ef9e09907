#pragma once

#include "node/pool.h"

namespace tallyrun::node {

// The engine's workers, on real threads. Whatever touches a disk leaves the engine's thread, so that a slow
// disk never stalls relaying. A small node hashes in place, which costs less than waking a thread.
class Executors final : public custody::Workers {
 public:
  Executors(std::size_t threads, Mailbox& mailbox);
  // On the engine's thread, and never fewer than before.
  void set_threads(std::size_t threads);

  void run(custody::Executor executor, custody::Job job) override;
  void post(custody::Completion completion) override { mailbox_.post(std::move(completion)); }
  bool would_sync_follow_append() const override;

  // Call it when the turn's trains have left. A small node computes here, for about its spare time, and gives
  // only the rest to threads. True if there was anything to do; the engine must then be polled again.
  [[nodiscard]] bool work_in_place(Duration spare_time);
  // Starts the other jobs that the engine has given since the last call.
  void end_turn();
  // Waits for the running jobs and drops the rest. Only `post` may be called afterwards.
  void stop();

 private:
  Pool& pool_of(custody::Executor executor) { return pools_.at(static_cast<std::size_t>(executor)); }

  Mailbox& mailbox_;
  bool works_in_place_ = true;
  std::deque<custody::Job> in_place_;
  std::deque<Pool> pools_;  // by Executor
};

}  // namespace tallyrun::node
