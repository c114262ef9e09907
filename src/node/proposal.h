// The files with which governors work. A proposal is a roster file that may still lack signatures.
#pragma once

#include <filesystem>

#include "ledger/roster.h"

namespace tallyrun::node {

struct RosterFiles {
  std::filesystem::path roster = "roster.toml";
  std::filesystem::path proposal = "proposal.toml";
};

// Signatures that an edit has voided are dropped.
absl::StatusOr<ledger::Roster> read_proposal(const std::filesystem::path& file);
// Stricter than a node, which must also take what earlier releases have signed.
absl::Status write_proposal(const std::filesystem::path& file, ledger::Roster proposal);

// What a change is made to: a new child of the roster. A proposal under way is refused, unless it is to be
// amended. Then the draft is that proposal without signatures, and replaces it if a governor has signed.
absl::StatusOr<ledger::Roster> open_draft(const RosterFiles& files, bool amend);

// Makes `draft` withdraw a proposal, and all that that replaced.
void replace(ledger::Roster& draft, const ledger::Roster& proposal);

// Refuses a proposal that could not be written, or that the roster file has left behind. The file may be
// missing, or older.
absl::Status check_current(const ledger::Roster& proposal, const std::filesystem::path& roster_file);

// Brings a roster file up to date. Never goes back, and gives up only a proposal that has lost.
absl::Status update_roster_file(const std::filesystem::path& file, const ledger::Roster& roster);

}  // namespace tallyrun::node
