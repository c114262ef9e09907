#pragma once

#include <mutex>
#include <vector>

#include "custody/workers.h"

namespace tallyrun::node {

// How other threads reach the engine's thread, and where that thread sleeps.
// Posting costs a system call only while it sleeps here.
class Mailbox {
 public:
  Mailbox();
  Mailbox(const Mailbox&) = delete;
  ~Mailbox();

  // From any thread.
  void post(custody::Completion completion);
  void wake();

  // From the engine's thread.
  std::vector<custody::Completion> take();
  // Until `deadline`, or something to take, or a wake, or until `descriptor` is readable (if not negative).
  void sleep(Instant deadline, int descriptor);

 private:
  void ring(std::unique_lock<std::mutex> lock);

  const int bell_;
  std::mutex mutex_;
  std::vector<custody::Completion> completions_;
  bool news_ = false;
  bool asleep_ = false;
};

}  // namespace tallyrun::node
