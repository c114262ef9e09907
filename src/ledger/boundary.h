// Where in a stream a roster takes effect that revokes a producer, retires a key or removes the member.
//
// No block shows when it was signed, and a thief could go on naming an old roster for ever. So such a roster
// freezes the stream, until the voters have committed a boundary. The withdrawn keys stand for blocks up to
// there, and for none beyond. Every node thus judges a block alike, whenever it gets it.
#pragma once

#include "ledger/block.h"
#include "ledger/roster.h"

namespace tallyrun::ledger {

// It commits nothing. If the origin has lost its disk meanwhile, that block may yet become an orphan.
struct Boundary {
  MemberId origin{};
  Incarnation epoch = 0;  // of the block before the tip
  Tip tip;
  std::optional<Digest> last_read;  // of a removed member's stream: as in StreamEnd

  bool admits(const BlockHeader& block) const {
    return block.height <= tip.height && block.incarnation <= epoch;
  }
  bool operator==(const Boundary&) const = default;
};

// The text of one of the voters' decisions.
Bytes encode(const std::vector<Boundary>& boundaries);
// Empty if it is malformed.
std::vector<Boundary> parse_boundaries(ByteView text);

// What a chain of rosters has taken from one member, and from where on in its stream.
struct Withdrawals {
  std::map<ProducerId, Boundary> producers;
  std::map<PublicKey, Boundary> keys;
  // The governors can lift it: after a last resort, a member may have committed more than the voters had.
  std::optional<Boundary> removal;
  // The removal's boundary, unless the governors have named an end.
  std::optional<StreamEnd> end;
  // The last version that has withdrawn anything, if no boundary has followed it yet.
  std::optional<std::uint64_t> frozen_by;

  static Withdrawals of(const Roster& roster, MemberId origin);
  // The earliest boundary of a withdrawn key that has signed in this block, or null.
  const Boundary* boundary_for(const Block& block, const std::optional<PublicKey>& retired_key) const;
  bool operator==(const Withdrawals&) const = default;
};

// Whether the origin had every revocation and retirement of that roster in force when it sealed the block.
bool is_under(const Seal& seal, const Roster& roster);
// Of the last block for which that key of the origin may stand.
std::uint64_t last_height_of(const RetiredKey& retired, const Roster& roster, MemberId origin);
// Those that may have signed the block of this height. A retired one does not prove that it is that block.
std::vector<PublicKey> keys_at(const Roster& roster, MemberId origin, std::uint64_t height);

}  // namespace tallyrun::ledger
