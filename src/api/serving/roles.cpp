#include "api/serving/roles.h"

#include <fmt/core.h>

#include <algorithm>

namespace tallyrun::api {
namespace {

constexpr Role kRoles[] = {Role::kSubmitter, Role::kReader, Role::kOperator};

}  // namespace

absl::Status Roles::check(const Client& client, Role role) const {
  const auto is_among = [&](const auto& names) {
    return !client.is_certified || names.contains(client.name) || names.contains("*");
  };
  const auto require = [&](const auto& names, std::string_view list) {
    if (is_among(names)) return client.trusted;
    return absl::PermissionDeniedError(
        fmt::format(R"("{}" is not among this node's api.{})", client.name, list));
  };
  switch (role) {
    case Role::kSubmitter:
      return require(submitters, "submitters");
    case Role::kReader:
      return require(readers, "readers");
    case Role::kOperator:
      return require(operators, "operators");
    case Role::kReaderOrOperator:
      return require(is_among(operators) ? operators : readers, "readers or api.operators");
    case Role::kAnyone:
      break;
  }
  return absl::OkStatus();
}

bool Roles::gives_any(const Client& client) const {
  return std::ranges::any_of(kRoles, [&](Role role) { return check(client, role).ok(); });
}

bool Roles::gives_less(const Client& client, const Roles& than) const {
  return std::ranges::any_of(
      kRoles, [&](Role role) { return than.check(client, role).ok() && !check(client, role).ok(); });
}

}  // namespace tallyrun::api
