// The payloads that `submit` is given: each whole and as it is, or not at all.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "absl/status/status.h"

namespace tallyrun::cli {

// One of the three, or else all of standard input.
struct Input {
  // `place` counts from 1, and counts empty lines too.
  using Use = std::function<absl::Status(std::size_t place, std::string payload)>;

  std::vector<std::string> texts;
  std::vector<std::filesystem::path> files;
  bool lines = false;

  // A line ends with LF or CR LF. Lines are used as they come, up to the first that is at fault. Of other
  // input, none is used unless all can be. An error of `use` ends it.
  absl::Status for_each(std::size_t bytes_max, const Use& use) const;
};

}  // namespace tallyrun::cli
