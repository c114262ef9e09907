#pragma once

#include "absl/functional/function_ref.h"
#include "archiving/index.h"
#include "ledger/block.h"

namespace tallyrun::archiving {

// Checks an archive as it reads it. Safe to use from many threads, and beside a writer.
class Reader {
 public:
  using Visitor = absl::FunctionRef<absl::Status(const ledger::HashedBlock& block)>;

  static absl::StatusOr<Reader> open(std::filesystem::path folder, ledger::Roster roster);

  const Index& index() const { return index_; }
  const ledger::Roster& roster() const { return roster_; }

  // Visits the blocks of a stream in order, until `visit` fails. Each follows the one before,
  // and is signed by its origin and its producers. That they lead to the certified end is known only at the
  // end. DATA_LOSS names the places of gaps and changes. What lies beyond a gap, or in the files after a
  // changed one, is still visited.
  absl::Status read(MemberId origin, Visitor visit) const;

 private:
  Reader(std::filesystem::path folder, ledger::Roster roster, Index index)
      : folder_{std::move(folder)}, roster_{std::move(roster)}, index_{std::move(index)} {}

  using Flaws = std::vector<std::string>;

  bool is_beginning_excused(MemberId origin, const ledger::Tip& begin) const;
  absl::Status check_end(MemberId origin, const ledger::Tip& end) const;
  // These fail only if `visit` does.
  absl::Status read_part(MemberId origin, const Index::Part& part, Visitor visit, Flaws& flaws) const;
  // Advances `tip`, which is nothing after a flaw.
  absl::Status read_file(MemberId origin, const Index::Part& part, std::uint64_t number,
                         std::optional<ledger::Tip>& tip, Visitor visit, Flaws& flaws) const;

  std::filesystem::path folder_;
  ledger::Roster roster_;
  Index index_;
};

}  // namespace tallyrun::archiving
