// Who may make which calls, by the common names in the clients' certificates.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace tallyrun::api {

enum class Role { kAnyone, kSubmitter, kReader, kOperator };

// If all are empty, whoever may connect may do everything.
struct Roles {
  std::set<std::string, std::less<>> submitters, readers, operators;

  bool empty() const { return submitters.empty() && readers.empty() && operators.empty(); }
  absl::Status check(std::string_view client, Role role) const;
  bool gives_any(std::string_view client) const;
  bool gives_less(std::string_view client, const Roles& than) const;
};

}  // namespace tallyrun::api
