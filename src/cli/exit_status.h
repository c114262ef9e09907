// A failure ends the program with 1, unless it says otherwise.
#pragma once

#include "absl/status/status.h"

namespace tallyrun::cli {

inline constexpr absl::string_view kExitStatusPayload = "tallyrun/exit-status";

inline absl::Status with_exit_status(int exit_status, absl::Status failure) {
  failure.SetPayload(kExitStatusPayload, absl::Cord{std::to_string(exit_status)});
  return failure;
}

inline int exit_status_of(const absl::Status& outcome) {
  if (const auto payload = outcome.GetPayload(kExitStatusPayload)) return std::stoi(std::string{*payload});
  return outcome.ok() ? 0 : 1;
}

}  // namespace tallyrun::cli
