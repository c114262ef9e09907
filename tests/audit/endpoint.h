#pragma once

#include "absl/strings/str_split.h"
#include "clients/cpp/node.h"

namespace tallyrun {

// `nodes` has one address, or a member's several with commas between them. The certificate is its own
// authority.
inline client::Endpoint endpoint_of(const std::string& nodes, const char* certificate, const char* key) {
  const std::vector<std::string> addresses = absl::StrSplit(nodes, ',');
  return {addresses.front(), certificate, certificate, key, {addresses.begin() + 1, addresses.end()}};
}

}  // namespace tallyrun
