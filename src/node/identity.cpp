#include "node/identity.h"

#include <fmt/core.h>

#include "base/try.h"
#include "custody/keeping/migration.h"
#include "custody/talking/rosters.h"
#include "ledger/roster_codec.h"
#include "ledger/roster_file.h"
#include "store/records.h"

namespace tallyrun::node {
namespace {

// Before the stores are opened, which migrates them: if this release cannot use one, the last must still.
absl::Status check_can_be_migrated(const std::filesystem::path& store) {
  store::Records records{store::posix_file_system(), store};
  std::vector<std::string> warnings;
  const absl::Status loaded = records.load(store::Access::kRead, warnings, custody::migrate_record);
  if (absl::IsFailedPrecondition(loaded)) return loaded;
  const absl::Status roster =
      ledger::check_roster_format(records.get(custody::Rosters::kRecord).value_or(Bytes{}));
  if (roster.ok()) return roster;
  return absl::FailedPreconditionError(
      fmt::format("in {}: {}", store.string(), std::string{roster.message()}));
}

}  // namespace

absl::StatusOr<Identity> load_identity(const Config& config) {
  absl::StatusOr<ledger::Roster> file = ledger::read_roster_file(config.roster);
  TALLYRUN_TRY(file);
  const absl::StatusOr<std::vector<ledger::SigningKey>> keys = read_keys(config);
  TALLYRUN_TRY(keys);
  for (const auto& store : {config.origin_log, config.replicas}) TALLYRUN_TRY(check_can_be_migrated(store));
  const auto in_file = ledger::share(*std::move(file));
  const auto roster = roster_in_force(in_file, {config.origin_log, config.replicas});
  // A removed member's node still starts, to say what became of its batches.
  for (const ledger::SigningKey& key : *keys) {
    for (const ledger::Member* member : roster->everybody()) {
      if (std::ranges::count(member->keys, key.public_key()) > 0)
        return Identity{member->id, *keys, roster, in_file};
    }
  }
  if (in_file->descends_from(roster->digest())) {
    return absl::FailedPreconditionError(fmt::format(
        "{} does not show that the voters have committed version {}, and version {} does not list the key in "
        "{}; apply it at a running node, and use the file that `tallyrun roster apply` or `fetch` then "
        "writes",
        config.roster.string(), in_file->version, roster->version, config.key.string()));
  }
  return absl::FailedPreconditionError(
      fmt::format("the key in {} belongs to no member of roster {}; name this member's key, or put the "
                  "present roster in {}",
                  config.key.string(), roster->version, config.roster.string()));
}

std::shared_ptr<const ledger::Roster> roster_in_force(const std::shared_ptr<const ledger::Roster>& in_file,
                                                      const std::vector<std::filesystem::path>& stores) {
  std::vector<Bytes> chains;
  for (const std::filesystem::path& directory : stores) {
    store::Records records{store::posix_file_system(), directory};
    std::vector<std::string> warnings;
    if (records.load(store::Access::kRead, warnings).ok())
      chains.push_back(records.get(custody::Rosters::kRecord).value_or(Bytes{}));
  }
  return custody::Rosters::in_force(in_file, chains);
}

std::filesystem::path next_key_file(const Config& config) { return config.key.string() + ".next"; }

absl::StatusOr<std::vector<ledger::SigningKey>> read_keys(const Config& config) {
  // The next one first: the end of a rotation may rename it meanwhile.
  const absl::StatusOr<ledger::SigningKey> next = ledger::read_key_file(next_key_file(config));
  const absl::StatusOr<ledger::SigningKey> present = ledger::read_key_file(config.key);
  TALLYRUN_TRY(present);
  return next.ok() ? std::vector{*present, *next} : std::vector{*present};
}

std::vector<std::filesystem::path> exposed_secrets(const Config& config) {
  using std::filesystem::perms;
  std::vector<std::filesystem::path> exposed;
  for (const std::filesystem::path& file : {config.key, next_key_file(config), config.tls_key}) {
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
