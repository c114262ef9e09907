#include "multicast/relay/receive_window.h"

namespace tallyrun::multicast {
namespace {

// Each run of an origin starts its sequence numbers at a random number.
constexpr SequenceNumber kJumpOfNewRun = 1 << 20;
// Any receipt may be lost, so all news is told twice.
constexpr int kMentions = 2;
// Losses come in runs, and the first receipt after one would pass a missing chunk off as done. So that is in
// this many, if they go anyway.
constexpr int kMentionsMax = 12;
// Beyond this, the receivers' repair takes over.
constexpr std::size_t kMissingMax = 24;

}  // namespace

void ReceiveWindow::see(SequenceNumber sequence, Instant now) {
  if (std::max(sequence, seen_end_) - std::min(sequence, seen_end_) > kJumpOfNewRun) {
    seen_end_ = done_end_ = sequence - sequence % kFirstSequenceStep;
    missing_.clear();
  }
  if (sequence > seen_end_) miss({seen_end_, sequence}, now);
  seen_end_ = std::max(seen_end_, sequence + 1);
  receipts_owed_ = kMentions;
  has_news_ = true;
}

void ReceiveWindow::miss(Range sequences, Instant since) {
  if (sequences.empty()) return;
  if (!missing_.empty() && missing_.back().sequences.end == sequences.begin &&
      missing_.back().mentions == 0) {
    missing_.back().sequences.end = sequences.end;
  } else if (missing_.size() < kMissingMax || missing_.front().mentions >= kMentions) {
    if (missing_.size() == kMissingMax) missing_.erase(missing_.begin());
    missing_.push_back({sequences, since});
  }
}

void ReceiveWindow::on_taken(SequenceNumber sequence, Instant now) {
  see(sequence, now);
  ++held_;
  const auto late = std::find_if(missing_.begin(), missing_.end(), [&](const Missing& missing) {
    return missing.sequences.begin <= sequence && sequence < missing.sequences.end;
  });
  if (late == missing_.end()) return;
  const Missing whole = *late;
  missing_.erase(late);
  miss({whole.sequences.begin, sequence}, whole.since);
  miss({sequence + 1, whole.sequences.end}, whole.since);
}

void ReceiveWindow::on_refused(SequenceNumber sequence, Instant now) {
  see(sequence, now);
  miss({sequence, sequence + 1}, kLongAgo);
}

void ReceiveWindow::on_done(SequenceNumber sequence) {
  on_left();
  if (sequence < seen_end_) done_end_ = std::max(done_end_, sequence + 1);
}

void ReceiveWindow::on_left() {
  --held_;
  receipts_owed_ = kMentions;
}

void ReceiveWindow::give_back(SequenceNumber sequence) {
  miss({sequence, sequence + 1}, kLongAgo);
  receipts_owed_ = kMentions;
  has_news_ = true;
  receipt_due_ = kLongAgo;
}

void ReceiveWindow::abandon() {
  if (std::exchange(held_, 0) == 0) return;
  miss({done_end_, seen_end_}, kLongAgo);
  has_news_ = true;
  receipts_owed_ = kMentions;
}

RelayReceipt ReceiveWindow::receipt(const Timing& timing, Instant now) {
  if (held_ == 0) done_end_ = seen_end_;
  RelayReceipt receipt{.seen_end = seen_end_, .done_end = done_end_};
  for (Missing& missing : missing_) {
    if (now - missing.since < timing.reordering()) {
      receipt.done_end = std::min(receipt.done_end, missing.sequences.begin);
      receipt.seen_end = std::min(receipt.seen_end, missing.sequences.begin);
    } else {
      receipt.missing.push_back(missing.sequences);
      ++missing.mentions;
    }
  }
  std::erase_if(missing_, [](const Missing& missing) { return missing.mentions >= kMentionsMax; });
  receipts_owed_ =
      std::max(receipts_owed_ - 1, !missing_.empty() && missing_.back().mentions < kMentions ? 1 : 0);
  has_news_ = !missing_.empty() && missing_.back().mentions < kMentions;
  receipt_due_ = now + timing.receipt_interval();
  return receipt;
}

}  // namespace tallyrun::multicast
