#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "base/time.h"

namespace tallyrun::node {

// Signals to be waited for instead of handled. Threads that start later inherit that.
class Signals {
 public:
  Signals(std::initializer_list<int> numbers) {
    sigemptyset(&set_);
    for (const int number : numbers) sigaddset(&set_, number);
    pthread_sigmask(SIG_BLOCK, &set_, nullptr);
  }

  int wait() const {
    int number = 0;
    sigwait(&set_, &number);
    return number;
  }
  std::optional<int> wait(Duration at_most) const {
    const timespec timeout{at_most / 1s, (at_most % 1s).count()};
    const int number = sigtimedwait(&set_, nullptr, &timeout);
    return number > 0 ? std::optional{number} : std::nullopt;
  }

 private:
  sigset_t set_{};
};

}  // namespace tallyrun::node
