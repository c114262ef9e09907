// A relay's account of the chunks that one origin has handed it, from which it writes receipts.
#pragma once

#include "multicast/timing.h"
#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

class RelayClient {
 public:
  void on_taken(Ticket ticket, Instant now);
  void on_refused(Ticket ticket, Instant now);
  void on_done(Ticket ticket);
  // One that was taken has left the queue out of turn, so those before it may still be waiting.
  void on_left();
  // Even if it was reported as done.
  void give_back(Ticket ticket);
  // Gives back all that was taken and is not done.
  void abandon();

  // Receipts go on while work is held, since silence means a stall.
  Instant receipt_due() const { return held_ > 0 || receipts_owed_ > 0 ? receipt_due_ : kNever; }
  RelayReceipt receipt(Duration queue, const Timing& timing, Instant now);

 private:
  struct Missing {
    Range tickets;
    Instant since;
    int mentions = 0;
  };

  void see(Ticket ticket, Instant now);
  void miss(Range tickets, Instant since);

  Ticket seen_end_ = 0;
  Ticket done_end_ = 0;
  std::size_t held_ = 0;
  std::vector<Missing> missing_;
  int receipts_owed_ = 0;
  Instant receipt_due_ = kLongAgo;
};

}  // namespace tallyrun::multicast
