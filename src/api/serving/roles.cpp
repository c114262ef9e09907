#include "api/serving/roles.h"

#include <fmt/core.h>

namespace tallyrun::api {

absl::Status Roles::check(std::string_view client, Role role) const {
  const auto require = [&](const auto& names, std::string_view list) {
    if (empty() || names.contains(client)) return absl::OkStatus();
    return absl::PermissionDeniedError(fmt::format(R"("{}" is not among this node's api.{})", client, list));
  };
  switch (role) {
    case Role::kSubmitter:
      return require(submitters, "submitters");
    case Role::kReader:
      return require(readers, "readers");
    case Role::kOperator:
      return require(operators, "operators");
    case Role::kAnyone:
      break;
  }
  return absl::OkStatus();
}

bool Roles::gives_any(std::string_view client) const {
  return empty() || submitters.contains(client) || readers.contains(client) || operators.contains(client);
}

bool Roles::gives_less(std::string_view client, const Roles& than) const {
  for (const Role role : {Role::kSubmitter, Role::kReader, Role::kOperator}) {
    if (than.check(client, role).ok() && !check(client, role).ok()) return true;
  }
  return false;
}

}  // namespace tallyrun::api
