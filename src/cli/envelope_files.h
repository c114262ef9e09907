// Records in doubt can be repeated only as the very same batch, so `submit` leaves that in a file.
#pragma once

#include <map>
#include <string>

#include "absl/status/status.h"

namespace tallyrun::cli {

class EnvelopeFiles {
 public:
  // Adds to a record's UNKNOWN how to find out. The file is in the working directory, for its owner alone.
  absl::Status keep(const absl::Status& failure);

 private:
  std::map<std::uint64_t, std::string> advice_;  // by the batch's number
};

}  // namespace tallyrun::cli
