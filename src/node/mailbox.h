#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "custody/interface/workers.h"

namespace tallyrun::node {

// How other threads reach the engine's thread, and where that thread sleeps.
// Posting costs a system call only while it sleeps here.
class Mailbox {
 public:
  // Routine news does not end a doze.
  enum class Urgency { kNone, kRoutine, kUrgent };

  Mailbox();
  Mailbox(const Mailbox&) = delete;
  ~Mailbox();

  // From any thread.
  void post(custody::Completion completion, Urgency urgency = Urgency::kUrgent);
  void wake();

  // From the engine's thread.
  std::vector<custody::Completion> take();
  // Until `deadline`, or something to take, or a wake, or until `descriptor` is readable (if not negative).
  void sleep(Instant deadline, int descriptor) { wait(deadline, descriptor, Urgency::kRoutine); }
  // Until `deadline`, or urgent news.
  void doze(Instant deadline) { wait(deadline, -1, Urgency::kUrgent); }

 private:
  void ring(Urgency urgency, std::unique_lock<std::mutex> lock);
  void wait(Instant deadline, int descriptor, Urgency wakes_for);

  const int bell_;
  std::mutex mutex_;
  std::vector<custody::Completion> completions_;
  Urgency news_ = Urgency::kNone;
  std::optional<Urgency> wakes_for_;  // set while the engine's thread waits here
};

}  // namespace tallyrun::node
