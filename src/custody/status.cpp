#include "custody/status.h"

namespace tallyrun::custody {

std::string_view name_of(State state) {
  constexpr std::array<std::string_view, 8> kNames{"starting",  "recovering",  "serving", "no_majority",
                                                   "disk_full", "disk_failed", "halted",  "stopping"};
  return kNames.at(static_cast<std::size_t>(state));
}

}  // namespace tallyrun::custody
