// Rebroadcasts chunks: other origins' first hops, and the direct part of this node's own stream.
//
// It works in rounds. A round packs the head of the queue into full datagrams once, and sends that same
// train to every receiver, the farthest first.
#pragma once

#include <deque>

#include "multicast/context.h"
#include "multicast/relay_client.h"

namespace tallyrun::multicast {

class Relay {
 public:
  explicit Relay(Context& context) : context_{context} {}

  // `capacity`: stream bytes a second that it can rebroadcast. Unless `meets_everyone`, it keeps to the
  // neighbours, and the others fetch from them: a key exchange with each would cost far more.
  void on_plan(Rate capacity, bool meets_everyone, Instant now);
  void on_first_hop(const Chunk& chunk, Instant arrived, Instant now);
  void add_own(Offset offset, Slice bytes, Instant now);
  // After a stall the origins have sent their chunks another way, and a second copy would be a storm.
  void on_woken(Instant now);

  bool has_train() const { return !queue_.empty() || turn_ < round_.receivers.size(); }
  bool is_overdue(Instant now) const;
  std::optional<Train> next_train(Instant now);
  void poll(Instant now);
  Instant next_deadline() const;

  Duration queue() const { return capacity_.time_for(static_cast<double>(queued_bytes_)); }
  // Averaged over a few rounds, for origins to steer by.
  Duration queue_smoothed(Instant now) const;
  std::size_t memory() const { return queued_bytes_ + queue_.size() * kEntryBytes; }

 private:
  static constexpr std::size_t kEntryBytes = 128;

  struct Entry {
    MemberId origin{};
    Offset offset = 0;
    Slice bytes;
    Instant queued_at;
    std::optional<Ticket> ticket;  // to be reported once these bytes are out
  };
  struct Round {
    std::vector<Entry> entries;
    std::vector<Sent> recalled;  // what the last round or two had sent
    Slice train;
    std::vector<MemberId> receivers;
  };

  void change_queue(std::ptrdiff_t bytes, Instant now);
  void begin_round(Instant now);
  void board(TrainBuilder& train, std::size_t datagrams);
  void end_round(Instant now);
  void recall(const Sent& sent);
  Slice train_for(const Peer& receiver);

  Context& context_;
  Rate capacity_ = kUnlimited;
  std::vector<MemberId> receivers_;
  bool recalling_ = false, recalling_twice_ = false;

  std::deque<Entry> queue_;
  std::size_t queued_bytes_ = 0;
  Duration queue_smoothed_{};
  Instant queue_changed_ = kLongAgo;

  Round round_;
  std::size_t turn_ = 0;
  std::vector<Sent> to_recall_, to_recall_again_;
  Instant recall_due_ = kNever;

  std::map<MemberId, RelayClient> clients_;
  Instant receipts_due_ = kNever;
};

}  // namespace tallyrun::multicast
