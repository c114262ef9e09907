#include "node/identity.h"

#include <fmt/core.h>

#include "base/try.h"
#include "ledger/roster_file.h"

namespace tallyrun::node {
namespace {

// A removed member's node still starts, to say what became of its batches.
const ledger::Member* holder_of(const ledger::PublicKey& key, const ledger::Roster& roster) {
  const auto former = std::ranges::find(roster.former_members, key, &ledger::Member::key);
  return former != roster.former_members.end() ? &*former : roster.find(key);
}

}  // namespace

absl::StatusOr<Identity> load_identity(const Config& config) {
  absl::StatusOr<ledger::Roster> roster = ledger::read_roster_file(config.roster);
  TALLYRUN_TRY(roster);
  Identity identity{.roster = std::make_shared<const ledger::Roster>(*std::move(roster))};
  const ledger::Member* member = nullptr;
  for (const std::filesystem::path& file : {config.key, config.next_key}) {
    if (file.empty()) continue;
    const absl::StatusOr<ledger::SigningKey> key = ledger::read_key_file(file);
    TALLYRUN_TRY(key);
    identity.keys.push_back(*key);
    if (member == nullptr) member = holder_of(key->public_key(), *identity.roster);
  }
  if (member == nullptr) {
    return absl::FailedPreconditionError(fmt::format(
        "the key in {} belongs to no member of {}; name this member's key, or get the present roster",
        config.key.string(), config.roster.string()));
  }
  identity.self = member->id;
  return identity;
}

std::vector<std::filesystem::path> exposed_secrets(const Config& config) {
  using std::filesystem::perms;
  std::vector<std::filesystem::path> exposed;
  for (const std::filesystem::path& file : {config.key, config.next_key, config.tls_key}) {
    std::error_code error;
    const perms granted = std::filesystem::status(file, error).permissions();
    if (!error && (granted & (perms::others_read | perms::others_write)) != perms::none)
      exposed.push_back(file);
  }
  return exposed;
}

const ledger::SigningKey* key_in_force(std::span<const ledger::SigningKey> keys, const ledger::Roster& roster,
                                       MemberId self) {
  const ledger::Member* const member = roster.find_present_or_former(self);
  for (const ledger::SigningKey& key : keys) {
    if (member != nullptr && key.public_key() == member->key()) return &key;
  }
  return nullptr;
}

}  // namespace tallyrun::node
