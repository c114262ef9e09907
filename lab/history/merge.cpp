#include "lab/history/merge.h"

#include <fmt/format.h>

namespace tallyrun::lab {
namespace {

absl::Status declare_events(History& history, const std::string& faults) {
  history.setup.scenario_text += "\n" + faults;
  const auto scenario = scenario_of(history.setup);
  if (!scenario.ok()) return scenario.status();
  for (const scenario::Event& event : scenario->events) {
    history.events.push_back({moment_of(event.begin), moment_of(event.end)});
  }
  return absl::OkStatus();
}

absl::Status take_in(History& whole, History& part) {
  if (part.setup != whole.setup || part.start_unix_s != whole.start_unix_s ||
      part.sites.size() != whole.sites.size()) {
    return absl::InvalidArgumentError("the histories are of different runs");
  }
  for (std::size_t site = 0; site < whole.sites.size(); ++site) {
    if (!part.sites[site].recorded) continue;
    if (whole.sites[site].recorded)
      return absl::InvalidArgumentError(fmt::format("site {} is in two histories", site));
    whole.sites[site] = std::move(part.sites[site]);
  }
  whole.clients += part.clients;
  whole.clock_error = std::max(whole.clock_error, part.clock_error);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<History> merge(std::vector<History> parts, const std::string& faults) {
  History whole = std::move(parts.front());
  std::vector<std::string> notes{whole.notes};
  for (std::size_t index = 1; index < parts.size(); ++index) {
    if (absl::Status status = take_in(whole, parts[index]); !status.ok()) return status;
    notes.push_back(parts[index].notes);
  }
  for (std::size_t site = 0; site < whole.sites.size(); ++site) {
    if (!whole.sites[site].recorded)
      return absl::InvalidArgumentError(fmt::format("site {} is in no history", site));
  }
  if (parts.size() > 1) whole.notes = fmt::format(R"({{"parts":[{}]}})", fmt::join(notes, ","));

  if (whole.start_unix_s == 0) {
    if (!faults.empty())
      return absl::InvalidArgumentError("the lab played this run itself, and knows its faults");
  } else if (absl::Status status = declare_events(whole, faults); !status.ok()) {
    return status;
  }
  return whole;
}

}  // namespace tallyrun::lab
