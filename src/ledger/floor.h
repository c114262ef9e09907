// Where a stream may begin: a checkpoint, signed by a weak quorum of voters.
//
// A voter signs a checkpoint that is committed, that it has released, and whose retention is over. One of a
// weak quorum is honest, so that is true. The origin's own signature adds that every member has released it.
#pragma once

#include "ledger/checkpoint.h"

namespace tallyrun::ledger {

struct Floor {
  Checkpoint checkpoint;
  std::map<MemberId, Signature> signatures;  // by voter, each of the checkpoint's digest

  // Keeps only signatures by unretired keys: its origin's, and as many present voters' as it needs to count.
  void drop_invalid(const Roster& roster);
  // These two provided that its signatures are valid.
  bool counts(const Roster& roster) const;
  bool is_signed_by_origin() const { return signatures.contains(checkpoint.origin); }
  bool operator==(const Floor&) const = default;
};

[[nodiscard]] bool is_signed_by_voter(const Roster& roster, MemberId voter, const Digest& digest,
                                      const Signature& signature);

inline constexpr std::size_t kFloorBytesPerSignature = 3 + sizeof(Signature);
Bytes encode(const Floor& floor);
absl::StatusOr<Floor> parse_floor(ByteView bytes);

}  // namespace tallyrun::ledger
