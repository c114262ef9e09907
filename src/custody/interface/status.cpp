#include "custody/interface/status.h"

namespace tallyrun::custody {

std::string_view name_of(State state) {
  constexpr std::array kNames{"starting",     "recovering", "serving",   "no_majority", "not_replicated",
                              "network_busy", "disk_slow",  "disk_full", "disk_failed", "halted",
                              "leaving",      "removed",    "stopping",  "standby",     "replaced"};
  return kNames.at(static_cast<std::size_t>(state));
}

}  // namespace tallyrun::custody
