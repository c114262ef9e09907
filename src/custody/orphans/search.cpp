#include "custody/orphans/search.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;

absl::StatusOr<ledger::Sequence> first_after(const Context& context, ledger::Incarnation epoch) {
  const store::Extent log = context.archive.extent(context.self);
  ledger::Sequence first = log.durable.next_sequence;
  for (std::uint64_t low = log.begin.height + 1, high = log.durable.height + 1; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    const absl::StatusOr<store::StoredBlock> block = context.archive.read_block(context.self, middle);
    TALLYRUN_TRY(block);
    if (block->header.incarnation <= epoch) {
      low = middle + 1;
    } else {
      high = middle;
      first = block->header.first_sequence;
    }
  }
  return first;
}

}  // namespace

absl::StatusOr<Receipts> search_log(const Context& context, ledger::Incarnation epoch,
                                    std::set<ledger::Number> numbers, std::uint64_t bytes_max) {
  absl::StatusOr<ledger::Sequence> next = first_after(context, epoch);
  TALLYRUN_TRY(next);
  Receipts found;
  for (std::uint64_t bytes = 0; !numbers.empty() && bytes <= bytes_max;) {
    const auto blocks = context.archive.read_batches(context.self, *next, kReadBytes);
    TALLYRUN_TRY(blocks);
    if (blocks->empty()) break;
    for (const store::StoredBlock& block : *blocks) {
      *next = block.header.first_sequence;
      for (const ledger::Batch& batch : block.batches) {
        if (numbers.erase(number_of(batch)) > 0) {
          found[number_of(batch)] = {context.self, block.header.incarnation, *next,
                                     ledger::batch_digest(context.network, context.self, batch)};
        }
        ++*next;
      }
      bytes += block.bytes.size();
    }
  }
  return found;
}

}  // namespace tallyrun::custody
