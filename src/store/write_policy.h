// Whether a write should go past the page cache, as far as the pace of writing tells
// (journal/direct-writes.md). The figures are for segments of 8 MiB and a plan a second.
#pragma once

#include <cstdint>
#include <mutex>

namespace tallyrun::store {

// Any thread may call.
class WritePolicy {
 public:
  explicit WritePolicy(std::uint64_t segment_bytes) : segment_bytes_{segment_bytes} {}

  // So much was written since the last call.
  void plan(std::uint64_t bytes) {
    const std::lock_guard guard{mutex_};
    pace_ = bytes;
    if (plans_to_rest_ > 0) --plans_to_rest_;
  }

  // A large write has piled up behind a disk that is slow to answer. The page cache then spares the origins
  // from being slowed down, as long as it can keep up itself.
  bool allows_direct(std::uint64_t write_bytes) {
    const std::lock_guard guard{mutex_};
    if (pace_ < kSegmentsToPay * segment_bytes_) return false;
    if (pace_ >= kSegmentsToNeed * segment_bytes_) return true;
    if (write_bytes > pace_ / kWritesMin) plans_to_rest_ = kPlansToRest;
    return plans_to_rest_ == 0;
  }

 private:
  static constexpr std::uint64_t kSegmentsToPay = 16;   // 128 MiB/s; below, padding costs more than the copy
  static constexpr std::uint64_t kSegmentsToNeed = 96;  // 768 MiB/s; into fresh pages, a core copies 1 GB/s
  static constexpr std::uint64_t kWritesMin = 40;       // in a plan: 25 ms each
  static constexpr int kPlansToRest = 8;

  const std::uint64_t segment_bytes_;
  std::mutex mutex_;
  std::uint64_t pace_ = 0;
  int plans_to_rest_ = 0;
};

}  // namespace tallyrun::store
