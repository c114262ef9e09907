// Rebroadcasts chunks: other origins' first hops, and the direct part of this node's own stream.
//
// It works in rounds. A round packs the head of the queue into full datagrams once, and sends that same
// train to every receiver, the farthest first.
#pragma once

#include <deque>

#include "multicast/relay/policer.h"
#include "multicast/relay/receive_window.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

class Relay {
 public:
  explicit Relay(Context& context) : context_{context} {}

  // `capacity`: stream bytes a second that it can rebroadcast. Unless `meets_everyone`, it keeps to the
  // neighbours, and the others fetch from them: a key exchange with each would cost far more.
  void on_plan(Rate capacity, bool meets_everyone, Instant now);
  // A `late` chunk holds up all that has overtaken it, so it goes first.
  void on_first_hop(const Chunk& chunk, Instant arrived, Instant now, bool late = false);
  void add_own(Offset offset, Slice bytes, Instant now, bool late = false);

  // In relay_setbacks.cpp.
  // After a stall the origins have sent their chunks another way, and a second copy would be a storm.
  void on_woken(Instant now);
  // The uplink has collapsed. Gives back what would now wait too long, and all that was sent from
  // `dropping` on. Returns this node's own part of that.
  using OwnChunks = std::vector<std::pair<Offset, Slice>>;
  OwnChunks on_collapse(std::optional<Instant> dropping, Instant now);
  // For a moment after a collapse it counts as slower by this much, so that origins look elsewhere.
  Duration doubt(Instant now) const;

  bool has_train() const { return !queue_.empty() || turn_ < round_.receivers.size(); }
  bool is_overdue(Instant now) const;
  std::optional<Train> next_train(Instant now);
  void poll(Instant now);
  Instant next_deadline() const;

  Duration queue() const { return capacity_.time_for(static_cast<double>(queued_bytes_)); }
  // Averaged over a few rounds, for origins to steer by.
  Duration queue_told(Instant now) const { return queue_smoothed(now) + doubt(now); }
  // What the other members plan to send through it, as far as that is credible.
  Rate planned_by_others(Instant now) const;
  const Policer& policer() const { return policer_; }
  std::size_t memory() const {
    return queued_bytes_ + gone_bytes_ + (queue_.size() + gone_.size()) * kEntryBytes;
  }

 private:
  static constexpr std::size_t kEntryBytes = 128;

  struct Entry {
    MemberId origin{};
    Offset offset = 0;
    Slice bytes;
    Instant at;                              // when it was queued, and later when it left
    std::optional<SequenceNumber> sequence;  // to be reported once these bytes are out
    bool late = false;
  };
  struct Round {
    std::vector<Entry> entries;
    std::vector<Sent> recalled;  // what the last round or two had sent
    Slice train;
    std::vector<MemberId> receivers;
  };

  Duration queue_smoothed(Instant now) const;
  void enqueue(Entry entry, Instant now);
  void change_queue(std::ptrdiff_t bytes, Instant now);
  void dequeue(const Entry& entry, Instant now);
  Policer::Queue queue_for_policer() const;
  void begin_round(Instant now);
  void board(TrainBuilder& train, std::size_t datagrams);
  void end_round(Instant now);
  void recall(const Sent& sent);
  bool is_told_only(const Peer& receiver);
  Slice train_for(const Peer& receiver);

  // In relay_setbacks.cpp.
  bool is_shedding(Instant now) const;
  void remember(Entry entry, Instant now);
  void forget_gone(Instant before);
  void give_back(Entry& entry, OwnChunks& own);
  void withdraw(Entry& entry, OwnChunks& own, Instant now);

  Context& context_;
  Rate capacity_ = kUnlimited;
  std::vector<MemberId> receivers_;
  bool recalling_ = false, recalling_twice_ = false;
  bool sparing_flooded_ = false;

  std::deque<Entry> queue_;
  std::size_t queued_bytes_ = 0;
  Duration queue_smoothed_{};
  Instant queue_changed_ = kLongAgo;

  Round round_;
  std::size_t turn_ = 0;
  std::vector<Sent> to_recall_, to_recall_again_;
  Instant recall_due_ = kNever;

  // What has lately left, with the bytes only if they are our own.
  std::deque<Entry> gone_;
  std::size_t gone_bytes_ = 0;
  Instant collapsed_ = kLongAgo;

  std::map<MemberId, ReceiveWindow> clients_;
  Policer policer_;
  Instant receipts_due_ = kNever;
};

}  // namespace tallyrun::multicast
