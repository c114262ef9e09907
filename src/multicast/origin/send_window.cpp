#include "multicast/origin/send_window.h"
#include "base/experiment.h"

#include <cmath>

namespace tallyrun::multicast {
namespace {

// The answer time rises at once, and falls with the gain that TCP uses for its round trip.
constexpr int kAnswerTimeGain = 8;
// A range is two bytes, and may name a whole window again and again. It is followed over only so many chunks
// that are settled already. An honest relay repeats a range exactly, or not at all.
constexpr int kSettledMax = 64;

}  // namespace

void SendWindow::on_handed(Piece piece, Instant now) {
  if (!timed_) timed_ = {next_, now};
  bytes_open_ += piece.bytes.size();
  open_.push_back({std::move(piece), now});
  ++next_;
}

void SendWindow::close(Range sequences, Returned* returned, int settled_max) {
  sequences = sequences.within({first_open(), next_});
  for (SequenceNumber sequence = sequences.begin; sequence < sequences.end; ++sequence) {
    Handed& handed = open_[sequence - first_open()];
    if (handed.piece.bytes.empty() && --settled_max < 0) break;
    Piece piece = std::exchange(handed.piece, {});
    bytes_open_ -= piece.bytes.size();
    if (returned != nullptr && !piece.bytes.empty()) returned->push_back(std::move(piece));
  }
  while (!open_.empty() && open_.front().piece.bytes.empty()) open_.pop_front();
}

Duration SendWindow::answer_time(const Peer& relay, const Timing& timing) const {
  const Duration round_trip = relay.path.round_trip();
  return std::clamp(answer_time_ - timing.receipt_interval(), round_trip,
                    round_trip + timing.receipt_delay_max());
}

void SendWindow::on_receipt(const RelayReceipt& receipt, const Timing& timing, Returned& returned,
                            Instant now) {
  if (receipt.seen_end > next_) return;  // meant for an earlier run
  if (timed_ && receipt.seen_end > timed_->first) {
    const Duration waited = std::min(now - timed_->second, timing.receipt_wait_max());
    answer_time_ = std::max(waited, answer_time_ - (answer_time_ - waited) / kAnswerTimeGain);
    timed_.reset();
  }
  seen_end_ = std::max(seen_end_, receipt.seen_end);
  for (const Range sequences : receipt.missing) {
    return_done(sequences, returned);
    close(sequences, &returned, kSettledMax);
  }
  confirmed_ = confirmed(now);
  confirmed_span_ = std::max(answer_time_, timing.receipt_interval());
  confirmed_ += Rate::of(static_cast<double>(keep_done(receipt.done_end, now)), confirmed_span_);
  answered_ = now;
}

Rate SendWindow::confirmed(Instant now) const {
  return confirmed_ * std::exp(-ratio(now - answered_, confirmed_span_));
}

// Returns how many bytes are newly done.
std::size_t SendWindow::keep_done(SequenceNumber end, Instant now) {
  const std::size_t before = bytes_done_;
  for (SequenceNumber sequence = first_open(); sequence < std::min(end, next_); ++sequence) {
    const Handed& handed = open_[sequence - first_open()];
    if (handed.piece.bytes.empty()) continue;
    bytes_done_ += handed.piece.bytes.size();
    done_.push_back({sequence, handed.piece, now});
  }
  close({0, end}, nullptr);
  return bytes_done_ - before;
}

void SendWindow::return_done(Range sequences, Returned& returned) {
  const auto is_before = [&](const Done& done) { return done.sequence < sequences.begin; };
  int settled = 0;
  for (auto done = std::partition_point(done_.begin(), done_.end(), is_before);
       done != done_.end() && done->sequence < sequences.end; ++done) {
    if (done->piece.bytes.empty() && ++settled > kSettledMax) break;
    bytes_done_ -= done->piece.bytes.size();
    if (!done->piece.bytes.empty()) returned.push_back(std::exchange(done->piece, {}));
  }
}

void SendWindow::forget_done(Instant before) {
  for (; !done_.empty() && done_.front().at < before; done_.pop_front())
    bytes_done_ -= done_.front().piece.bytes.size();
}

Instant SendWindow::unseen_due(const Peer& relay, const Timing& timing) const {
  const SequenceNumber unseen = std::max(seen_end_, first_open());
  if (unseen == next_) return kNever;
  return open_[unseen - first_open()].at + answer_time(relay, timing) + scaled(timing.stall(), KNOB("UNSEEN", 1)) +
         timing.grace(relay.report.lateness);
}

Instant SendWindow::silence_due(const Peer& relay, const Timing& timing) const {
  if (open_.empty()) return kNever;
  return std::max(relay.heard, open_.front().at + answer_time(relay, timing)) + timing.stall() +
         timing.grace(relay.report.lateness);
}

Instant SendWindow::check_due(const Peer& relay, const Timing& timing) const {
  if (open_.empty()) return kNever;
  return std::min(
      {unseen_due(relay, timing), silence_due(relay, timing), open_.front().at + timing.relay_deadline()});
}

bool SendWindow::check(const Peer& relay, const Timing& timing, Returned& returned, Instant now) {
  if (now >= silence_due(relay, timing)) {
    close({0, next_}, &returned);
    suspected_ = now;
    return true;
  }
  if (now >= unseen_due(relay, timing)) {
    close({seen_end_, next_}, &returned);
    seen_end_ = next_;
    suspected_ = now;
  }
  while (!open_.empty() && now >= open_.front().at + timing.relay_deadline()) {
    close({0, first_open() + 1}, nullptr);
  }
  return false;
}

}  // namespace tallyrun::multicast
