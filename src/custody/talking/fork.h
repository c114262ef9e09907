#pragma once

#include <functional>

#include "ledger/roster.h"
#include "ledger/seal.h"

namespace tallyrun::custody {

// Evidence that an origin has signed two histories, which anyone can check.
struct Fork {
  ledger::Seal one, other;

  bool is_proven(const ledger::Roster& roster) const {
    const std::span<const ledger::PublicKey> keys = roster.keys_of(one.origin);
    // Along one history, incarnations never fall.
    const bool contradict = one.height == other.height
                                ? one.content != other.content
                                : one.incarnation != other.incarnation &&
                                      (one.height < other.height) != (one.incarnation < other.incarnation);
    return one.origin == other.origin && contradict && one.signed_by(roster.network, keys) &&
           other.signed_by(roster.network, keys);
  }
  bool operator==(const Fork&) const = default;
};

// Is given proof that this node holds `fork.one` where another holds `fork.other`.
using OnFork = std::function<void(const Fork& fork, Instant now)>;

inline void write_fork(Writer& writer, const Fork& fork) {
  ledger::write_seal(writer, fork.one);
  ledger::write_seal(writer, fork.other);
}

inline Fork read_fork(Reader& reader) { return {ledger::read_seal(reader), ledger::read_seal(reader)}; }

}  // namespace tallyrun::custody
