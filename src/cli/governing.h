// The way of a proposal, once it is written: review, sign, apply.
#pragma once

#include "cli/commands.h"
#include "node/proposal.h"

namespace tallyrun::cli {

// Writes the proposal, and shows what it changes and who must still sign.
absl::Status propose(const std::filesystem::path& file, ledger::Roster proposal);

// "NAME=KEY", with a public key.
struct NamedKey {
  std::string name;
  ledger::PublicKey key{};
};
absl::StatusOr<NamedKey> parse_named_key(const std::string& text);

void add_file_flags(CLI::App& command, node::RosterFiles& files);
void add_governing(Commands& commands, CLI::App& group);

}  // namespace tallyrun::cli
