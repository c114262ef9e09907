// The changes that name a block of a stream, where one node's copy ends.
//
// A block that is named too early hides what follows. So each of them shows that the copy leads through what
// the roster names already and, if it ends a stream or a key's use, that no member in reach holds more or
// another history. Only `--shorten` does without that.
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
};

absl::Status close_stream(ledger::Roster& draft, const Naming& naming);
absl::Status release(ledger::Roster& draft, const Naming& naming);
absl::Status retire_keys(ledger::Roster& draft, const Naming& naming);
absl::Status ratify(ledger::Roster& draft, const Naming& naming);

}  // namespace tallyrun::cli
