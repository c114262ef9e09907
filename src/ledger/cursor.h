#pragma once

#include <map>

#include "ledger/tip.h"

namespace tallyrun::ledger {

// How far a ledger has read one stream. Position{} is the beginning.
struct Position {
  Sequence next = kFirstSequence;
  // Of the block that holds batch `next - 1`, wherever in that block it is: after a batch of a block that
  // ends at `tip`, the position is {sequence + 1, tip.mark}. Zero is "do not check".
  Mark mark = 0;

  static Position at(const Tip& tip) { return {tip.next_sequence, tip.mark}; }
  bool operator==(const Position&) const = default;
};

// How far a ledger has read every stream.
struct Cursor {
  std::map<MemberId, Position> positions;

  // A stream that is not named is at its beginning.
  Position of(MemberId origin) const;
  bool operator==(const Cursor&) const = default;
};

// About a dozen bytes a stream. No bytes at all are the empty cursor.
Bytes encode(const Cursor& cursor);
absl::StatusOr<Cursor> parse_cursor(ByteView bytes);

}  // namespace tallyrun::ledger
