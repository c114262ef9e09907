#include "lab/run/progress.h"

#include <fmt/format.h>

#include <csignal>

#include "lab/scoring/run.h"

namespace tallyrun::lab {
namespace {

std::atomic<bool> interrupted = false;

}  // namespace

void Progress::note(Moment now, const Clients::Totals& totals) {
  if (totals.deliveries != last_.deliveries || totals.saved != last_.saved ||
      totals.refused != last_.refused) {
    moved_ = now;
  }
  last_ = totals;
  const scoring::Period since{std::exchange(noted_, now), now};
  for (const scenario::Event& event : scenario_.events) {
    for (const Duration time : {event.begin, event.end}) {
      if (!since.contains(time)) continue;
      fmt::print(stderr, "{:5.0f} s  {} {}: {} site(s), from {}\n", to_seconds(time), name_of(event.action),
                 time == event.begin ? "begins" : "ends", event.sites.size(), event.sites.front());
    }
  }

  if (now - printed_ < 4500ms) return;
  const double per_byte = 1e-6 / to_seconds(now - std::exchange(printed_, now));
  const Clients::Totals before = std::exchange(last_printed_, totals);
  const char* stage = now < scenario_.warmup       ? "warming"
                      : now < scenario_.load_end() ? "scoring"
                                                   : "draining";
  fmt::print(stderr, "{:5.0f} s  {:8}  saved {:7.4g} MB/s  read {:7.4g} MB/s a site  {} refused\n",
             to_seconds(now), stage, static_cast<double>(totals.saved_bytes - before.saved_bytes) * per_byte,
             static_cast<double>(totals.delivered_bytes - before.delivered_bytes) * per_byte /
                 static_cast<double>(subscribers_),
             totals.refused - before.refused);
}

void catch_interrupts() {
  struct sigaction action {};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) ::sigaction(number, &action, nullptr);
}

absl::Status sleep_until(Instant instant) {
  while (!interrupted && Instant::clock::now() < instant) {
    std::this_thread::sleep_until(std::min(instant, Instant::clock::now() + 100ms));
  }
  return interrupted ? absl::CancelledError("interrupted") : absl::OkStatus();
}

}  // namespace tallyrun::lab
