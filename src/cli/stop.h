// Lets a command finish what it has begun when it gets SIGTERM, SIGINT or SIGHUP.
#pragma once

#include "absl/status/status.h"

namespace tallyrun::cli {

// From now on those signals do not end the process. One that it was told to ignore stays ignored.
void defer_stop();
// CANCELLED once one has come.
absl::Status check_not_stopped();
// Waits until there is something to read, or one has come.
absl::Status await_input_or_stop(int descriptor);

}  // namespace tallyrun::cli
