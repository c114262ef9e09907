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

  Digest digest(const NetworkId& network) const;
  // Whether the seal proves the tip's height, hash and mark, and `producers`. A cursor with that mark has
  // then read the very block that the stream goes on from. An honest origin saves no block without batches,
  // so it always does.
  [[nodiscard]] bool is_sound(const NetworkId& network) const;
  // The state of the stream at `tip`. Nothing unless that is the beginning, or its hash proves it, through
  // the seal.
  std::optional<StreamState> state(const NetworkId& network) const;
  bool operator==(const Checkpoint&) const = default;
};

// About 200 bytes, besides `producers`.
inline constexpr std::size_t kCheckpointOverheadMax = 320;
Bytes encode(const Checkpoint& checkpoint);
absl::StatusOr<Checkpoint> parse_checkpoint(ByteView bytes);

}  // namespace tallyrun::ledger
