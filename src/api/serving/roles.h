// Who may make which calls: with TLS by the common names in the clients' certificates, and without it by
// the user that the client runs as.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace tallyrun::api {

enum class Role { kAnyone, kSubmitter, kReader, kOperator, kReaderOrOperator };

struct Client {
  std::string name;      // the common name in its certificate, if it has one
  absl::Status trusted;  // or why it has no role at all
  bool is_certified = false;
};

// A certified client has the roles that list its name, or "*". A trusted local user has them all.
struct Roles {
  std::set<std::string, std::less<>> submitters, readers, operators;

  absl::Status check(const Client& client, Role role) const;
  bool gives_any(const Client& client) const;
  bool gives_less(const Client& client, const Roles& than) const;
};

}  // namespace tallyrun::api
