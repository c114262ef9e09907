// Whose signatures a roster needs. The governors are those of its parent; the first roster's are its own.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// The least majority, and for recovery over two thirds.
Governance with_default_quorums(std::vector<Governor> governors);

// What a roster needs, and what its signatures amount to so far.
struct Approval {
  std::uint32_t quorum = 0;  // of governors
  std::string reason;        // why that is the recovery quorum; empty if it is the ordinary one
  std::vector<std::string> governors_signed;
  // Every member has signed. That stands in for the governors, in case too many of their keys are lost.
  bool unanimous = false;
  std::vector<std::string> members_missing;  // in whose name it lets somebody new sign

  bool is_complete() const {
    return members_missing.empty() && (unanimous || governors_signed.size() >= quorum);
  }
  std::string shortfall() const;  // "1 more governor and member east"
};

// These two look only at whose signatures are listed; check_step verifies them.
Approval approval_of(const Roster& roster);
// Whether a quorum of that roster's governors, or all of its members, are among the signers.
bool lists_quorum_of(const Roster& roster, const Signatures& signatures);
// That, and their signatures hold. It verifies nobody else's, so a long list costs no more.
bool is_signed_by_quorum_of(const Roster& roster, const Digest& digest, const Signatures& signatures);
// A governor before or after the change, or a member before it. Strangers' signatures are refused, or
// whoever passes a roster on could pad it without bound.
bool may_sign(const Roster& roster, const PublicKey& key);

}  // namespace tallyrun::ledger
