#pragma once

#include <tuple>

#include "ledger/roster.h"
#include "ledger/seal.h"

namespace tallyrun::custody {

// Evidence that an origin has signed two histories in one epoch, which anyone can check.
struct Fork {
  ledger::Seal one, other;

  // Along one history there is one seal for each height, down to its signature, and epochs never fall.
  bool is_contradiction() const {
    if (one.height == other.height) return one != other;
    const auto& [lower, higher] = one.height < other.height ? std::tie(one, other) : std::tie(other, one);
    return lower.incarnation > higher.incarnation;
  }
  // Then one of the two may be an orphan, which is nobody's fault.
  bool spans_epochs() const { return one.incarnation != other.incarnation; }
  bool is_proven(const ledger::Roster& roster) const {
    const std::span<const ledger::PublicKey> keys = roster.keys_of(one.origin);
    return one.origin == other.origin && is_contradiction() && !spans_epochs() &&
           one.signed_by(roster.network, keys) && other.signed_by(roster.network, keys);
  }
  bool operator==(const Fork&) const = default;
};

}  // namespace tallyrun::custody
