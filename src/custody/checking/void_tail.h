// Finds how much of a replica must go with a void block. It gives up only what it has read and found void.
//
// No promise kept a node from taking what the governors have named, so no certificate takes that back: in a
// closed stream a void block stands if it leads to the end, and stays for as long as that is not known.
#pragma once

#include "custody/delivering/lineages.h"
#include "custody/talking/cutoff.h"

namespace tallyrun::custody {

struct VoidTail {
  struct Question {
    MemberId origin{};
    std::uint64_t height = 0;  // of a block that may be void
    Cutoffs cutoffs;
    Lineages::Ancestors named;  // of the stream's end, which is Tip{} unless it is closed
    bool is_unmended = false;   // no peer has supplied the stream's damage
  };

  std::optional<ledger::Tip> cut;       // all after it must go
  std::optional<ledger::Tip> unproven;  // the void block after it may lead to the end; this has no mark
};

// It reads the disk.
absl::StatusOr<VoidTail> find_void_tail(store::Archive& archive, const VoidTail::Question& question);

}  // namespace tallyrun::custody
