// The way of a proposal, once it is written: review, sign, apply.
#pragma once

#include "cli/commands.h"
#include "node/proposal.h"

namespace tallyrun::cli {

// Writes the proposal, and shows what it changes and who must still sign.
absl::Status propose(const std::filesystem::path& file, ledger::Roster proposal);

void add_file_flags(CLI::App& command, node::RosterFiles& files);
void add_governing(Commands& commands, CLI::App& group);

}  // namespace tallyrun::cli
