#include "custody/ordering/order_reader.h"

#include <fmt/format.h>

#include "custody/delivering/cut_reader.h"

namespace tallyrun::custody {

absl::StatusOr<OrderedReading> OrderReader::read(std::size_t bytes) {
  if (const absl::Status next = log_.check(after_.cut + 1); !next.ok()) {
    if (!turns_.empty()) return next;
    ahead_.clear();
  }
  OrderedReading reading{.cut = after_.cut + 1};
  absl::Status status = turns_.empty() ? begin_cut() : absl::OkStatus();
  if (status.ok() && ahead_.empty()) return wait(std::move(reading), why_no_cut_comes(), after_.cut);
  if (status.ok()) status = read_turns(bytes, reading.runs);
  if (status.ok() && turns_.empty()) {
    after_ = {reading.cut, reading.digest.emplace(ahead_.front().digest)};
    ahead_.pop_front();
  }
  if (!reading.empty()) {
    // Some streams may wait while others go on. Clients take a response without a reason for the wait's end.
    const std::string reason = feed_.waiting();
    if (!std::exchange(waiting_, reason).empty() || !reason.empty()) reading.waiting = reason;
    return reading;
  }
  if (absl::IsOutOfRange(status) || absl::IsFailedPrecondition(status)) return status;
  return wait(std::move(reading), std::string{status.message()}, UINT64_MAX);  // no batch may be skipped
}

// Nothing is ordered before it commits, so whatever a subscriber waits for, this reader does too.
std::string OrderReader::why_no_cut_comes() const {
  if (std::string reason = log_.why_it_waits(); !reason.empty()) return reason;
  if (std::string reason = feed_.waiting(); !reason.empty()) return reason;
  return after_.cut > log_.last() ? fmt::format("this node has yet to reach cut {}", after_.cut) : "";
}

OrderedReading OrderReader::wait(OrderedReading reading, const std::string& reason, std::uint64_t after) {
  if (std::exchange(waiting_, reason) != reason) reading.waiting = reason;
  if (reading.empty()) log_.wait(wake_, after);
  return reading;
}

// The cut may be the voters', or from before a start. So the copy may have another block there, which is an
// orphan or one side of a fork.
absl::StatusOr<store::StoredBlock> OrderReader::read_block(MemberId origin, ledger::Sequence next) {
  const auto has_it = [&](std::string_view but) {
    return fmt::format("cut {} has batch {} of member {}, {}", after_.cut + 1, next, index_of(origin), but);
  };
  const Feed::Stream stream = feed_.stream(origin), committed = stream.as_committed();
  absl::StatusOr<std::vector<store::StoredBlock>> blocks = archive_.read_batches(origin, next, 1);
  if (absl::IsOutOfRange(blocks.status())) return absl::OutOfRangeError(has_it("which is trimmed"));
  const bool is_here = blocks.ok() && !blocks->empty();
  // The node waits for its consumers to come this far, and that of a ledger cannot stop within a cut.
  if (stream.given_up == next && !is_here) return absl::OutOfRangeError(has_it("which is given up"));
  if (stream.halted) return absl::UnavailableError(has_it("but " + *stream.halted));
  if (next >= committed.offered()) {
    const Feed::Stream::Stop* stop = stream.stop();
    return absl::UnavailableError(
        has_it(stop != nullptr ? "but " + stop->why : "which has yet to commit here"));
  }
  if (!is_here) return absl::UnavailableError(has_it("which is damaged here"));
  return std::move(blocks->front());
}

absl::Status OrderReader::begin_cut() {
  if (ahead_.empty()) {
    const absl::StatusOr<std::vector<order::Milestone>> cuts = log_.read(after_.cut);
    if (!cuts.ok() || cuts->empty()) return cuts.status();
    if (after_.digest != ledger::Digest{} && after_.digest != cuts->front().digest)
      return absl::FailedPreconditionError(fmt::format("cut {} comes from another history", after_.cut));
    read_ = cuts->front().batches;
    ahead_.assign(cuts->begin() + 1, cuts->end());
    if (ahead_.empty()) return absl::OkStatus();
  }
  const order::Milestone& cut = ahead_.front();
  const std::string seed = std::to_string(cut.number);
  const CutRange range{.network = log_.network(), .seed = {seed.begin(), seed.end()}};
  std::map<ledger::Digest, MemberId> ranking;
  for (std::size_t index = 0; index < cut.batches.size(); ++index) {
    const MemberId origin = member_at(index);
    if (read_.of(origin) < cut.batches.of(origin)) ranking.emplace(range.rank_of(origin), origin);
  }
  for (const auto& [rank, origin] : ranking) turns_.push_back(origin);
  return absl::OkStatus();
}

absl::Status OrderReader::read_turns(std::size_t bytes, std::vector<Run>& runs) {
  for (std::size_t total = 0; !turns_.empty() && (runs.empty() || total < bytes);) {
    const MemberId origin = turns_.front();
    const ledger::Sequence next = ledger::kFirstSequence + read_.of(origin);
    absl::StatusOr<store::StoredBlock> block = read_block(origin, next);
    TALLYRUN_TRY(block);
    const std::uint64_t through = ahead_.front().batches.of(origin);
    const Run& run = runs.emplace_back(run_of(*std::move(block), next, ledger::kFirstSequence + through));
    read_.raise(origin, read_.of(origin) + run.batches.size());
    total += run.block->bytes.size();
    turns_.pop_front();
    if (read_.of(origin) < through) turns_.push_back(origin);
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::custody
