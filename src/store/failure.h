// How the stores judge what a disk reports.
#pragma once

#include <mutex>

#include "absl/status/status.h"

namespace tallyrun::store {

// Whether a read has shown that the data is gone or false. One that the disk refuses has shown nothing.
inline bool is_damage(const absl::Status& read) {
  return absl::IsNotFound(read) || absl::IsOutOfRange(read) || absl::IsDataLoss(read);
}

inline bool is_refusal(const absl::Status& read) { return absl::IsUnavailable(read); }

// For failures that leave a file's contents unknown, even if the cause was only a full disk.
inline absl::Status fatal(const absl::Status& status) {
  return status.ok() ? status : absl::InternalError(status.message());
}

// Keeps a store's first failure to write. A full disk is none, nor is a file that could not be opened: both
// have changed nothing, and come out as RESOURCE_EXHAUSTED.
class Latch {
 public:
  absl::Status status() const {
    const std::lock_guard guard{mutex_};
    return status_;
  }

  absl::Status note(absl::Status outcome) {
    if (outcome.ok() || absl::IsResourceExhausted(outcome)) return outcome;
    if (is_refusal(outcome)) return absl::ResourceExhaustedError(outcome.message());
    const std::lock_guard guard{mutex_};
    status_.Update(fatal(outcome));
    return status_;
  }

 private:
  mutable std::mutex mutex_;
  absl::Status status_;
};

}  // namespace tallyrun::store
