// The memory of a block whose length is known. Its bytes go straight to their place, and need no joining.
#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace tallyrun::multicast {

class Mould {
 public:
  explicit Mould(Range range)
      : range_{range}, bytes_{std::make_shared_for_overwrite<std::uint8_t[]>(range.size())} {}

  Range range() const { return range_; }
  bool fits(Offset offset, ByteView bytes) const {
    return offset >= range_.begin && offset + bytes.size() <= range_.end;
  }

  // Bytes that it has returned before are in place already. No others may overlap those.
  Slice pour(Offset offset, ByteView bytes) {
    TALLYRUN_CHECK(fits(offset, bytes));
    std::uint8_t* const place = &bytes_[static_cast<std::ptrdiff_t>(offset - range_.begin)];
    if (bytes.data() != place) std::memcpy(place, bytes.data(), bytes.size());
    return {bytes_, {place, bytes.size()}};
  }

  // Once every byte has been poured.
  Slice block() const { return {bytes_, {bytes_.get(), range_.size()}}; }

 private:
  Range range_;
  std::shared_ptr<std::uint8_t[]> bytes_;
};

}  // namespace tallyrun::multicast
