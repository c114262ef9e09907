#pragma once

#include "ledger/roster.h"
#include "node/config.h"

namespace tallyrun::node {

// Who a node is, by the files that its configuration names.
struct Identity {
  MemberId self{};
  std::vector<ledger::SigningKey> keys;
  std::shared_ptr<const ledger::Roster> roster;
};

absl::StatusOr<Identity> load_identity(const Config& config);

// The configuration's secret files that every user of the machine may read or write.
std::vector<std::filesystem::path> exposed_secrets(const Config& config);

// The one of `keys` that the roster names as the member's present key; null if there is none.
const ledger::SigningKey* key_in_force(std::span<const ledger::SigningKey> keys, const ledger::Roster& roster,
                                       MemberId self);

}  // namespace tallyrun::node
