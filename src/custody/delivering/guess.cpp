#include "custody/delivering/guess.h"

namespace tallyrun::custody {
namespace {

// In numbers added and bytes copied. It is spent again at every tick for as long as the damage lasts.
constexpr std::uint64_t kEffortMax = 1 << 18;

std::uint64_t next_of(const ledger::SavedNumbers& numbers, ledger::ProducerId producer) {
  return numbers.highest(producer).value_or(0) + 1;
}

void count_up(ledger::SavedNumbers& numbers, ledger::ProducerId producer, std::uint64_t count) {
  for (; count > 0; --count) numbers.add({producer, next_of(numbers, producer)});
}

// Returns how many of the lost batches are left.
std::uint64_t lead_up_to(const ledger::Block& block, ledger::SavedNumbers& numbers, std::uint64_t lost) {
  std::map<ledger::ProducerId, std::uint64_t> firsts;
  for (const ledger::Batch& batch : block.batches)
    firsts.try_emplace(batch.producer, batch.producer_sequence);
  for (const auto& [producer, first] : firsts) {
    const std::uint64_t count = std::min(lost, first - std::min(first, next_of(numbers, producer)));
    count_up(numbers, producer, count);
    lost -= count;
  }
  return lost;
}

std::optional<store::StoredBlock> block_after_damage(store::Archive& archive, MemberId origin, Offset begin) {
  for (const auto& [damaged, range] : archive.proven_damage()) {
    if (damaged != origin || range.begin != begin) continue;
    auto blocks = archive.read_blocks(origin, range.end, 1);
    if (blocks.ok() && !blocks->empty()) return std::move(blocks->front());
  }
  return std::nullopt;
}

}  // namespace

std::optional<ledger::Checkpoint> guess_past_damage(store::Archive& archive, const ledger::NetworkId& network,
                                                    const ledger::Checkpoint& from,
                                                    std::span<const ledger::ProducerId> producers) {
  std::optional<ledger::StreamState> before = from.state(network);
  const std::optional<store::StoredBlock> next = block_after_damage(archive, from.origin, from.tip.offset);
  if (!before || !next || next->batches.empty()) return std::nullopt;
  const std::uint64_t lost = next->header.first_sequence - from.tip.next_sequence;
  if (lost > kEffortMax) return std::nullopt;
  const std::uint64_t left = lead_up_to(*next, before->numbers, lost);
  const std::uint64_t affordable = 1 + kEffortMax / (left + next->batches.size() + from.producers.size());
  for (const ledger::ProducerId producer : producers.first(std::min(producers.size(), affordable))) {
    ledger::StreamState state = *before;
    count_up(state.numbers, producer, left);
    if (state.advance(*next, next->hash)) continue;
    const ledger::Tip tip{next->range().end, next->header.height, next->header.next_sequence(), next->hash,
                          ledger::mark_of(next->hash)};
    return ledger::Checkpoint{from.origin, tip, state.numbers.encode(),
                              ledger::hash_block(network, *next).seal()};
  }
  return std::nullopt;
}

}  // namespace tallyrun::custody
