// Real, signed things for the examples.
#pragma once

#include "ledger/block.h"
#include "ledger/roster.h"

namespace tallyrun::fuzz {

inline constexpr ledger::NetworkId kNetwork{7};

inline ledger::SigningKey key_of(std::uint8_t number) { return ledger::SigningKey{ledger::Seed{number}}; }

inline ledger::Roster sample_roster() {
  ledger::Roster roster{.network = kNetwork};
  roster.members = {{member_at(0),
                     "oslo",
                     "oslo.invalid:7400",
                     1,
                     {key_of(0).public_key()},
                     {{{}, "desk", key_of(2).public_key()}}},
                    {member_at(1), "lima", "[::1]:7400", 2.5, {key_of(1).public_key()}}};
  roster.governance = {{{"board", key_of(3).public_key()}}, 1, 1};
  roster.sign(key_of(3));
  return roster;
}

// The first blocks of member 0, with one batch more in each.
inline std::vector<ledger::HashedBlock> sample_blocks(std::size_t count) {
  std::vector<ledger::HashedBlock> blocks;
  std::vector<ledger::HashedBatch> batches;
  for (ledger::Tip tip; blocks.size() < count; tip = blocks.back().tip_after(tip)) {
    blocks.push_back(ledger::seal_block({kNetwork, member_at(0), 1}, tip, batches, key_of(0)));
    const ledger::Batch batch{.producer_sequence = blocks.size(),
                              .payload = Slice::copy_of(as_bytes("payload"))};
    batches.push_back(ledger::sign_batch(kNetwork, member_at(0), batch, key_of(2)));
  }
  return blocks;
}

}  // namespace tallyrun::fuzz
