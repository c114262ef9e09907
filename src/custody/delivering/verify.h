#pragma once

#include "ledger/validity.h"
#include "store/stream.h"

namespace tallyrun::custody {

struct SignedBlock : store::ChecksummedBlock {
  // Where the key that signed it was retired, if it was. The signature then proves nothing by itself.
  std::optional<ledger::Tip> retirement;
};

// Cuts bytes that begin with a block into candidates.
std::vector<Slice> whole_blocks_in(const Slice& bytes);

// The longest beginning of `candidates` that is a chain of blocks, each signed by `origin`: whatever a ledger
// reads, its node can prove against the origin. Whether the first follows what the node holds is left to the
// caller.
std::vector<SignedBlock> verify_run(const ledger::NetworkId& network, const ledger::Member& origin,
                                    std::span<const Slice> candidates);

// Blocks that their origin has signed. It is all that can be found out without the stream's state.
struct CheckedRun {
  std::vector<SignedBlock> blocks;
  // So many of them, from the first, have their producers' signatures.
  std::size_t sound = 0;
  // What is wrong with the next. Nothing if it names a later roster, and so cannot be judged yet.
  ledger::BlockFlaw flaw;
};
CheckedRun check_run(const ledger::Roster& roster, MemberId origin, std::span<const Slice> candidates);

}  // namespace tallyrun::custody
