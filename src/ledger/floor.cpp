// floor = length checkpoint count (voter signature:64)*. Fields without a size are varints.
#include "ledger/floor.h"

namespace tallyrun::ledger {

bool is_signed_by_voter(const Roster& roster, MemberId voter, const Digest& digest,
                        const Signature& signature) {
  const Member* member = roster.find(voter);
  return member != nullptr && member->voter && verify(member->keys, digest, signature);
}

void Floor::drop_invalid(const Roster& roster) {
  const Digest digest = checkpoint.digest(roster.network);
  std::size_t lacking = roster.weak_quorum();
  for (const auto& [signer, signature] : std::exchange(signatures, {})) {
    const bool is_vote = lacking > 0 && is_signed_by_voter(roster, signer, digest, signature);
    lacking -= is_vote ? 1 : 0;
    if (is_vote || (signer == checkpoint.origin && verify(roster.keys_of(signer), digest, signature)))
      signatures[signer] = signature;
  }
}

bool Floor::counts(const Roster& roster) const {
  const auto has_signed = [&](MemberId voter) { return signatures.contains(voter); };
  return std::cmp_greater_equal(std::ranges::count_if(roster.voters(), has_signed), roster.weak_quorum());
}

Bytes encode(const Floor& floor) {
  Bytes bytes;
  Writer writer{bytes};
  writer.sized_bytes(encode(floor.checkpoint));
  writer.varint(floor.signatures.size());
  for (const auto& [voter, signature] : floor.signatures) {
    writer.varint(index_of(voter));
    writer.bytes(signature);
  }
  return bytes;
}

absl::StatusOr<Floor> parse_floor(ByteView bytes) {
  Reader reader{bytes};
  absl::StatusOr<Checkpoint> checkpoint = parse_checkpoint(reader.sized_bytes());
  TALLYRUN_TRY(checkpoint);
  Floor floor{*std::move(checkpoint)};
  for (auto left = reader.varint(kVotersMax); left > 0 && reader.ok(); --left) {
    const MemberId voter = member_at(reader.varint(UINT16_MAX));
    floor.signatures[voter] = reader.array<sizeof(Signature)>();
  }
  if (!reader.done()) return absl::InvalidArgumentError("malformed floor");
  return floor;
}

}  // namespace tallyrun::ledger
