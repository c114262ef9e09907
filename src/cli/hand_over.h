#pragma once

#include <cstdio>

#include "absl/status/status.h"

namespace tallyrun::cli {

// Flushes `output`. If that is a pipe, or a local socket as some shells use for one, it also waits until the
// reader has taken all of it: what a reader leaves there when it exits is lost. SIGPIPE must be ignored.
absl::Status hand_over(std::FILE* output);

// If `output` is a file, puts on its disk what has been handed over. From any thread.
absl::Status make_durable(std::FILE* output);

}  // namespace tallyrun::cli
