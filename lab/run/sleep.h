#pragma once

#include <condition_variable>
#include <stop_token>

#include "base/time.h"

namespace tallyrun::lab {

// False if it was stopped first.
inline bool sleep_until(Instant instant, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any{}.wait_until(lock, stop, instant, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace tallyrun::lab
