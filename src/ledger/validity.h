// Whether a block may be part of its origin's stream. A valid block
//
//   - names a roster version that is not below that of the block before;
//   - has only batches that are signed by a producer who may sign under that version;
//   - uses no number that its stream has used before, or that is too old to tell;
//   - keeps no more gaps in those numbers than that version allows (gap_budget.h);
//   - has an entry only if that version has the order; and
//   - gives the digest of the numbers that are used, its own included. If it has an entry and no batches,
//     that digest also covers the hash of the last block that has some, so that its seal proves a floor.
//
// That depends on nothing but the stream and the named version, so all members judge alike, whenever they do.
// Signatures cost the most, and need no other block. So they are checked apart, on any thread.
#pragma once

#include "ed25519/verify.h"
#include "ledger/block.h"
#include "ledger/roster.h"
#include "ledger/saved_numbers.h"

namespace tallyrun::ledger {

// Why a block is not valid, for people.
using BlockFlaw = std::optional<std::string>;

// Of one batch. `origin` is from a roster of the version that the block names, or of any later one.
BlockFlaw check_producer(const HashedBlock& block, std::size_t index, const Member& origin);
// For checking many at once. If this is valid, check_producer would find no flaw.
ed25519::Claim producer_claim(const HashedBlock& block, std::size_t index, const Member& origin);

// The version that an origin's next block must name at least, for `roster` to be in force in its stream. It
// is the lowest that will do, so that other changes of the roster make no member wait for it.
std::uint64_t version_to_name(const Roster& roster, MemberId origin);

// The first version that has the one order. `roster` must have it.
std::uint64_t version_of_order(const Roster& roster);
// `roster` is of the version that the block names, or of any later one.
BlockFlaw check_entry(const BlockHeader& header, const Roster& roster);
// What a block with an entry and no batches gives in place of `numbers`.
Digest with_last_read(const Digest& numbers, const Digest& last_read);

// All of a stream's past that bears on its next block.
struct StreamState {
  std::uint64_t roster_version = 0;
  SavedNumbers numbers;
  Digest last_read{};  // the hash of the last block that has batches

  // Goes on past the block. If that has a flaw, this state is of no more use.
  BlockFlaw advance(const Block& block, const Digest& hash);
  Terms terms() const { return {roster_version, numbers.digest()}; }
};

}  // namespace tallyrun::ledger
