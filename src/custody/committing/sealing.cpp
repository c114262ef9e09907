#include "custody/committing/sealing.h"

#include "custody/committing/link_finder.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {

absl::StatusOr<SealedTips> seal_batches(const Context& context, std::span<const ledger::Sequence> sequences) {
  constexpr std::size_t kSpanBytesMax = 4 << 20;
  const std::size_t span = sequences.front() == sequences.back() ? 1 : kSpanBytesMax;
  auto blocks = context.archive.read_batches(context.self, sequences.front(), span);
  if (absl::IsOutOfRange(blocks.status())) return absl::OutOfRangeError("the batch is trimmed");
  if (!blocks.ok() || blocks->empty()) return absl::UnavailableError("the batch cannot be read just now");
  const ledger::Sequence last = *--std::ranges::lower_bound(sequences, blocks->back().header.next_sequence());
  while (blocks->back().header.first_sequence > last) blocks->pop_back();
  const ledger::Tip tip = tip_after(blocks->back());
  return SealedTips{
      {context.self, {tip, ledger::hash_block(context.network, std::move(blocks->back())).seal()}}};
}

absl::StatusOr<SealedTips> seal_cut(const Context& context, SealedTips cut) {
  for (auto& [origin, sealed] : cut) {
    if (sealed.seal.height > 0) continue;
    const absl::StatusOr<ledger::Seal> seal =
        read_seal(context.archive, context.network, origin, sealed.tip.height);
    if (!seal.ok() || seal->hash(context.network) != sealed.tip.hash) {
      return absl::UnavailableError(
          fmt::format("the last committed block of member {} cannot be read here just now; ask again, or ask "
                      "another member",
                      index_of(origin)));
    }
    sealed.seal = *seal;
  }
  return cut;
}

}  // namespace tallyrun::custody
