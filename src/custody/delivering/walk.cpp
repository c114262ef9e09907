#include "custody/delivering/walk.h"

namespace tallyrun::custody {

absl::StatusOr<ledger::Checkpoint> walk(store::Archive& archive, const ledger::NetworkId& network,
                                        const ledger::Checkpoint& from, Goal goal) {
  constexpr std::size_t kStepBytes = 4 << 20;
  ledger::Tip tip = from.tip;
  if (goal.is_reached_at(tip)) return from;
  const absl::Status astray = absl::NotFoundError("the stream does not go on from that checkpoint");
  std::optional<ledger::StreamState> state = from.state(network);
  if (!state) return astray;
  const auto blocks =
      archive.read_blocks(from.origin, tip.offset, std::min<Offset>(kStepBytes, goal.offset - tip.offset));
  if (absl::IsOutOfRange(blocks.status())) return astray;
  TALLYRUN_TRY(blocks);
  if (blocks->empty()) return absl::UnavailableError("the next block is not stored yet");

  // No checkpoint for a floor stands after an epoch block.
  const auto is_needed = [&](const store::StoredBlock& empty) {
    const auto next = std::find_if(&empty, blocks->data() + blocks->size(),
                                   [](const auto& it) { return !it.batches.empty(); });
    return empty.header.first_sequence < goal.next_sequence &&
           (next == blocks->data() + blocks->size() || next->header.next_sequence() <= goal.next_sequence);
  };
  const store::StoredBlock* last = nullptr;
  for (const store::StoredBlock& block : *blocks) {
    const ledger::BlockHeader& header = block.header;
    if (!header.follows(tip)) return astray;
    if (block.range().end > goal.offset || header.next_sequence() > goal.next_sequence ||
        header.height > goal.height || (block.batches.empty() && !header.has_entry && !is_needed(block)))
      break;
    if (state->advance(block, block.hash)) return astray;
    tip = {block.range().end, header.height, header.next_sequence(), block.hash,
           block.batches.empty() ? tip.mark : ledger::mark_of(block.hash)};
    last = &block;
  }
  if (last == nullptr) return from;
  return checkpoint_of(from.origin, tip, *state, ledger::hash_block(network, *last).seal());
}

absl::StatusOr<ledger::Checkpoint> before_epoch_blocks(store::Archive& archive,
                                                       const ledger::NetworkId& network,
                                                       ledger::Checkpoint checkpoint) {
  if (checkpoint.is_sound(network)) return checkpoint;
  auto blocks = archive.read_batches(checkpoint.origin, checkpoint.tip.next_sequence - 1, 1);
  if (!blocks.ok() || blocks->empty())
    return absl::UnavailableError("the last batch of that stream cannot be read here; ask another member");
  store::StoredBlock& last = blocks->front();
  checkpoint.tip = {last.range().end, last.header.height, last.header.next_sequence(), last.hash,
                    ledger::mark_of(last.hash)};
  checkpoint.seal = ledger::hash_block(network, std::move(last)).seal();
  checkpoint.last_read.reset();
  return checkpoint;
}

void walk_to(const Context& context, MemberId origin, ledger::Checkpoint from, Goal goal,
             std::function<void(absl::StatusOr<ledger::Checkpoint>, Instant)> on_arrived) {
  from.origin = origin;
  const std::uint64_t height = from.tip.height;
  context.run(
      context.reads_of(origin),
      [&context, from = std::move(from), goal] { return walk(context.archive, context.network, from, goal); },
      [=, &context, on_arrived = std::move(on_arrived)](absl::StatusOr<ledger::Checkpoint> reached,
                                                        Instant now) {
        reached.ok() && reached->tip.height > height
            ? walk_to(context, origin, *std::move(reached), goal, on_arrived)
            : on_arrived(std::move(reached), now);
      });
}

}  // namespace tallyrun::custody
