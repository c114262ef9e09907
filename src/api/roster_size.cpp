#include "api/roster_size.h"

#include "base/toml_cost.h"
#include "ledger/roster_file.h"

namespace tallyrun::api {

absl::Status check_roster_size(std::string_view toml, const ledger::Roster& present) {
  const std::size_t parts = count_toml_parts(toml);
  if (parts <= kTomlPartsFree || parts <= kTomlPartsFree + count_toml_parts(ledger::to_toml(present)))
    return absl::OkStatus();
  return absl::InvalidArgumentError("the roster has too many new parts; give the node its file instead");
}

}  // namespace tallyrun::api
