// How the stores judge what a disk reports.
#pragma once

#include <mutex>

#include "absl/status/status.h"

namespace tallyrun::store {

// Whether a read failed for want of the data, and not of a descriptor or a permission.
inline bool is_damage(const absl::Status& read) {
  return absl::IsNotFound(read) || absl::IsOutOfRange(read) || absl::IsDataLoss(read);
}

// For failures that leave a file's contents unknown, even if the cause was only a full disk.
inline absl::Status fatal(const absl::Status& status) {
  return status.ok() ? status : absl::InternalError(status.message());
}

// Keeps a store's first failure to write, other than a full disk.
class Latch {
 public:
  absl::Status status() const {
    const std::lock_guard guard{mutex_};
    return status_;
  }

  absl::Status note(absl::Status outcome) {
    if (outcome.ok() || absl::IsResourceExhausted(outcome)) return outcome;
    const std::lock_guard guard{mutex_};
    status_.Update(fatal(outcome));
    return status_;
  }

 private:
  mutable std::mutex mutex_;
  absl::Status status_;
};

}  // namespace tallyrun::store
