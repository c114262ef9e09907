// What `tallyrun plan` prints.
#pragma once

#include <string>
#include <vector>

#include "ledger/roster.h"
#include "plan/fair_rates.h"

namespace tallyrun::cli {

struct PlannedNetwork {
  std::vector<std::string> names;
  std::vector<plan::Site> sites;
  ledger::Roster roster;  // with a member for each site
  Duration absence{};     // of one member, which the disks are to bear
};

std::string plan_as_text(const PlannedNetwork& network);
std::string plan_as_json(const PlannedNetwork& network);

}  // namespace tallyrun::cli
