#include "node/proposal.h"

#include <fmt/core.h>

#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_file.h"
#include "node/text_file.h"

namespace tallyrun::node {

using ledger::Roster;
using Path = std::filesystem::path;

absl::StatusOr<Roster> read_proposal(const Path& file) {
  absl::StatusOr<Roster> proposal = ledger::read_roster_file(file, ledger::SignatureCheck::kIgnore);
  TALLYRUN_TRY(proposal);
  TALLYRUN_TRY(ledger::check_proposal(*proposal));
  const ledger::Digest digest = proposal->digest();
  std::erase_if(proposal->signatures, [&](const auto& entry) {
    return !ledger::may_sign(*proposal, entry.first) || !ledger::verify(entry.first, digest, entry.second);
  });
  return proposal;
}

absl::Status write_proposal(const Path& file, Roster proposal) {
  proposal.sort();
  TALLYRUN_TRY(ledger::check_proposal(proposal));
  return write_text_file(file, ledger::to_toml(proposal));
}

absl::StatusOr<Roster> open_draft(const RosterFiles& files) {
  const absl::StatusOr<Roster> present = ledger::read_roster_file(files.roster);
  absl::StatusOr<Roster> draft = read_proposal(files.proposal);
  const bool is_founding = absl::IsNotFound(present.status()) && draft.ok() && !draft->parent.roster;
  if (!is_founding) {
    TALLYRUN_TRY(present);
    const bool is_applied =
        draft.ok() && (present->digest() == draft->digest() || present->descends_from(draft->digest()));
    if (is_applied || absl::IsNotFound(draft.status()))
      return ledger::child_of(std::make_shared<const Roster>(*present));
    TALLYRUN_TRY(draft);
    if (draft->parent.digest != present->digest()) {
      return absl::FailedPreconditionError(
          fmt::format("{} was not begun from {}; delete it, or fetch the roster in force",
                      files.proposal.string(), files.roster.string()));
    }
  }
  draft->signatures.clear();
  return draft;
}

absl::Status update_roster_file(const Path& file, const Roster& roster) {
  const absl::StatusOr<Roster> present = ledger::read_roster_file(file);
  if (!absl::IsNotFound(present.status())) TALLYRUN_TRY(present);
  switch (present.ok() ? ledger::standing_of(roster, *present) : ledger::Standing::kNewer) {
    case ledger::Standing::kNewer:
      return write_text_file(file, ledger::to_toml(roster));
    case ledger::Standing::kKnown:
      return absl::OkStatus();
    case ledger::Standing::kForeign:
      return absl::FailedPreconditionError(fmt::format("{} is another network's roster", file.string()));
    case ledger::Standing::kConflict:
      break;
  }
  return absl::AbortedError(fmt::format(
      "roster {} conflicts with {}; keep both files, and settle it with `tallyrun roster overrule`",
      roster.version, file.string()));
}

}  // namespace tallyrun::node
