#include "lab/scoring/resumption.h"

#include <map>

namespace tallyrun::scoring {
namespace {

constexpr Duration kSteadyFor = 5s;
constexpr Duration kTooLateToJudge = 15s;  // before the end of the load

std::map<std::size_t, Duration> last_restarts(const Run& run) {
  std::map<std::size_t, Duration> restarts;
  for (std::size_t index = 0; index < run.events.size(); ++index) {
    const scenario::Event& event = run.scenario.events[index];
    if (!event.kills()) continue;
    for (const std::size_t site : event.sites)
      restarts[site] = std::max(restarts[site], run.events[index].end);
  }
  return restarts;
}

// The first receipt after which all that falls due for a while is saved.
Duration resumption(std::span<const Batch> batches, Duration restart) {
  std::vector<Duration> unsaved;  // when they were due, in order
  for (const Batch& batch : batches) {
    if (batch.saved == kForever) unsaved.push_back(batch.due);
  }
  Duration first = kForever;
  for (const Batch& batch : batches) {
    if (batch.saved < restart || batch.saved >= first) continue;
    const auto next = std::ranges::lower_bound(unsaved, batch.saved);
    if (next == unsaved.end() || *next > batch.saved + kSteadyFor) first = batch.saved;
  }
  return first;
}

}  // namespace

std::optional<double> resume_s(const Run& run) {
  std::optional<double> longest;
  for (const auto& [site, restart] : last_restarts(run)) {
    const Period rest{restart, run.scored().end};
    if (rest.length() < kTooLateToJudge || run.due_in(site, rest).empty()) continue;
    const double seconds = milliseconds_between(restart, resumption(run.of(site), restart)) / 1e3;
    longest = std::max(longest.value_or(0), seconds);
  }
  return longest;
}

}  // namespace tallyrun::scoring
