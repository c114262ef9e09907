#include "custody/delivering/stream_reader.h"

#include <fmt/format.h>

#include "base/try.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

bool is_plainly_next(const store::StoredBlock& block, ledger::Position position) {
  const bool begins_block = position.next == block.header.first_sequence;
  return position.may_be_after(begins_block ? block.header.previous : block.hash);
}

// For a position just after a hole, as where a trim was taken back.
bool is_named_by_next_block(store::Archive& archive, MemberId origin, ledger::Position position) {
  const auto next = archive.read_batches(origin, position.next, 1);
  if (!next.ok() || next->empty() || next->front().header.first_sequence != position.next) return false;
  for (ledger::BlockHeader header = next->front().header; header.previous != position.hash;) {
    const absl::StatusOr<store::StoredBlock> before = archive.read_block(origin, header.height - 1);
    if (!before.ok() || !before->batches.empty()) return false;
    header = before->header;
  }
  return true;
}

}  // namespace

Run run_of(store::StoredBlock block, ledger::Sequence from, ledger::Sequence until) {
  const ledger::BlockHeader header = block.header;
  TALLYRUN_CHECK(header.first_sequence <= from && from < header.next_sequence());
  const ledger::Digest hash = block.hash;
  auto shared = std::make_shared<const ledger::Block>(std::move(block));
  const auto batches = std::span{shared->batches}.subspan(from - header.first_sequence,
                                                          std::min(until, header.next_sequence()) - from);
  return {std::move(shared), batches, from, hash};
}

absl::StatusOr<ledger::Position> position_before(store::Archive& archive, MemberId origin,
                                                 ledger::Sequence next) {
  const store::Extent extent = archive.extent(origin);
  const ledger::Tip& begin = next < extent.whole_from().next_sequence ? extent.begin : extent.whole_from();
  if (next < begin.next_sequence) {
    return absl::OutOfRangeError(fmt::format("batch {} of member {} is trimmed; the oldest retained is {}",
                                             next, index_of(origin), begin.next_sequence));
  }
  if (next == begin.next_sequence) return archive.position_at(origin, begin);
  const auto blocks = archive.read_batches(origin, next - 1, 1);
  if (absl::IsOutOfRange(blocks.status()) && archive.extent(origin).begin != extent.begin)
    return position_before(archive, origin, next);
  if (!blocks.ok()) return blocks.status();
  if (blocks->empty()) return absl::DataLossError("the node's copy does not reach that far");
  return ledger::Position{next, blocks->front().hash};
}

absl::StatusOr<std::size_t> StreamReader::read(store::Archive& archive, ledger::Sequence until,
                                               std::size_t bytes, std::vector<Run>& runs) {
  if (floating_) position_ = archive.position_at(origin_, archive.extent(origin_).begin);
  if (position_.next > until) return 0;
  if (!checked_) TALLYRUN_TRY(check_position(archive));
  checked_ = true;
  if (position_.next == until) return 0;

  absl::StatusOr<std::vector<store::StoredBlock>> blocks =
      archive.read_batches(origin_, position_.next, bytes);
  if (absl::IsOutOfRange(blocks.status()) && position_.next < archive.extent(origin_).begin.next_sequence) {
    return floating_ ? read(archive, until, bytes, runs) : check_position(archive);
  }
  if (!blocks.ok()) return blocks.status();
  std::size_t bytes_read = 0;
  for (store::StoredBlock& block : *blocks) {
    if (position_.next == until) break;
    // The stream may have been cut and fetched anew since the last read.
    if (!is_plainly_next(block, position_)) TALLYRUN_TRY(check_position(archive));
    bytes_read += block.bytes.size();
    const Run& run = runs.emplace_back(run_of(std::move(block), position_.next, until));
    position_ = {run.first_sequence + run.batches.size(), run.hash};
    floating_ = false;
  }
  return bytes_read;
}

absl::Status StreamReader::check_position(store::Archive& archive) {
  if (!position_.has_hash() && position_.next >= archive.extent(origin_).begin.next_sequence)
    return absl::OkStatus();
  const absl::StatusOr<ledger::Position> held = position_before(archive, origin_, position_.next);
  const bool is_after_hole = absl::IsDataLoss(held.status()) || absl::IsUnavailable(held.status());
  if (is_after_hole && is_named_by_next_block(archive, origin_, position_)) return absl::OkStatus();
  if (!held.ok() || *held == position_) return held.status();
  // Only while a trim lags behind several floors.
  const ledger::Tip begin = archive.extent(origin_).whole_from();
  if (!held->has_hash() &&
      ledger::Reach::at(begin) == ledger::Reach{position_.next, ledger::mark_of(position_.hash)})
    return absl::OkStatus();
  // The block that it names was given up. Whoever has read only commits is on this history.
  if (position_.next == begin.next_sequence && begin.next_sequence > ledger::kFirstSequence &&
      begin.mark == kUnknownMark)
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the position before batch {} of member {} comes from another history", position_.next,
                  index_of(origin_)));
}

}  // namespace tallyrun::custody
