#include "cli/plan_report.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <tuple>

#include "custody/state/periods.h"
#include "ledger/keepers.h"
#include "multicast/members/heartbeats.h"
#include "node/units.h"
#include "plan/advice.h"
#include "plan/disks.h"

namespace tallyrun::cli {
namespace {

constexpr std::size_t kUpgradesShown = 4;

double megabytes(Rate rate) { return rate / Rate::megabytes(1); }
double megabits(Rate rate) { return rate / Rate::megabits(1); }

std::string as_stream(Rate rate) {
  return rate >= Rate::megabytes(1000) ? fmt::format("{:.3g} GB/s", megabytes(rate) / 1000)
                                       : fmt::format("{:.4g} MB/s", megabytes(rate));
}
std::string as_link(Rate rate) {
  return rate >= Rate::megabits(1000) ? fmt::format("{:.4g} Gbit/s", megabits(rate) / 1000)
                                      : fmt::format("{:.4g} Mbit/s", megabits(rate));
}

std::string_view name_of(plan::Direction direction) {
  return direction == plan::Direction::kUp ? "uplink" : "downlink";
}

// "the uplink of oslo", or "the uplinks of all 60 members".
std::string describe(const PlannedNetwork& network, const plan::LinkSet& links) {
  const std::size_t count = links.sites.size();
  std::vector<std::string_view> names;
  for (const std::size_t site : links.sites) {
    if (names.size() < 3) names.emplace_back(network.names[site]);
  }
  std::string who = fmt::format("{}", fmt::join(names, ", "));
  if (count > names.size()) who += fmt::format(" and {} more", count - names.size());
  if (count == network.sites.size()) who = fmt::format("all {} members", count);
  return fmt::format("the {}{} of {}", name_of(links.direction), count > 1 ? "s" : "", who);
}

std::string_view limit_of(const plan::Site& site, Rate rate, const plan::Advice& advice) {
  if (plan::reaches(rate, site.demand)) return "its demand";
  if (plan::reaches(rate, site.uplink)) return "its uplink";
  return advice.all_uplinks_full ? "all uplinks" : "a downlink";
}

// A run of equal members shares a line.
std::string member_table(const PlannedNetwork& network, const plan::Advice& advice) {
  constexpr std::string_view kLine = "{:<22} {:>12} {:>12} {:>7} {:>13} {:>13}  {}\n";
  const auto traits = [&](std::size_t index) {
    const plan::Site& site = network.sites[index];
    return std::tie(site.uplink, site.downlink, site.demand, site.weight);
  };
  std::string text =
      fmt::format(kLine, "member", "uplink", "downlink", "weight", "wants", "fair rate", "limited by");
  for (std::size_t first = 0, last = 0; first < network.sites.size(); first = ++last) {
    while (last + 1 < network.sites.size() && traits(last + 1) == traits(first)) ++last;
    const plan::Site& site = network.sites[first];
    const Rate rate = advice.fair_rates[first];
    text += fmt::format(kLine, network.names[first] + (last > first ? " .. " + network.names[last] : ""),
                        as_link(site.uplink), as_link(site.downlink), site.weight, as_stream(site.demand),
                        as_stream(rate), limit_of(site, rate, advice));
  }
  return text;
}

std::string bottlenecks(const PlannedNetwork& network, const plan::Advice& advice) {
  std::string text = "\nWhat binds:\n";
  if (advice.all_uplinks_full) {
    text +=
        fmt::format("  all uplinks together, since somebody must upload each byte to each of {} members\n",
                    network.sites.size() - 1);
  }
  if (!advice.uplinks_full_of_own_stream.empty()) {
    text += fmt::format("  {}, since a member sends its own stream at least once\n",
                        describe(network, {plan::Direction::kUp, advice.uplinks_full_of_own_stream}));
  }
  if (!advice.downlinks_full.empty()) {
    text += fmt::format("  {}, since a member receives every other stream\n",
                        describe(network, {plan::Direction::kDown, advice.downlinks_full}));
  }
  return text;
}

std::string upgrades(const PlannedNetwork& network, const plan::Advice& advice) {
  if (advice.upgrades.empty())
    return "\nNo upgrade gains anything alone: all that binds must grow together.\n";
  std::string text = "\nWhat doubling a link would gain:\n";
  for (const plan::Upgrade& upgrade :
       std::span{advice.upgrades}.first(std::min(kUpgradesShown, advice.upgrades.size()))) {
    text += fmt::format("  {:>13} {:+7.1f}%  {}\n", as_stream(upgrade.gain),
                        100 * (upgrade.gain / advice.optimum), describe(network, upgrade.links));
  }
  return text;
}

std::string needs(const PlannedNetwork& network, const plan::Advice& advice) {
  const plan::Needs& needs = *advice.needs;
  std::string text = fmt::format("\nTo carry all {}, the network would need:\n", as_stream(advice.demand));
  if (!plan::reaches(advice.uplinks, needs.uplinks)) {
    const auto count = static_cast<double>(network.sites.size());
    text += fmt::format("  uplinks of {} on average, where they have {}\n", as_link(needs.uplinks / count),
                        as_link(advice.uplinks / count));
  }
  if (!needs.short_uplinks.empty()) {
    text += fmt::format("  room for a member's own stream on {}\n",
                        describe(network, {plan::Direction::kUp, needs.short_uplinks}));
  }
  if (!needs.short_downlinks.empty()) {
    text += fmt::format("  up to {} on {}\n", as_link(needs.downlink_max),
                        describe(network, {plan::Direction::kDown, needs.short_downlinks}));
  }
  return text;
}

std::vector<Rate> growth_in_an_absence(const PlannedNetwork& network, const plan::Advice& advice) {
  const ledger::Roster& roster = network.roster;
  std::vector<std::vector<std::size_t>> rankings;
  for (const ledger::Member& origin : roster.members) {
    std::ranges::transform(rank_keepers(roster, origin.id, roster.keepers + 1),
                           std::back_inserter(rankings.emplace_back()), [&](MemberId id) {
                             return std::ranges::lower_bound(roster.members, id, {}, &ledger::Member::id) -
                                    roster.members.begin();
                           });
  }
  return plan::growth_in_an_absence(advice.fair_rates, rankings, roster.keepers);
}

// A batch outstays its retention until a checkpoint has covered it, and the members have released that.
double bytes_retained(const PlannedNetwork& network, const plan::Advice& advice) {
  // Measured among sixty members on busy cores. The records are mostly floors and milestones.
  constexpr int kLeasesToRelease = 3;
  constexpr double kRecordBytes = 2e6, kRecordBytesPerMember = 32e3;
  const std::size_t members = network.sites.size();
  const Duration retention = network.roster.retention;
  const custody::Periods periods{multicast::heartbeat_period(
      members, std::ranges::min(network.sites, std::less{}, &plan::Site::uplink).uplink)};
  const Duration lag = periods.checkpoint(retention, members) + kLeasesToRelease * periods.lease();
  return advice.optimum.bytes_in(retention + lag) + kRecordBytes +
         kRecordBytesPerMember * static_cast<double>(members);
}

std::string as_size(double bytes) {
  if (bytes < 1e9) return fmt::format("{:.0f} MB", std::ceil(bytes / 1e6));
  return bytes >= 1e12 ? fmt::format("{:.1f} TB", bytes / 1e12) : fmt::format("{:.1f} GB", bytes / 1e9);
}

std::string disks(const PlannedNetwork& network, const plan::Advice& advice) {
  std::vector<Rate> growth = growth_in_an_absence(network, advice);
  const std::string& busiest = network.names[std::ranges::max_element(growth) - growth.begin()];
  std::ranges::sort(growth, std::less{});
  return fmt::format(
      "\nWhat the disks must hold:\n  {:>10}  at every member, for a retention of {}\n"
      "  {:>10}  more at the median member, if another is away for {}\n  {:>10}  more at {}, which keeps "
      "most\n",
      as_size(bytes_retained(network, advice)), node::format_duration(network.roster.retention),
      as_size(growth[growth.size() / 2].bytes_in(network.absence)), node::format_duration(network.absence),
      as_size(growth.back().bytes_in(network.absence)), busiest);
}

}  // namespace

std::string plan_as_text(const PlannedNetwork& network) {
  const plan::Advice advice = plan::advise(network.sites);
  std::string text = member_table(network, advice);
  text += fmt::format("\nThe members want to send {} in all. ", as_stream(advice.demand));
  if (advice.needs) {
    text += fmt::format(
        "The links cannot carry that.\nThe optimum is {}, or {:.0f}% of it; the rest would be refused.\n",
        as_stream(advice.optimum), 100 * (advice.optimum / advice.demand));
    text += bottlenecks(network, advice) + upgrades(network, advice) + needs(network, advice);
  } else {
    text += "The links can carry that.\n";
  }
  return text + "\nThese are ceilings without headers. Plan on nine tenths of them.\n" +
         disks(network, advice);
}

std::string plan_as_json(const PlannedNetwork& network) {
  using Json = nlohmann::ordered_json;
  const plan::Advice advice = plan::advise(network.sites);
  const auto names_of = [&](const std::vector<std::size_t>& sites) {
    Json names = Json::array();
    for (const std::size_t site : sites) names.push_back(network.names[site]);
    return names;
  };
  Json json{{"demand_mb_s", megabytes(advice.demand)},
            {"optimum_mb_s", megabytes(advice.optimum)},
            {"all_uplinks_full", advice.all_uplinks_full},
            {"uplinks_full_of_own_stream", names_of(advice.uplinks_full_of_own_stream)},
            {"downlinks_full", names_of(advice.downlinks_full)},
            {"needs", nullptr},
            {"upgrades", Json::array()}};
  if (advice.needs) {
    json["needs"] = {{"all_uplinks_mbit", megabits(advice.needs->uplinks)},
                     {"downlink_mbit", megabits(advice.needs->downlink_max)},
                     {"short_uplinks", names_of(advice.needs->short_uplinks)},
                     {"short_downlinks", names_of(advice.needs->short_downlinks)}};
  }
  for (const plan::Upgrade& upgrade : advice.upgrades) {
    json["upgrades"].push_back({{"double", name_of(upgrade.links.direction)},
                                {"of", names_of(upgrade.links.sites)},
                                {"gain_mb_s", megabytes(upgrade.gain)}});
  }
  const std::vector<Rate> growth = growth_in_an_absence(network, advice);
  for (std::size_t site = 0; site < network.sites.size(); ++site) {
    json["members"].push_back({{"name", network.names[site]},
                               {"fair_mb_s", megabytes(advice.fair_rates[site])},
                               {"limited_by", limit_of(network.sites[site], advice.fair_rates[site], advice)},
                               {"retention_gb", bytes_retained(network, advice) / 1e9},
                               {"absence_gb", growth[site].bytes_in(network.absence) / 1e9}});
  }
  return json.dump(2) + "\n";
}

}  // namespace tallyrun::cli
