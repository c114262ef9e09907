// A relay's account of the chunks that one origin has handed it, from which it writes receipts.
#pragma once

#include "multicast/state/timing.h"
#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

class ReceiveWindow {
 public:
  void on_taken(SequenceNumber sequence, Instant now);
  void on_refused(SequenceNumber sequence, Instant now);
  void on_done(SequenceNumber sequence);
  // One that was taken has left the queue out of turn, so those before it may still be waiting.
  void on_left();
  // Even if it was reported as done.
  void give_back(SequenceNumber sequence);
  // Gives back all that was taken and is not done.
  void abandon();

  // Receipts go on while work is held, since silence means a stall.
  Instant receipt_due() const { return held_ > 0 || receipts_owed_ > 0 ? receipt_due_ : kNever; }
  // Whether the next tells of a chunk's arrival or loss for the first time.
  bool has_news() const { return has_news_; }
  RelayReceipt receipt(const Timing& timing, Instant now);

 private:
  struct Missing {
    Range sequences;
    Instant since;
    int mentions = 0;
  };

  void see(SequenceNumber sequence, Instant now);
  void miss(Range sequences, Instant since);

  SequenceNumber seen_end_ = 0;
  SequenceNumber done_end_ = 0;
  std::size_t held_ = 0;
  std::vector<Missing> missing_;
  int receipts_owed_ = 0;
  bool has_news_ = false;
  Instant receipt_due_ = kLongAgo;
};

}  // namespace tallyrun::multicast
