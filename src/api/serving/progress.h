#pragma once

#include "base/time.h"

namespace tallyrun::api {

// Tells a slow transfer from one that has stalled. Time is counted in ticks, so that time in which our own
// thread could not run is not held against the client.
class Progress {
 public:
  static constexpr Duration kTick = 250ms;

  void on_moved(std::size_t bytes) {
    if ((bytes_ += bytes) >= kStepBytes) *this = {};
  }
  void on_tick() { waited_ += kTick; }

  // It must give way if the memory that it holds has run out.
  bool stalled() const { return waited_ > 2s; }
  // For one of the transfers of a connection, which may only be waiting for its turn there.
  bool stalled(const Progress& of_all) const { return abandoned() || (stalled() && of_all.stalled()); }
  // It must go in any case.
  bool abandoned() const { return waited_ > 30s; }

 private:
  // Less is no progress, or a trickle could hold memory for ever.
  static constexpr std::size_t kStepBytes = 64 << 10;

  std::size_t bytes_ = 0;
  Duration waited_{};
};

// Of all the calls of a connection together.
struct Traffic {
  Progress arriving;  // requests that are charged
  Progress leaving;
};

}  // namespace tallyrun::api
