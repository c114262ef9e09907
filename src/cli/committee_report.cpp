#include "cli/committee_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tallyrun::cli {
namespace {

struct Comparison {
  std::vector<std::string> names;
  plan::Appraisal today, proposed;
};

bool is_wanted(const PlannedNetwork& network) {
  return !network.geography.region_of.empty() && network.sites.size() > network.seats;
}

std::optional<Comparison> compare(const PlannedNetwork& network) {
  const ledger::QuorumShare share = network.roster.quorum_share;
  const plan::Seats seats = plan::propose_committee(network.seats, network.sites, network.geography, share);
  plan::Seats voters;
  for (std::size_t site = 0; site < network.sites.size(); ++site) {
    if (network.roster.members[site].voter) voters.push_back(site);
  }
  if (seats.empty() || voters.empty()) return std::nullopt;
  Comparison comparison{.today = plan::appraise(voters, network.sites, network.geography, share),
                        .proposed = plan::appraise(seats, network.sites, network.geography, share)};
  for (const std::size_t site : seats) comparison.names.push_back(network.names[site]);
  return comparison;
}

std::int64_t milliseconds(Duration time) {
  return std::chrono::round<std::chrono::milliseconds>(time).count();
}

std::string table(const Comparison& comparison) {
  constexpr std::string_view kLine = "  {:<54} {:>6} {:>9}\n";
  std::string text = fmt::format(kLine, "", "today", "committee");
  const auto add = [&](std::string_view label, const auto& figure) {
    text += fmt::format(kLine, label, std::invoke(figure, comparison.today),
                        std::invoke(figure, comparison.proposed));
  };
  using plan::Appraisal;
  add("voters, whose votes every member receives", &Appraisal::seats);
  add("may be away", &Appraisal::away_max);
  add("may be faulty", &Appraisal::faulty_max);
  add("may be away besides the region with the most voters", [](const Appraisal& it) {
    return it.survives_any_region() ? std::to_string(it.away_max - it.seats_in_a_region_max) : "stops";
  });
  if (comparison.today.commit_max == 0s) return text;
  add("ms of distance from a relay to the last commit, mean",
      [](const Appraisal& it) { return milliseconds(it.commit_mean); });
  add("the same from the worst relay", [](const Appraisal& it) { return milliseconds(it.commit_max); });
  return text +
         "If at most a quarter of the members vote, relays also serve them ahead of their queues.\n"
         "To see what that gains on full links, simulate the scenario with `committee` at its top.\n";
}

nlohmann::ordered_json as_json(const plan::Appraisal& appraisal) {
  return {{"voters", appraisal.seats},
          {"quorum", appraisal.quorum},
          {"away_max", appraisal.away_max},
          {"faulty_max", appraisal.faulty_max},
          {"survives_any_region", appraisal.survives_any_region()},
          {"distance_mean_ms", milliseconds(appraisal.commit_mean)},
          {"distance_max_ms", milliseconds(appraisal.commit_max)}};
}

}  // namespace

std::string committee_as_text(const PlannedNetwork& network) {
  if (!is_wanted(network)) return "";
  const std::optional<Comparison> comparison = compare(network);
  if (!comparison)
    return fmt::format("\nNo committee of up to {} seats survives the loss of any region.\n", network.seats);
  return fmt::format(
      "\nThe governors could leave voting to a committee that survives the loss of any region:\n  {}\n{}",
      fmt::join(comparison->names, ", "), table(*comparison));
}

nlohmann::ordered_json committee_as_json(const PlannedNetwork& network) {
  const std::optional<Comparison> comparison = is_wanted(network) ? compare(network) : std::nullopt;
  if (!comparison) return nullptr;
  return {{"members", comparison->names},
          {"today", as_json(comparison->today)},
          {"proposed", as_json(comparison->proposed)}};
}

}  // namespace tallyrun::cli
