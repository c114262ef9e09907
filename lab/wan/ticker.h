#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "lab/wan/counters.h"

namespace tallyrun::lab::wan {

// A thread that does a round of work four times a millisecond, ahead of ordinary threads where that is
// allowed. A fixed beat is cheaper than a wake-up for each packet, and needs no signals between threads.
class Ticker {
 public:
  // `round` adds how late its work was.
  Ticker(const char* name, std::function<void(Lateness&)> round);

  Lateness lateness() const;

 private:
  mutable std::mutex mutex_;
  Lateness lateness_;
  std::jthread thread_;
};

}  // namespace tallyrun::lab::wan
