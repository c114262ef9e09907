#pragma once

#include "base/shared_bytes.h"
#include "ledger/seal.h"
#include "ledger/tip.h"
#include "ledger/validity.h"

namespace tallyrun::ledger {

// A point of a stream, with all that is needed to go on from there without the blocks before it.
struct Checkpoint {
  MemberId origin{};
  Tip tip;
  // Which of its producers' sequences were saved before `tip`, encoded by the origin.
  SharedBytes producers;
  // Of the block before `tip`: a member that holds another there can prove the fork, though all have trimmed.
  Seal seal;
  // If that block has no batches: the hash of the last that has some, or zeros.
  std::optional<Digest> last_read;

  // The hash that a reader at `tip` has.
  Digest hash_read() const { return last_read.value_or(tip.hash); }
  // Goes on to the stream's next block, unless no floor can stand there. `producers` is left as it is.
  void pass(const HashedBlock& block, Offset end);
  Digest digest(const NetworkId& network) const;
  // Whether the seal proves the tip's height, hash and mark, and `producers`. A cursor with that mark has
  // then read the very block that the stream goes on from. It does unless that block has neither
  // batches nor an entry, as an epoch block.
  [[nodiscard]] bool is_sound(const NetworkId& network) const;
  // The state of the stream at `tip`. Nothing unless that is the beginning, or its hash proves it, through
  // the seal.
  std::optional<StreamState> state(const NetworkId& network) const;
  bool operator==(const Checkpoint&) const = default;
};

// `seal` is of the block before `tip`, and `state` is the one after it.
Checkpoint checkpoint_of(MemberId origin, const Tip& tip, const StreamState& state, const Seal& seal);

// About 200 bytes, besides `producers`.
inline constexpr std::size_t kCheckpointOverheadMax = 320;
Bytes encode(const Checkpoint& checkpoint);
absl::StatusOr<Checkpoint> parse_checkpoint(ByteView bytes);

}  // namespace tallyrun::ledger
