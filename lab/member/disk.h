#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "base/rate.h"

namespace tallyrun::lab::member {

struct Writing {
  Rate rate;
  Duration pause_max{};  // between the ends of two writes
};

// How fast a file of up to `file_bytes` in this folder can be written, round and round: with O_DIRECT, 8 MiB
// at a time, and a sync after every 256 MiB.
absl::StatusOr<Writing> measure_writing(const std::filesystem::path& folder, double file_bytes,
                                        Duration span);

}  // namespace tallyrun::lab::member
