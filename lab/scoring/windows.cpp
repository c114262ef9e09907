#include "lab/scoring/windows.h"

#include "lab/scoring/phases.h"

namespace tallyrun::scoring {
namespace {

constexpr Duration kWindow = 2s;
constexpr Duration kStep = 100ms;
constexpr double kShareRequired = 0.85;

std::vector<Period> windows_in(Period period) {
  std::vector<Period> windows;
  for (Duration begin = period.begin; begin + kWindow <= period.end; begin += kStep)
    windows.push_back({begin, begin + kWindow});
  return windows;
}

// The seconds from the period's start to the first window from which all are good. Infinite if the last is
// not.
template <typename Good>
std::optional<double> time_to_settle(Period period, Good good) {
  const std::vector<Period> windows = windows_in(period);
  if (windows.empty()) return std::nullopt;
  const auto last_bad = std::find_if_not(windows.rbegin(), windows.rend(), good);
  return last_bad == windows.rbegin() ? kInfinite : to_seconds(last_bad.base()->begin - period.begin);
}

}  // namespace

std::optional<double> worst_window_p99_ms(const Series& latencies, Period period) {
  std::optional<double> worst;
  for (const Period window : windows_in(period))
    worst = std::max(worst.value_or(0), latencies.samples_in(window).quantile(0.99));
  return worst;
}

Windows::Windows(const Run& run)
    : run_{run}, delivered_bytes_{bytes_by(run, &Batch::delivered)}, latencies_{latencies_of(run)} {
  for (const Phase& phase : phases_of(run, {0s, run.scored().end}))
    optima_.emplace_back(phase, plan::optimum(phase.sites));
}

std::optional<double> Windows::ramp_s() const {
  return time_to_settle({0s, moment_after(-1ns)},
                        [&](Period window) { return share_in(window).value_or(1) >= kShareRequired; });
}

std::optional<double> Windows::recovery_s(Duration change) const {
  const Duration next = moment_after(change);
  const Duration allowed = run_.latency_promised();
  // What the next event catches in flight says nothing about the recovery from this one.
  const Period undisturbed{change, next == run_.scored().end ? next : next - allowed};
  return time_to_settle({change, next}, [&](Period window) {
    return share_in(window).value_or(1) >= kShareRequired &&
           latencies_.samples_in(window.within(undisturbed)).quantile(0.99) <
               milliseconds_between(0s, allowed);
  });
}

std::optional<double> Windows::least_share() const {
  std::optional<double> least;
  for (Duration begin = run_.scored().begin; begin < run_.scored().end; begin = moment_after(begin)) {
    for (const Period window : windows_in({begin, moment_after(begin)})) {
      if (const auto share = share_in(window)) least = std::min(least.value_or(kInfinite), *share);
    }
  }
  return least;
}

Duration Windows::moment_after(Duration time) const {
  const std::vector<Duration> moments = run_.scenario.turning_points();
  const auto next = std::ranges::upper_bound(moments, time);
  return next == moments.end() ? run_.scored().end : *next;
}

std::optional<double> Windows::share_in(Period window) const {
  double room = 0;
  for (const auto& [period, optimum] : optima_) {
    if (period.overlaps(window)) room += optimum.bytes_in(period.within(window).length());
  }
  return room > 0 ? std::optional{delivered_bytes_.sum_in(window) / room} : std::nullopt;
}

}  // namespace tallyrun::scoring
