#pragma once

#include "ledger/roster.h"
#include "node/config.h"

namespace tallyrun::node {

// Who a node is, by the files that its configuration names and the rosters that it has stored.
struct Identity {
  MemberId self{};
  std::vector<ledger::SigningKey> keys;
  std::shared_ptr<const ledger::Roster> roster;  // in force
  std::shared_ptr<const ledger::Roster> roster_in_file;
};

// Only reads, so it is safe beside a running node.
absl::StatusOr<Identity> load_identity(const Config& config);

// The roster that a node with this file and these stores follows.
std::shared_ptr<const ledger::Roster> roster_in_force(const std::shared_ptr<const ledger::Roster>& in_file,
                                                      const std::vector<std::filesystem::path>& stores);

// During a rotation the next key lies beside the present one. A node uses it as soon as the roster names it.
std::filesystem::path next_key_file(const Config& config);
// The present key and, if it can be read, the next: a rotation that broke off must not keep a node from
// starting.
absl::StatusOr<std::vector<ledger::SigningKey>> read_keys(const Config& config);

// The configuration's secret files that every user of the machine may read or write.
std::vector<std::filesystem::path> exposed_secrets(const Config& config);

// The one of `keys` that the roster names as the member's present key; null if there is none.
const ledger::SigningKey* key_in_force(std::span<const ledger::SigningKey> keys, const ledger::Roster& roster,
                                       MemberId self);

}  // namespace tallyrun::node
