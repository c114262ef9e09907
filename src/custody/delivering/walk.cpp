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

  const store::StoredBlock* last = nullptr;
  for (const store::StoredBlock& block : *blocks) {
    const ledger::BlockHeader& header = block.header;
    if (!header.follows(tip)) return astray;
    if (block.range().end > goal.offset || header.next_sequence() > goal.next_sequence ||
        header.height > goal.height)
      break;
    if (state->advance(block)) return astray;
    tip = {block.range().end, header.height, header.next_sequence(), block.hash,
           block.batches.empty() ? tip.mark : ledger::mark_of(block.hash)};
    last = &block;
  }
  if (last == nullptr) return from;
  return ledger::Checkpoint{from.origin, tip, state->numbers.encode(),
                            ledger::hash_block(network, *last).seal()};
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
