// The roster as people read and edit it: TOML. Errors name the file, the line and the remedy.
#pragma once

#include <filesystem>

#include "ledger/roster.h"

namespace tallyrun::ledger {

// A proposal is read with kIgnore. Its history is checked all the same.
enum class SignatureCheck { kRequire, kIgnore };

// With its whole history, so that the file can be checked by itself.
std::string to_toml(const Roster& roster);
// Text from a client is read with the roster that is `trusted`, as by parse_roster.
absl::StatusOr<Roster> parse_roster_toml(std::string_view text, std::string_view file_name,
                                         SignatureCheck signature = SignatureCheck::kRequire,
                                         const std::shared_ptr<const Roster>& trusted = {});
// Takes the TOML or the canonical form, which loads much faster.
absl::StatusOr<Roster> read_roster_file(const std::filesystem::path& path,
                                        SignatureCheck signature = SignatureCheck::kRequire);

// A member's public entry: one [[member]] table, which it hands to the governors.
std::string to_toml(const Member& member);
absl::StatusOr<Member> parse_member_toml(std::string_view text, std::string_view file_name);

}  // namespace tallyrun::ledger
