// Consecutive bytes of a stream that still lie in the datagrams that brought them.
#pragma once

#include "absl/container/inlined_vector.h"
#include "base/bytes.h"

namespace tallyrun::streams {

class Scattered {
 public:
  Scattered() = default;
  // Lasts only as long as those bytes do.
  Scattered(ByteView bytes) { add(bytes); }
  // For parts that all lie in `storage`.
  static Scattered within(Slice storage) {
    Scattered scattered;
    scattered.storage_ = std::move(storage);
    return scattered;
  }

  std::size_t size() const { return size_; }
  std::size_t parts() const { return parts_.size(); }
  // Empty unless this keeps its bytes alive.
  const Slice& storage() const { return storage_; }

  void add(ByteView bytes) {
    parts_.push_back(bytes);
    size_ += bytes.size();
  }

  Scattered part(std::size_t from, std::size_t count) const {
    Scattered chosen = within(storage_);
    chosen.parts_.reserve(parts_.size());
    for (ByteView bytes : parts_) {
      const std::size_t skipped = std::min(from, bytes.size());
      from -= skipped;
      bytes = bytes.subspan(skipped, std::min(bytes.size() - skipped, count - chosen.size_));
      if (!bytes.empty()) chosen.add(bytes);
    }
    return chosen;
  }

  void copy_to(std::uint8_t* to) const {
    for (const ByteView bytes : parts_) to = std::copy(bytes.begin(), bytes.end(), to);
  }

 private:
  absl::InlinedVector<ByteView, 1> parts_;
  std::size_t size_ = 0;
  Slice storage_;
};

}  // namespace tallyrun::streams
