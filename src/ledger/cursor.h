#pragma once

#include <map>

#include "ledger/tip.h"

namespace tallyrun::ledger {

// How far a ledger has read one stream. Position{} is the beginning.
struct Position {
  Sequence next = kFirstSequence;
  // Of the block that holds batch `next - 1`, wherever in that block it is. It is the whole hash, since an
  // origin could find two blocks that agree in a part. All zeros are "do not check".
  Digest hash{};

  // After a block without batches, such as an epoch block, the tip does not have the hash.
  static Position at(const Tip& tip) {
    return {tip.next_sequence, mark_of(tip.hash) == tip.mark ? tip.hash : Digest{}};
  }
  bool has_hash() const { return hash != Digest{}; }
  bool may_be_after(const Digest& block) const { return !has_hash() || hash == block; }
  bool operator==(const Position&) const = default;
};

// How far a ledger has read every stream.
struct Cursor {
  std::map<MemberId, Position> positions;

  // A stream that is not named is at its beginning.
  Position of(MemberId origin) const;
  bool operator==(const Cursor&) const = default;
};

// About three dozen bytes a stream. No bytes at all are the empty cursor.
Bytes encode(const Cursor& cursor);
absl::StatusOr<Cursor> parse_cursor(ByteView bytes);

}  // namespace tallyrun::ledger
