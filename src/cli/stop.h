// Lets a command finish what it has begun when it gets SIGTERM, SIGINT or SIGHUP.
#pragma once

#include <cstdio>

#include "absl/status/status.h"

namespace tallyrun::cli {

// The kernel drops those signals for a container's first process, unless that has a handler. This gives it
// one.
void end_at_stop();
// From now on those signals do not end the process. One that it was told to ignore stays ignored.
void defer_stop();
// CANCELLED once one has come.
absl::Status check_not_stopped();
// Waits until there is something to read, or one has come.
absl::Status await_input_or_stop(int descriptor);
// Waits until a line can be written. Once one has come, an output that takes nothing for some seconds is
// given up, and discards whatever follows.
absl::Status await_output_or_stop(int descriptor);

// If `output` is a file, those signals end the process only while no other thread has it locked.
void stop_between_writes(std::FILE* output);

}  // namespace tallyrun::cli
