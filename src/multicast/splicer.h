// Joins the chunks of a train back together, so that reassembly works once for each train and not for
// each of its datagrams.
#pragma once

#include "multicast/train_builder.h"

namespace tallyrun::multicast {

class Splicer {
 public:
  bool empty() const { return bytes_.empty(); }
  bool is_continued_by(MemberId from, const Chunk& chunk) const {
    return from == from_ && chunk.leg == head_.leg && chunk.origin == head_.origin &&
           chunk.offset == head_.offset + bytes_.size() &&
           bytes_.size() + chunk.bytes.size() <= kTrainBytesMax;
  }

  // Only while it is empty, or for a chunk that continues it.
  void add(MemberId from, const Chunk& chunk) {
    if (empty()) {
      from_ = from;
      head_ = chunk;
    }
    bytes_.insert(bytes_.end(), chunk.bytes.begin(), chunk.bytes.end());
  }

  // Calls `take(from, chunk)` with all that was added, if anything.
  template <typename Take>
  void flush(Take take) {
    if (empty()) return;
    head_.bytes = bytes_;
    take(from_, head_);
    bytes_.clear();
  }

 private:
  MemberId from_{};
  Chunk head_;
  Bytes bytes_;
};

}  // namespace tallyrun::multicast
