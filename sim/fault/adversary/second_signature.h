#pragma once

#include "ledger/keys.h"
#include "sim/fault/dice.h"

namespace tallyrun::sim::fault {

// A valid signature that differs from the usual one. Ed25519 derives its nonce from the message only by
// convention, and no verifier can tell.
ledger::Signature sign_with_fresh_nonce(const ledger::SigningKey& key, const ledger::Digest& digest,
                                        Dice& dice);

}  // namespace tallyrun::sim::fault
