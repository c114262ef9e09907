#include "multicast/origin/lane.h"

namespace tallyrun::multicast {
namespace {

// A relay that keeps talking but never finishes is left to the receivers' repair.
constexpr int kHorizonsToForget = 12;

}  // namespace

void Lane::on_handed(Piece piece, Instant now) {
  if (!timed_) timed_ = {next_, now};
  bytes_open_ += piece.bytes.size();
  open_.push_back({std::move(piece), now});
  ++next_;
}

void Lane::close(Range tickets, Returned* returned) {
  tickets = tickets.within({first_open(), next_});
  for (Ticket ticket = tickets.begin; ticket < tickets.end; ++ticket) {
    Handed& handed = open_[ticket - first_open()];
    Piece piece = std::exchange(handed.piece, {});
    bytes_open_ -= piece.bytes.size();
    if (handed.copied) bytes_copied_ -= piece.bytes.size();
    if (returned != nullptr && !handed.copied && !piece.bytes.empty()) returned->push_back(std::move(piece));
  }
  while (!open_.empty() && open_.front().piece.bytes.empty()) open_.pop_front();
}

Duration Lane::answer_time(const Peer& relay, const Timing& timing) const {
  const Duration round_trip = relay.path.round_trip();
  return std::clamp(answer_time_ - timing.receipt_interval(), round_trip, round_trip + 2 * timing.horizon);
}

void Lane::on_receipt(const RelayReceipt& receipt, const Timing& timing, Returned& returned, Instant now) {
  if (receipt.seen_end > next_) return;  // meant for an earlier run
  if (timed_ && receipt.seen_end > timed_->first) {
    const Duration waited = std::min(now - timed_->second, 3 * timing.horizon);
    answer_time_ = std::max(waited, answer_time_ - (answer_time_ - waited) / 8);
    timed_.reset();
  }
  answered_ = now;
  seen_end_ = std::max(seen_end_, receipt.seen_end);
  for (const Range tickets : receipt.missing) {
    return_done(tickets, returned);
    close(tickets, &returned);
  }
  keep_done(receipt.done_end, now);
}

void Lane::keep_done(Ticket end, Instant now) {
  for (Ticket ticket = first_open(); ticket < std::min(end, next_); ++ticket) {
    const Handed& handed = open_[ticket - first_open()];
    if (handed.copied || handed.piece.bytes.empty()) continue;
    bytes_done_ += handed.piece.bytes.size();
    done_.push_back({ticket, handed.piece, now});
  }
  close({0, end}, nullptr);
}

void Lane::return_done(Range tickets, Returned& returned) {
  const auto is_before = [&](const Done& done) { return done.ticket < tickets.begin; };
  for (auto done = std::partition_point(done_.begin(), done_.end(), is_before);
       done != done_.end() && done->ticket < tickets.end; ++done) {
    bytes_done_ -= done->piece.bytes.size();
    if (!done->piece.bytes.empty()) returned.push_back(std::exchange(done->piece, {}));
  }
}

void Lane::forget_done(Instant before) {
  for (; !done_.empty() && done_.front().at < before; done_.pop_front())
    bytes_done_ -= done_.front().piece.bytes.size();
}

Instant Lane::unseen_due(const Peer& relay, const Timing& timing) const {
  const Ticket unseen = std::max(seen_end_, first_open());
  if (unseen == next_) return kNever;
  return open_[unseen - first_open()].at + answer_time(relay, timing) + timing.stall() +
         timing.grace(relay.report.lateness);
}

Instant Lane::silence_due(const Peer& relay, const Timing& timing) const {
  if (open_.empty()) return kNever;
  return std::max(relay.heard, open_.front().at + answer_time(relay, timing)) + timing.stall() +
         timing.grace(relay.report.lateness);
}

Instant Lane::check_due(const Peer& relay, const Timing& timing) const {
  if (open_.empty()) return kNever;
  return std::min({unseen_due(relay, timing), silence_due(relay, timing),
                   open_.front().at + kHorizonsToForget * timing.horizon});
}

// From the bare round trip: the answer time stays long for a while after any hiccup.
Instant Lane::hedge_due(const Peer& relay, const Timing& timing) const {
  if (open_.empty() || hedged_end_ == next_) return kNever;
  return std::max(relay.heard, open_.front().at + relay.path.round_trip()) + timing.hedge() +
         timing.grace(relay.report.lateness);
}

void Lane::hedge(Returned& copies, Instant now) {
  for (Ticket ticket = std::max(hedged_end_, first_open()); ticket < next_; ++ticket) {
    Handed& handed = open_[ticket - first_open()];
    // Copies of copies would multiply where every relay is late.
    handed.copied = !handed.piece.bytes.empty() && handed.piece.relays_tried == 1;
    if (!handed.copied) continue;
    copies.push_back(handed.piece);
    bytes_copied_ += handed.piece.bytes.size();
  }
  hedged_end_ = next_;
  suspected_ = now;
}

bool Lane::check(const Peer& relay, const Timing& timing, Returned& returned, Instant now) {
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
  while (!open_.empty() && now >= open_.front().at + kHorizonsToForget * timing.horizon) {
    close({0, first_open() + 1}, nullptr);
  }
  return false;
}

}  // namespace tallyrun::multicast
