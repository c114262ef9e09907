#pragma once

#include <cstdio>

#include "absl/status/status.h"

namespace tallyrun::cli {

// Flushes `output`. If that is a pipe, it also waits until the reader has taken all of it: what a reader
// leaves in a pipe when it exits is lost, and the writer is not told. SIGPIPE must be ignored.
absl::Status hand_over(std::FILE* output);

}  // namespace tallyrun::cli
