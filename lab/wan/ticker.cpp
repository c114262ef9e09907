#include "lab/wan/ticker.h"

#include <pthread.h>

#include "lab/wan/punctual.h"

namespace tallyrun::lab::wan {
namespace {

constexpr Duration kBeat = 250us;

}  // namespace

Ticker::Ticker(const char* name, std::function<void(Lateness&)> round)
    : thread_{[this, name, round = std::move(round)](const std::stop_token& stop) {
        ::pthread_setname_np(::pthread_self(), name);
        ask_to_be_punctual(Urgency::kNetwork);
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
