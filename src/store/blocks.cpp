#include "store/blocks.h"

#include <algorithm>
#include <numeric>

#include "base/try.h"

namespace tallyrun::store {
namespace {

// The block that a hole in a stream must end with.
struct Wanted {
  std::uint64_t height = 0;
  ledger::Digest hash{};
};

absl::StatusOr<Wanted> wanted_before(Log& log, MemberId origin, Offset offset) {
  const Extent extent = log.catalog.extent(origin);
  for (const ledger::Tip& tip : {extent.end, extent.durable, extent.omitted.value_or(Omission{}).begin}) {
    if (tip.offset == offset) return Wanted{tip.height, tip.hash};
  }
  const absl::StatusOr<StoredBlock> next = read_block(log, origin, &Place::offset, offset);
  TALLYRUN_TRY(next);
  return Wanted{next->header.height - 1, next->header.previous};
}

std::optional<ledger::HashedBlock> as_wanted(const ledger::NetworkId& network, ByteView bytes,
                                             const Wanted& wanted) {
  absl::StatusOr<ledger::Block> parsed = ledger::parse_block(Slice::copy_of(bytes));
  if (!parsed.ok()) return std::nullopt;
  ledger::HashedBlock block = ledger::hash_block(network, *std::move(parsed));
  return block.hash == wanted.hash ? std::optional{std::move(block)} : std::nullopt;
}

// Looks backwards for a length prefix that reaches exactly to the end of `bytes`. A payload can defeat this.
std::optional<ledger::HashedBlock> find_last_block(const ledger::NetworkId& network, const Slice& bytes,
                                                   const Wanted& wanted) {
  // A liar could otherwise have us hash the same bytes once for each false beginning.
  int tries_left = 16;
  for (std::size_t length = sizeof(ledger::Signature); length <= bytes.size() && tries_left > 0; ++length) {
    const ByteView tail = bytes.view().last(length);
    if (Reader{tail}.fixed<std::uint32_t>() != length) continue;
    const std::optional<ledger::BlockHeader> header = ledger::parse_block_header(tail);
    if (!header || header->height != wanted.height) continue;
    --tries_left;
    if (auto block = as_wanted(network, tail, wanted)) return block;
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::size_t> sizes_of_blocks(ByteView bytes) {
  std::vector<std::size_t> sizes;
  for (; bytes.size() >= sizeof(ledger::Signature); bytes = bytes.subspan(sizes.back())) {
    const std::size_t size = Reader{bytes}.fixed<std::uint32_t>();
    if (size < sizeof(ledger::Signature) || size > bytes.size()) break;
    sizes.push_back(size);
  }
  return sizes;
}

absl::StatusOr<Slice> read_bytes(Log& log, MemberId origin, Range range) {
  if (range.empty()) return Slice{};
  const absl::StatusOr<std::vector<Slice>> parts = log.reader.read_parts(origin, range);
  TALLYRUN_TRY(parts);
  std::size_t size = 0;
  for (const Slice& part : *parts) size += part.size();
  if (size == 0) return Slice{};
  // A copy, even of one part: that would keep its whole block alive.
  return Slice::build(size, [&](MutableByteView to) {
    std::uint8_t* next = to.data();
    for (const Slice& part : *parts) next = std::copy_n(part.data(), part.size(), next);
  });
}

absl::StatusOr<std::vector<StoredBlock>> read_blocks(Log& log, MemberId origin, Scale scale,
                                                     std::uint64_t from, std::size_t bytes_max) {
  std::vector<StoredBlock> blocks;
  std::size_t size = 0;
  absl::Status malformed;
  const auto take = [&](const Entry& entry, Record record) {
    absl::StatusOr<ledger::Block> block = ledger::parse_block(std::move(record.block));
    malformed = block.status();
    if (!block.ok()) return false;
    blocks.push_back({*std::move(block), entry.begin.offset, record.hash});
    return (size += entry.length) < bytes_max;
  };
  // As much again, for this reader's next call. A peer, in read_bytes, may make that at another holder.
  const std::size_t bytes_ahead = 2 * std::min(bytes_max, SIZE_MAX / 2);
  TALLYRUN_TRY(log.reader.walk(origin, scale, from, BlockReader::Cache::kUse, take, bytes_ahead));
  if (blocks.empty() && !malformed.ok()) return absl::DataLossError(malformed.message());
  return blocks;
}

absl::StatusOr<StoredBlock> read_block(Log& log, MemberId origin, Scale scale, std::uint64_t value) {
  absl::StatusOr<std::vector<StoredBlock>> blocks = read_blocks(log, origin, scale, value, 0);
  TALLYRUN_TRY(blocks);
  if (blocks->empty()) return absl::NotFoundError("the stream has not come that far");
  return std::move(blocks->front());
}

absl::StatusOr<ledger::Tip> tip_at(Log& log, MemberId origin, Offset offset) {
  const Extent extent = log.catalog.extent(origin);
  if (offset < extent.begin.offset) return absl::OutOfRangeError("that part of the stream is trimmed");
  for (const ledger::Tip& tip : {extent.begin, extent.whole_from(), extent.end, extent.durable}) {
    if (tip.offset == offset) return tip;
  }
  const absl::StatusOr<StoredBlock> last = read_block(log, origin, &Place::offset, offset - 1);
  TALLYRUN_TRY(last);
  if (last->range().end != offset) return absl::NotFoundError("no block ends there");
  ledger::Tip tip{offset, last->header.height, last->header.next_sequence(), last->hash, extent.begin.mark};
  if (tip.next_sequence == extent.begin.next_sequence) return tip;
  const absl::StatusOr<StoredBlock> marked =
      last->batches.empty() ? read_block(log, origin, &Place::sequence, tip.next_sequence - 1) : last;
  TALLYRUN_TRY(marked);
  tip.mark = ledger::mark_of(marked->hash);
  return tip;
}

// A signature would prove only that the origin once signed a block, perhaps one that was fenced off since.
// The hash in the next block proves that it is the very block that was lost.
// Not even the governors' hash will do: lost blocks may read right again, beside those of another history.
absl::Status mend(Log& log, MemberId origin, Offset offset, const Slice& bytes, const ledger::Tip& known) {
  const std::uint64_t history = log.catalog.history();
  const Offset end = offset + bytes.size();
  const std::vector<Damage> damage = log.catalog.unreadable();
  const auto hole = std::find_if(damage.begin(), damage.end(), [&](const Damage& candidate) {
    return candidate.origin == origin && candidate.range.begin < end && end <= candidate.range.end;
  });
  if (hole == damage.end() || (end != hole->range.end && end != known.offset)) return absl::OkStatus();
  absl::StatusOr<Wanted> wanted =
      end == hole->range.end ? wanted_before(log, origin, end) : Wanted{known.height, known.hash};
  if (is_damage(wanted.status())) return absl::OkStatus();  // the hole has grown, or was trimmed
  TALLYRUN_TRY(wanted);

  Slice rest = bytes.after(std::max(offset, hole->range.begin) - offset);
  Offset begin = end;
  std::vector<ledger::HashedBlock> blocks;
  // If the bytes begin with a block, as the hole does, nothing need be searched for.
  std::vector<std::size_t> sizes = sizes_of_blocks(rest.view());
  if (std::reduce(sizes.begin(), sizes.end()) != rest.size()) sizes.clear();
  const auto last_block = [&, &network = log.options().owner.network] {
    if (sizes.empty()) return find_last_block(network, rest, *wanted);
    const std::size_t size = sizes.back();
    sizes.pop_back();
    return as_wanted(network, rest.view().last(size), *wanted);
  };
  while (auto block = last_block()) {
    wanted = Wanted{block->header.height - 1, block->header.previous};
    rest = rest.part(0, rest.size() - block->bytes.size());
    begin -= block->bytes.size();
    blocks.push_back(*std::move(block));
  }
  if (blocks.empty()) return absl::InvalidArgumentError("these are not the bytes that were lost");
  std::reverse(blocks.begin(), blocks.end());
  return log.appender.restore(begin, blocks, history);
}

}  // namespace tallyrun::store
