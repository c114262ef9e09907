// The simulation's true time, and everything that is yet to happen.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace tallyrun::sim::fault {

// Time since the run began. No node knows it: each reads its own Clock.
using Moment = Duration;

class Timeline {
 public:
  using Action = std::function<void()>;

  // Set by every step of any timeline, for the watchdog of the process to clear.
  static inline std::atomic<bool> has_stepped = false;

  Moment now() const { return now_; }
  std::uint64_t events_scheduled() const { return scheduled_; }

  void at(Moment moment, Action action) {
    events_.push_back({std::max(moment, now_), scheduled_++, std::move(action)});
    std::push_heap(events_.begin(), events_.end(), later);
  }
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  // Runs the next event unless it comes after `end`. Simultaneous events run in the order of scheduling.
  bool step(Moment end) {
    if (events_.empty() || events_.front().moment > end) {
      now_ = std::max(now_, end);
      return false;
    }
    std::pop_heap(events_.begin(), events_.end(), later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.moment;
    has_stepped.store(true, std::memory_order_relaxed);
    event.action();
    return true;
  }

 private:
  struct Event {
    Moment moment;
    std::uint64_t number;
    Action action;
  };
  static bool later(const Event& left, const Event& right) {
    return std::tie(left.moment, left.number) > std::tie(right.moment, right.number);
  }

  Moment now_{};
  std::uint64_t scheduled_ = 0;
  std::vector<Event> events_;
};

// A machine's monotonic clock: it starts anywhere, anew at each boot, and runs a little fast or slow.
struct Clock {
  Duration offset{};
  double drift = 0;

  Instant read(Moment moment) const { return Instant{} + offset + moment + scaled(moment, drift); }
  // The first moment, give or take a microsecond, at which the clock shows `instant` or more.
  Moment moment_of(Instant instant) const {
    return scaled(instant - Instant{} - offset, 1 / (1 + drift)) + 1us;
  }
};

}  // namespace tallyrun::sim::fault
