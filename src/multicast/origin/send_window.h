// An origin's account of one relay: the chunks that are in its hands, and whether it still answers.
#pragma once

#include <climits>
#include <deque>

#include "multicast/state/context.h"

namespace tallyrun::multicast {

struct Piece {
  Offset offset = 0;
  Slice bytes;
  int relays_tried = 0;
  Instant saved = kNever;  // of its block

  Duration age(Instant now) const { return now - std::min(now, saved); }
};

class SendWindow {
 public:
  // Chunks that must go another way are appended to a Returned.
  using Returned = std::deque<Piece>;

  explicit SendWindow(SequenceNumber first) : next_{first}, seen_end_{first} {}

  SequenceNumber next_sequence() const { return next_; }
  void on_handed(Piece piece, Instant now);
  void on_receipt(const RelayReceipt& receipt, const Timing& timing, Returned& returned, Instant now);
  // True if the relay has just been found silent.
  bool check(const Peer& relay, const Timing& timing, Returned& returned, Instant now);
  Instant check_due(const Peer& relay, const Timing& timing) const;

  // From a missed receipt until the relay shows that it hears us again.
  bool suspected(const Peer& relay) const { return suspected_ > std::max(answered_, relay.path.confirmed()); }
  // How fast the relay has sent our chunks on, over about the time that it takes to answer.
  Rate confirmed(Instant now) const;
  std::size_t bytes_open() const { return bytes_open_; }
  std::size_t memory() const { return bytes_open_ + bytes_done_; }

  // What is done is kept for a moment: the relay may yet learn that its uplink dropped it.
  void forget_done(Instant before);

 private:
  struct Handed {
    Piece piece;  // empty once it is done or returned
    Instant at;
  };
  struct Done {
    SequenceNumber sequence = 0;
    Piece piece;  // empty once it is returned
    Instant at;
  };

  SequenceNumber first_open() const { return next_ - open_.size(); }
  Duration answer_time(const Peer& relay, const Timing& timing) const;
  void close(Range sequences, Returned* returned, int settled_max = INT_MAX);
  std::size_t keep_done(SequenceNumber end, Instant now);
  void return_done(Range sequences, Returned& returned);
  Instant unseen_due(const Peer& relay, const Timing& timing) const;
  Instant silence_due(const Peer& relay, const Timing& timing) const;

  SequenceNumber next_;
  SequenceNumber seen_end_;
  std::deque<Handed> open_;
  std::size_t bytes_open_ = 0;
  std::deque<Done> done_;
  std::size_t bytes_done_ = 0;
  // The longest recent wait for a receipt, queues included, and the chunk that is being timed for it.
  Duration answer_time_{};
  std::optional<std::pair<SequenceNumber, Instant>> timed_;
  Rate confirmed_;  // when it last answered
  Duration confirmed_span_ = 1s;
  Instant answered_ = kLongAgo;
  Instant suspected_ = kLongAgo;
};

}  // namespace tallyrun::multicast
