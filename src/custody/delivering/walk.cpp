#include "custody/delivering/walk.h"

namespace tallyrun::custody {

absl::StatusOr<ledger::Checkpoint> walk(store::Archive& archive, const ledger::NetworkId& network,
                                        const ledger::Checkpoint& from, Goal goal) {
  constexpr std::size_t kStepBytes = 4 << 20;
  ledger::Tip tip = from.tip;
  if (tip.offset >= goal.offset || tip.next_sequence >= goal.next_sequence) return from;
  const absl::Status astray = absl::NotFoundError("the stream does not go on from that checkpoint");
  std::optional<ledger::StreamState> state = from.state(network);
  if (!state) return astray;
  const auto blocks =
      archive.read_blocks(from.origin, tip.offset, std::min<Offset>(kStepBytes, goal.offset - tip.offset));
  if (absl::IsOutOfRange(blocks.status())) return astray;
  TALLYRUN_TRY(blocks);
  if (blocks->empty()) return absl::UnavailableError("the next block is not stored yet");

  const store::StoredBlock* last = nullptr;
  for (const store::StoredBlock& block : *blocks) {
    const ledger::BlockHeader& header = block.header;
    if (!header.follows(tip)) return astray;
    if (block.range().end > goal.offset || header.next_sequence() > goal.next_sequence) break;
    if (state->advance(block)) return astray;
    tip = {block.range().end, header.height, header.next_sequence(), block.hash,
           block.batches.empty() ? tip.mark : ledger::mark_of(block.hash)};
    last = &block;
  }
  if (last == nullptr) return from;
  return ledger::Checkpoint{from.origin, tip, state->numbers.encode(),
                            ledger::hash_block(network, *last).seal()};
}

}  // namespace tallyrun::custody
