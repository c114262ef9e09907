#pragma once

#include "ledger/validity.h"
#include "store/stream.h"

namespace tallyrun::custody {

struct SignedBlock : store::ChecksummedBlock {
  // If one has signed it. The signature then proves nothing by itself.
  std::optional<ledger::PublicKey> retired_key;
};

// The longest beginning of some candidates that is a chain of blocks, each signed by its origin: whatever a
// ledger reads, its node can prove against the origin. It is all that can be found out without the stream's
// state.
struct CheckedRun {
  std::vector<SignedBlock> blocks;
  // So many of them, from the first, have their producers' signatures.
  std::size_t sound = 0;
  // What is wrong with the next. Nothing if it names a later roster, and so cannot be judged yet.
  ledger::BlockFlaw flaw;
};
CheckedRun check_run(const ledger::Roster& roster, MemberId origin, std::span<const Slice> candidates);

struct UncheckedRun {
  MemberId origin{};
  std::vector<Slice> candidates;
};
// The same verdicts as check_run gives each. Short runs share the vector lanes that hash and check them.
std::vector<CheckedRun> check_runs(const ledger::Roster& roster, std::span<const UncheckedRun> runs);

}  // namespace tallyrun::custody
