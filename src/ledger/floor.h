// The proof that a stream's beginning may be forgotten: a checkpoint, signed by a weak quorum of voters.
//
// A voter signs only once its retention is over, and every member has synced and consumed the blocks before
// the checkpoint. One of a weak quorum is honest, so that is true, and one copy from anybody proves it.
#pragma once

#include "ledger/checkpoint.h"

namespace tallyrun::ledger {

struct Floor {
  Checkpoint checkpoint;
  std::map<MemberId, Signature> signatures;  // by voter, each of the checkpoint's digest

  // Keeps only signatures by unretired keys of present voters, and no more than it needs to count.
  void drop_invalid(const Roster& roster);
  // Provided that its signatures are valid.
  bool counts(const Roster& roster) const { return signatures.size() >= roster.weak_quorum(); }
  // Even if that has been removed since.
  [[nodiscard]] bool is_signed_by_origin(const Roster& roster) const;
  bool operator==(const Floor&) const = default;
};

[[nodiscard]] bool is_signed_by_voter(const Roster& roster, MemberId voter, const Digest& digest,
                                      const Signature& signature);

inline constexpr std::size_t kFloorBytesPerSignature = 3 + sizeof(Signature);
Bytes encode(const Floor& floor);
absl::StatusOr<Floor> parse_floor(ByteView bytes);

}  // namespace tallyrun::ledger
