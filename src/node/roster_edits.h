// Changes to a draft of the next roster, which has its new version already. None of them signs.
#pragma once

#include "ledger/checkpoint.h"
#include "ledger/roster.h"

namespace tallyrun::node {

// Gives the entry an id that nobody has had. The member wrote it, so it may not choose its weight.
absl::Status add_member(ledger::Roster& roster, ledger::Member entry);
absl::Status mark_leaving(ledger::Roster& roster, std::string_view name, bool leaving);
absl::Status set_suspended(ledger::Roster& roster, std::string_view name, bool suspended);
absl::Status remove_member(ledger::Roster& roster, std::string_view name);
// Again, to move the end or to trim.
absl::Status close_stream(ledger::Roster& roster, MemberId former, const ledger::StreamEnd& end,
                          bool may_shorten);
// All but its newest.
absl::Status retire_keys(ledger::Roster& roster, MemberId member);

struct MemberChange {
  std::vector<std::string> addresses;  // in place of all that it has, unless empty
  std::optional<double> weight;
  std::optional<ledger::PublicKey> key;  // the one before stays listed, for what it has signed
  std::optional<bool> voter;
};
absl::Status change_member(ledger::Roster& roster, std::string_view name, const MemberChange& change);

absl::Status add_producer(ledger::Roster& roster, std::string_view member, std::string name,
                          const ledger::PublicKey& key);
absl::Status revoke_producer(ledger::Roster& roster, std::string_view member, std::string_view name);
absl::Status set_floor(ledger::Roster& roster, const ledger::Checkpoint& floor);

}  // namespace tallyrun::node
