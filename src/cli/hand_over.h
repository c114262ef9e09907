#pragma once

#include <cstdio>

#include "absl/status/status.h"

namespace tallyrun::cli {

// Flushes `output`. If that is a pipe, or a local socket as some shells use for one, it also waits until the
// reader has taken all of it: what a reader leaves there when it exits is lost. SIGPIPE must be ignored.
absl::Status hand_over(std::FILE* output);

}  // namespace tallyrun::cli
