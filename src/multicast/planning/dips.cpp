#include "multicast/planning/dips.h"

#include <cmath>

#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

// Of the usual intake. A member that keeps up although it reports less has only underrated its link, and an
// estimate that nothing tries stays low for minutes.
constexpr Duration kMemory = 15s, kMemoryWhileKeepingUp = 5min;
// A downlink that is the network's limit steers within the rest, and gets room for its repairs.
constexpr double kOfUsual = 0.8;
// Up to one member in so many is left behind. They then fit the part of the uplinks that laggards get.
constexpr std::size_t kFewDivisor = 16;

// The rate that all but `few` of them reach.
Rate reached_by_all_but(std::size_t few, std::vector<Rate> rates) {
  if (rates.empty()) return kUnlimited;
  const auto next = rates.begin() + static_cast<std::ptrdiff_t>(std::min(few, rates.size() - 1));
  std::ranges::nth_element(rates, next);
  return *next;
}

// The intake of an untried downlink is only a guess. It is good for what it carries.
Rate intake_shown(const Report& report) {
  const bool is_guess = report.intake_untried || report.intake >= kUnlimited;
  return is_guess ? std::min(report.intake, report.downlink_used / kOfUsual) : report.intake;
}

bool keeps_up(const Report& report) { return !report.muted && report.intake_limit != IntakeLimit::kHost; }

}  // namespace

void Dips::bridge(std::span<const MemberId> members, std::span<plan::Site> sites, Instant now) {
  const Duration passed = now - std::exchange(updated_at_, now);
  if (is_small(context_)) return;
  const double step = 1 - std::exp(-ratio(passed, kMemory));
  const double step_in_doubt = 1 - std::exp(-ratio(passed, kMemoryWhileKeepingUp));
  const Rate most = kept_up_with(members, sites);
  for (std::size_t i = 0; i < sites.size(); ++i) {
    Rate &usual = usual_[members[i]], &intake = sites[i].downlink;
    const Report& report = members[i] == context_.self() ? context_.report : context_.peer(members[i]).report;
    const Rate shown = intake_shown(report);
    usual += (shown - usual) * (shown < usual && keeps_up(report) ? step_in_doubt : step);
    intake = std::max(intake, std::min(usual * kOfUsual, most));
  }
}

// By nearly all members, and by a quorum and half of the other voters.
Rate Dips::kept_up_with(std::span<const MemberId> members, std::span<const plan::Site> sites) const {
  std::vector<Rate> of_all, of_voters;
  of_all.reserve(sites.size());
  for (std::size_t i = 0; i < sites.size(); ++i) {
    of_all.push_back(sites[i].downlink);
    if (context_.peer(members[i]).votes) of_voters.push_back(sites[i].downlink);
  }
  const std::size_t voters_spare = of_voters.size() - std::min(of_voters.size(), context_.group.quorum);
  return std::min(reached_by_all_but(sites.size() / kFewDivisor, std::move(of_all)),
                  reached_by_all_but(voters_spare / 2, std::move(of_voters)));
}

}  // namespace tallyrun::multicast
