#pragma once

#include "node/pool.h"

namespace tallyrun::node {

// The engine's workers, on real threads. Whatever touches a disk leaves the engine's thread, so that a slow
// disk never stalls relaying. A small node hashes in place, which costs less than waking a thread.
class Lanes final : public custody::Workers {
 public:
  Lanes(std::size_t threads, Mailbox& mailbox);

  void run(custody::Lane lane, custody::Job job) override;
  void post(custody::Completion completion) override { mailbox_.post(std::move(completion)); }

  // `length`: how far apart the engine's turns are just now.
  void begin_turn(Duration length);
  // Starts the jobs that the engine has given since the last call.
  void end_turn();
  // Waits for the running jobs and drops the rest. Only `post` may be called afterwards.
  void stop() { pools_.clear(); }

 private:
  Mailbox& mailbox_;
  const bool works_in_place_;
  Duration in_place_left_{};
  std::deque<Pool> pools_;  // by Lane
};

}  // namespace tallyrun::node
