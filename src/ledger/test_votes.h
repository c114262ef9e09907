// For tests that need a roster in force, and are not about the vote.
#pragma once

#include "ledger/roster_log.h"

namespace tallyrun::ledger {

// As the voters of `roster` would commit that entry. `key_of` gives a member's secret key.
Endorsement endorse(const Roster& roster, const Digest& entry, const auto& key_of) {
  const Slot slot = slot_after(roster);
  Endorsement commit{Phase::kPrecommit, slot.decisions, 1};
  for (const Member& member : roster.members) {
    if (!member.voter || commit.signatures.size() == roster.commit_quorum()) continue;
    if (const SigningKey& key = key_of(member); std::ranges::count(member.keys, key.public_key()) > 0)
      commit.signatures[member.id] = key.sign(statement(slot, commit.phase, commit.round, entry));
  }
  return commit;
}

}  // namespace tallyrun::ledger
