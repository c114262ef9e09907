#include "multicast/relay/relay_client.h"

namespace tallyrun::multicast {
namespace {

// Each run of an origin starts its tickets at a random number.
constexpr Ticket kJumpOfNewRun = 1 << 20;
// Any receipt may be lost, so all news is told twice.
constexpr int kMentions = 2;
// Beyond this, the receivers' repair takes over.
constexpr std::size_t kMissingMax = 24;

}  // namespace

void RelayClient::see(Ticket ticket, Instant now) {
  if (std::max(ticket, seen_end_) - std::min(ticket, seen_end_) > kJumpOfNewRun) {
    seen_end_ = done_end_ = ticket;
    missing_.clear();
  }
  if (ticket > seen_end_) miss({seen_end_, ticket}, now);
  seen_end_ = std::max(seen_end_, ticket + 1);
  receipts_owed_ = kMentions;
}

void RelayClient::miss(Range tickets, Instant since) {
  if (tickets.empty()) return;
  if (!missing_.empty() && missing_.back().tickets.end == tickets.begin && missing_.back().mentions == 0) {
    missing_.back().tickets.end = tickets.end;
  } else if (missing_.size() < kMissingMax) {
    missing_.push_back({tickets, since});
  }
}

void RelayClient::on_taken(Ticket ticket, Instant now) {
  see(ticket, now);
  ++held_;
  const auto late = std::find_if(missing_.begin(), missing_.end(), [&](const Missing& missing) {
    return missing.tickets.begin <= ticket && ticket < missing.tickets.end;
  });
  if (late == missing_.end()) return;
  const Missing whole = *late;
  missing_.erase(late);
  miss({whole.tickets.begin, ticket}, whole.since);
  miss({ticket + 1, whole.tickets.end}, whole.since);
}

void RelayClient::on_refused(Ticket ticket, Instant now) {
  see(ticket, now);
  miss({ticket, ticket + 1}, kLongAgo);
}

void RelayClient::on_done(Ticket ticket) {
  on_left();
  if (ticket < seen_end_) done_end_ = std::max(done_end_, ticket + 1);
}

void RelayClient::on_left() {
  --held_;
  receipts_owed_ = kMentions;
}

void RelayClient::give_back(Ticket ticket) {
  miss({ticket, ticket + 1}, kLongAgo);
  receipts_owed_ = kMentions;
  receipt_due_ = kLongAgo;
}

void RelayClient::abandon() {
  if (std::exchange(held_, 0) == 0) return;
  miss({done_end_, seen_end_}, kLongAgo);
  receipts_owed_ = kMentions;
}

RelayReceipt RelayClient::receipt(Duration queue, const Timing& timing, Instant now) {
  if (held_ == 0) done_end_ = seen_end_;
  RelayReceipt receipt{.seen_end = seen_end_, .done_end = done_end_, .queue = queue};
  for (Missing& missing : missing_) {
    if (now - missing.since < timing.reordering()) {
      receipt.done_end = std::min(receipt.done_end, missing.tickets.begin);
    } else {
      receipt.missing.push_back(missing.tickets);
      ++missing.mentions;
    }
  }
  std::erase_if(missing_, [](const Missing& missing) { return missing.mentions >= kMentions; });
  receipts_owed_ = std::max(receipts_owed_ - 1, missing_.empty() ? 0 : 1);
  receipt_due_ = now + timing.receipt_interval();
  return receipt;
}

}  // namespace tallyrun::multicast
