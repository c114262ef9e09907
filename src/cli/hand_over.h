#pragma once

#include <cstdio>
#include <string_view>

#include "absl/status/status.h"

namespace tallyrun::cli {

// Writes `lines`, and takes them back out of a file that has room for only a part. SIGXFSZ must be ignored.
absl::Status write_lines(std::FILE* output, std::string_view lines);

// Likewise. If `output` is a pipe, or a local socket as some shells use for one, it also waits until the
// reader has taken all of it: what a reader leaves there when it exits is lost. SIGPIPE must be ignored.
absl::Status hand_over(std::FILE* output, std::string_view line);

// Whether `output` is a file whose last line has no end, as after a kill in the midst of a write.
bool ends_in_half_a_line(std::FILE* output);

// If `output` is a file, puts on its disk what has been handed over. From any thread.
absl::Status make_durable(std::FILE* output);

}  // namespace tallyrun::cli
