#pragma once

#include "absl/functional/function_ref.h"
#include "archiving/index.h"
#include "ledger/block.h"

namespace tallyrun::archiving {

// Checks an archive as it reads it. Safe to use from many threads, and beside a writer.
class Reader {
 public:
  using Visitor = absl::FunctionRef<absl::Status(const ledger::HashedBlock& block)>;

  // Checks the index, and its certificates against `roster`.
  static absl::StatusOr<Reader> open(std::filesystem::path folder, ledger::Roster roster);

  const Index& index() const { return index_; }
  const ledger::Roster& roster() const { return roster_; }

  // Visits the blocks of a stream in order, until `visit` fails. Each follows the one before,
  // and is signed by its origin and its producers. That they lead to the certified end is known only at the
  // end. DATA_LOSS names the place of a gap or a change.
  absl::Status read(MemberId origin, Visitor visit) const;

 private:
  Reader(std::filesystem::path folder, ledger::Roster roster, Index index)
      : folder_{std::move(folder)}, roster_{std::move(roster)}, index_{std::move(index)} {}

  absl::Status check_ends() const;
  absl::Status flaw_at(MemberId origin, const Place& place, const absl::Status& why) const;

  std::filesystem::path folder_;
  ledger::Roster roster_;
  Index index_;
};

}  // namespace tallyrun::archiving
