#pragma once

#include "absl/status/status.h"

namespace tallyrun::lab::wan {

// Makes this process able to create network namespaces: as it is if it may already, otherwise as the root
// of a new user namespace. Also lifts the soft limit on open files. Call it before any thread is started.
// A failure says what is missing and how to get it.
[[nodiscard]] absl::Status gain_network_privileges();

}  // namespace tallyrun::lab::wan
