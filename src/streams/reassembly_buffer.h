// The memory of a block whose length is known. Its bytes go straight to their place, and need no joining.
// Where their source can be kept, even that copy is put off for the thread that will verify the block: at
// a gigabyte a second it would take half of the multicast's one thread.
#pragma once

#include <mutex>

#include "base/ids.h"
#include "streams/scattered.h"

namespace tallyrun::streams {

class ReassemblyBuffer {
 public:
  explicit ReassemblyBuffer(Range range)
      : range_{range}, bytes_{std::make_shared_for_overwrite<std::uint8_t[]>(range.size())} {}

  Range range() const { return range_; }
  bool fits(Range part) const { return part.begin >= range_.begin && part.end <= range_.end; }

  // Each byte is written once. What this returns may be read only after settle().
  Slice write(Offset offset, Scattered bytes) {
    const MutableByteView to = place(offset, bytes.size());
    if (bytes.storage().empty()) {
      bytes.copy_to(to.data());
    } else {
      const std::lock_guard lock{mutex_};
      put_off_.emplace_back(to.data(), std::move(bytes));
    }
    return {bytes_, to};
  }
  // For a piece that may have come from write().
  void make_sure_of(Offset offset, const Slice& piece) {
    if (place(offset, piece.size()).data() == piece.data()) return;
    Scattered bytes = Scattered::within(piece);
    bytes.add(piece.view());
    write(offset, std::move(bytes));
  }

  // From any thread. Returns when all that was written is in place.
  void settle() {
    const std::lock_guard lock{mutex_};
    for (const auto& [to, bytes] : put_off_) bytes.copy_to(to);
    put_off_ = {};
  }

  Slice block() const { return {bytes_, {bytes_.get(), range_.size()}}; }

 private:
  MutableByteView place(Offset offset, std::size_t size) const {
    TALLYRUN_CHECK(fits({offset, offset + size}));
    return {bytes_.get() + (offset - range_.begin), size};
  }

  const Range range_;
  const std::shared_ptr<std::uint8_t[]> bytes_;
  std::mutex mutex_;
  std::vector<std::pair<std::uint8_t*, Scattered>> put_off_;
};

}  // namespace tallyrun::streams
