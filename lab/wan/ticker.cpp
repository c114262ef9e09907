#include "lab/wan/ticker.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

namespace tallyrun::lab::wan {
namespace {

constexpr Duration kBeat = 250us;

// Nodes take a late packet for a queue, so the emulator should not wait behind them for a core.
void ask_to_be_punctual() {
  ::prctl(PR_SET_TIMERSLACK, 1);
  const sched_param lowest_real_time{.sched_priority = 1};
  if (::pthread_setschedparam(::pthread_self(), SCHED_RR, &lowest_real_time) == 0) return;
  ::setpriority(PRIO_PROCESS, ::gettid(), -20);
}

}  // namespace

Ticker::Ticker(const char* name, std::function<void(Lateness&)> round)
    : thread_{[this, name, round = std::move(round)](const std::stop_token& stop) {
        ::pthread_setname_np(::pthread_self(), name);
        ask_to_be_punctual();
        while (!stop.stop_requested()) {
          const Instant next = Instant::clock::now() + kBeat;
          Lateness lateness;
          round(lateness);
          if (const std::lock_guard lock{mutex_}; lateness.packets > 0) lateness_ += lateness;
          std::this_thread::sleep_until(next);
        }
      }} {}

Lateness Ticker::lateness() const {
  const std::lock_guard lock{mutex_};
  return lateness_;
}

}  // namespace tallyrun::lab::wan
