#include "custody/delivering/cut_reader.h"

#include <fmt/format.h>

namespace tallyrun::custody {
namespace {

// Shared among the streams, so that small blocks cost less than a read each. A reader keeps at most twice
// this.
constexpr std::size_t kAheadBytes = 512 << 10;

absl::Status is_other_history(MemberId origin) {
  return absl::FailedPreconditionError(fmt::format(
      "what was read of the stream of member {} comes from another history than the cut", index_of(origin)));
}

ledger::Position position_after(const Run& run) {
  return {run.first_sequence + run.batches.size(), run.hash};
}

}  // namespace

ledger::Position CutRange::position_of(MemberId origin) const {
  return (progress && progress->cursor.positions.contains(origin) ? progress->cursor : start).of(origin);
}

ledger::Digest CutRange::rank_of(MemberId origin) const {
  ledger::Hasher hasher{"tallyrun order v1", network};
  hasher.fixed(static_cast<std::uint32_t>(origin));
  return (seed.empty() ? hasher.fixed(start.of(origin).next) : hasher.bytes(seed)).finish();
}

absl::StatusOr<quorum::Tips> CutRange::unread() const {
  quorum::Tips left;
  for (const auto& [origin, tip] : tips) {
    const ledger::Position position = position_of(origin);
    if (position.next < tip.next_sequence) left.emplace(origin, tip);
    if (position.next == tip.next_sequence && !position.may_be_after(tip.hash) &&
        ledger::mark_of(position.hash) != tip.mark)
      return is_other_history(origin);
  }
  return left;
}

absl::StatusOr<CutReader> CutReader::open(store::Archive& archive, const CutRange& range) {
  const absl::StatusOr<quorum::Tips> unread = range.unread();
  TALLYRUN_TRY(unread);
  std::map<ledger::Digest, MemberId> ranking;
  for (const auto& [origin, tip] : *unread) ranking.emplace(range.rank_of(origin), origin);

  CutReader reader{archive};
  for (const auto& [rank, origin] : ranking) {
    const ledger::Position position = range.position_of(origin);
    if (const std::optional<store::Omission> omitted = archive.extent(origin).omitted) {
      const ledger::Sequence first = std::max(position.next, omitted->begin.next_sequence);
      if (omitted->has_batch(first) && first < unread->at(origin).next_sequence)
        TALLYRUN_TRY(archive.read_batches(origin, first, 1));
    }
    reader.lanes_.push_back({origin, unread->at(origin), StreamReader{origin, position}});
    // Reading nothing checks the position, so that a bad one is refused before the first batch.
    Lane& lane = reader.lanes_.back();
    TALLYRUN_TRY(lane.reader.read(archive, position.next, 0, lane.ahead));
  }
  if (range.progress) TALLYRUN_TRY(reader.resume_after(range.progress->last_origin, range));
  return reader;
}

absl::Status CutReader::resume_after(MemberId last, const CutRange& range) {
  const auto rank = [&](const Lane& lane) { return range.rank_of(lane.origin); };
  std::rotate(lanes_.begin(), std::ranges::lower_bound(lanes_, range.rank_of(last), {}, rank), lanes_.end());
  if (lanes_.empty() || lanes_.front().origin != last) return absl::OkStatus();
  // A copy looks ahead, so that no block waits for its turn in memory.
  Lane scout = lanes_.front();
  TALLYRUN_TRY(fill(scout));
  const Run& next = scout.ahead.back();
  if (next.first_sequence == next.block->header.first_sequence) end_turn();
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Run>> CutReader::read(std::size_t bytes) {
  std::vector<Run> runs;
  for (std::size_t total = 0; total < bytes && !lanes_.empty();) {
    Lane& lane = lanes_.front();
    TALLYRUN_TRY(fill(lane));
    runs.push_back(std::move(lane.ahead.back()));
    lane.ahead.pop_back();
    total += runs.back().block->bytes.size();
    position_after(runs.back()).next == lane.tip.next_sequence ? lanes_.pop_front() : end_turn();
  }
  return runs;
}

absl::Status CutReader::fill(Lane& lane) {
  if (!lane.ahead.empty()) return absl::OkStatus();
  const std::size_t share = kAheadBytes / lanes_.size();
  TALLYRUN_TRY(lane.reader.read(*archive_, lane.tip.next_sequence, share, lane.ahead));
  if (lane.ahead.empty())
    return absl::UnavailableError(fmt::format("batch {} of member {} cannot be read just now",
                                              lane.reader.position().next, index_of(lane.origin)));
  if (lane.ahead.size() > 1 && lane.ahead.back().block->bytes.size() > share) {
    lane.ahead.pop_back();
    lane.reader = StreamReader{lane.origin, position_after(lane.ahead.back())};
  }
  std::ranges::reverse(lane.ahead);
  return check_end(lane);
}

// The stream may have been cut and fetched anew since the node was found to hold the tip.
absl::Status CutReader::check_end(const Lane& lane) const {
  const ledger::Position position = lane.reader.position();
  if (position.next < lane.tip.next_sequence || position.hash == lane.tip.hash) return absl::OkStatus();
  // Or else blocks without batches lie between.
  const absl::StatusOr<ledger::Tip> held = archive_->tip_at(lane.origin, lane.tip.offset);
  if (!absl::IsNotFound(held.status())) TALLYRUN_TRY(held);
  const bool leads_there = held.ok() && *held == lane.tip && ledger::mark_of(position.hash) == lane.tip.mark;
  return leads_there ? absl::OkStatus() : is_other_history(lane.origin);
}

void CutReader::end_turn() {
  lanes_.push_back(std::move(lanes_.front()));
  lanes_.pop_front();
}

}  // namespace tallyrun::custody
