// The changes that name a block of a stream, where one node's copy ends.
//
// A block that is named too early hides what follows. One of a dead history halts the living one. So each of
// them shows that the node knows nothing against its copy, that the copy leads through what the roster names
// already, and that no member in reach holds another history or, if it ends a stream, more. A
// leaver's hand-over shows the last two. Only `--shorten` does without that, and every loss that it
// accepts is listed.
#pragma once

#include "cli/target.h"
#include "ledger/roster.h"

namespace tallyrun::cli {

struct Naming {
  Target target;
  std::string member;
  std::string producer;
  bool trim = false;
  bool shorten = false;
  bool at_end = false;
};

absl::Status close_stream(ledger::Roster& draft, const Naming& naming);
absl::Status release(ledger::Roster& draft, const Naming& naming);
// It names no block, and only checks that the new key is in force.
absl::Status retire_keys(ledger::Roster& draft, const Naming& naming);
absl::Status set_floor(ledger::Roster& draft, const Naming& naming);

}  // namespace tallyrun::cli
