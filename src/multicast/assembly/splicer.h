// Joins the chunks of a train back together, so that reassembly works once for each train and not for
// each of its datagrams.
#pragma once

#include "multicast/interface/events.h"
#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {

// One chunk, or several that continue each other.
struct Spliced {
  Spliced(const Chunk& chunk) : Spliced{chunk.leg, chunk.origin, chunk.offset, chunk.bytes} {}
  Spliced(Leg its_leg, MemberId its_origin, Offset its_offset, Scattered its_bytes)
      : leg{its_leg}, origin{its_origin}, offset{its_offset}, bytes{std::move(its_bytes)} {}

  Range range() const { return {offset, offset + bytes.size()}; }

  Leg leg;
  MemberId origin;
  Offset offset;
  Scattered bytes;
};

// A chunk's `storage` is Arrival's. Without one, its bytes are copied.
class Splicer {
 public:
  bool empty() const { return size() == 0; }
  bool is_continued_by(MemberId from, const Chunk& chunk, const Slice* storage = nullptr) const {
    return from == from_ && chunk.leg == head_.leg && chunk.origin == head_.origin &&
           chunk.offset == head_.offset + size() && size() + chunk.bytes.size() <= kTrainBytesMax &&
           kept_.parts() < kPartsMax &&
           kept_.storage().data() == (storage != nullptr ? storage->data() : nullptr);
  }

  // Only while it is empty, or for a chunk that continues it.
  void add(MemberId from, const Chunk& chunk, const Slice* storage = nullptr) {
    if (empty()) {
      from_ = from;
      head_ = chunk;
      if (storage != nullptr) kept_ = Scattered::within(*storage);
    }
    storage != nullptr ? kept_.add(chunk.bytes) : Writer{copied_}.bytes(chunk.bytes);
  }

  // Calls `take(from, spliced)` with all that was added, if anything.
  template <typename Take>
  void flush(Take take) {
    if (empty()) return;
    Scattered bytes = copied_.empty() ? std::exchange(kept_, {}) : Scattered{copied_};
    take(from_, Spliced{head_.leg, head_.origin, head_.offset, std::move(bytes)});
    copied_.clear();
  }

 private:
  // More than a train has datagrams. Each gap that a chunk fills walks its parts.
  static constexpr std::size_t kPartsMax = 128;

  std::size_t size() const { return copied_.size() + kept_.size(); }

  MemberId from_{};
  Chunk head_;
  Bytes copied_;
  Scattered kept_;
};

}  // namespace tallyrun::multicast
