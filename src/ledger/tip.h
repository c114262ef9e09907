#pragma once

#include "base/codec.h"
#include "ledger/batch.h"

namespace tallyrun::ledger {

// Eight bytes of a block's hash: enough to notice another history by accident, not against an adversary.
using Mark = std::uint64_t;

inline Mark mark_of(const Digest& hash) { return Reader{hash}.fixed<Mark>(); }

// A point of a stream between two blocks, with all that the next block must agree with.
// Tip{} is the beginning of every stream.
struct Tip {
  Offset offset = 0;
  std::uint64_t height = 0;  // of the block before; the first block has height 1
  Sequence next_sequence = kFirstSequence;
  Digest hash{};  // of the block before
  Mark mark = 0;  // of the last block before that has batches

  // Whether more blocks could lead from there to here.
  bool may_follow(const Tip& earlier) const {
    return height > earlier.height && offset > earlier.offset && next_sequence >= earlier.next_sequence;
  }
  bool operator==(const Tip&) const = default;
};

// How far a member holds a stream, in the few bytes that tell an honest origin which of its histories that
// is.
struct Reach {
  Sequence next = kFirstSequence;
  Mark mark = 0;

  static Reach at(const Tip& tip) { return {tip.next_sequence, tip.mark}; }
  bool operator==(const Reach&) const = default;
};

void write_tip(Writer& writer, const Tip& tip);
Tip read_tip(Reader& reader);

}  // namespace tallyrun::ledger
