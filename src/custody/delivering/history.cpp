#include "custody/delivering/history.h"

#include <fmt/format.h>

#include <numeric>

#include "base/try.h"

namespace tallyrun::custody {
namespace {

// The block of the batch `probe`. If that lies in a hole, any other between `from` and `until` narrows a
// search too.
std::optional<store::StoredBlock> read_near(store::Archive& archive, MemberId origin, ledger::Sequence probe,
                                            ledger::Sequence from, ledger::Sequence until) {
  for (const ledger::Sequence edge : {until - 1, from}) {
    for (ledger::Sequence next = probe;; next = std::midpoint(edge, next)) {
      const auto blocks = archive.read_batches(origin, next, 1);
      if (blocks.ok() && !blocks->empty()) return blocks->front();
      if (next == edge) break;
    }
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<std::optional<ledger::Position>> seek(store::Archive& archive, MemberId origin,
                                                     ledger::Sequence until, ledger::WallTime time) {
  std::optional<ledger::Position> after_earlier;
  const store::Omission omitted = archive.extent(origin).omitted.value_or(store::Omission{});
  for (ledger::Sequence from = archive.extent(origin).begin.next_sequence; from < until;) {
    ledger::Sequence probe = from + (until - from) / 2;
    if (omitted.has_batch(probe))
      probe = omitted.has_batch(from) ? omitted.end.next_sequence : omitted.begin.next_sequence - 1;
    if (probe >= until) break;
    const std::optional<store::StoredBlock> block = read_near(archive, origin, probe, from, until);
    if (!block)
      return absl::UnavailableError(
          fmt::format("the stream of member {} cannot be read just now", index_of(origin)));
    const store::StoredBlock& middle = *block;
    if (middle.header.stamp.latest < time) {
      from = middle.header.next_sequence();
      after_earlier = {from, middle.hash};
    } else {
      until = middle.header.first_sequence;
    }
  }
  return after_earlier;
}

absl::StatusOr<Blocks> fetch_blocks(store::Archive& archive, MemberId origin, ledger::Sequence until,
                                    std::uint64_t height_max, Offset offset, Start start, std::size_t bytes) {
  const store::Extent held = archive.extent(origin);
  if (start == Start::kOldest) offset = std::max(offset, held.begin.offset);
  if (start == Start::kOldest && held.omitted && offset >= held.omitted->begin.offset)
    offset = std::max(offset, held.omitted->end.offset);
  if (offset < held.begin.offset) {
    return absl::OutOfRangeError(fmt::format("the batches of member {} before {} are trimmed",
                                             index_of(origin), held.begin.next_sequence));
  }
  if (offset > held.end.offset) return Blocks{};
  const absl::StatusOr<ledger::Tip> begin = archive.tip_at(origin, offset);
  if (absl::IsNotFound(begin.status())) {
    return absl::FailedPreconditionError(
        fmt::format("no block of member {} begins at byte {}", index_of(origin), offset));
  }
  TALLYRUN_TRY(begin);
  const absl::StatusOr<std::vector<store::StoredBlock>> stored = archive.read_blocks(origin, offset, bytes);
  TALLYRUN_TRY(stored);
  Blocks fetched{*begin};
  for (const store::StoredBlock& block : *stored) {
    if (block.header.next_sequence() > until || block.header.height > height_max) break;
    fetched.blocks.push_back(block.bytes);
  }
  return fetched;
}

}  // namespace tallyrun::custody
