// Rebroadcasts chunks: other origins' first hops, and the direct part of this node's own stream.
// This is the queue, and the receipts that tell each origin how its chunks stand. A chunk that cannot leave
// in time is given back to its origin, which sends it another way.
#pragma once

#include <deque>

#include "multicast/relay/express_lane.h"
#include "multicast/relay/policer.h"
#include "multicast/relay/receive_window.h"
#include "multicast/state/outbox.h"
#include "multicast/wire/fields.h"

namespace tallyrun::multicast {

class Relay {
 public:
  Relay(const Context& context, Outbox& outbox, Random& random)
      : context_{context},
        outbox_{outbox},
        fan_out_{context, random, FanOut::Audience::kTheRest},
        express_{context, random} {}

  // `capacity`: stream bytes a second that it can rebroadcast. `meets_everyone`: see FanOut.
  void on_plan(Rate capacity, bool meets_everyone, bool for_others, Instant now);
  // What a chunk would find at the other relays.
  void set_queue_common(Duration queue) { queue_common_ = queue; }
  // A `late` chunk holds up all that has overtaken it, so it is not handed back for a long queue.
  void on_first_hops(const ChunkRun& run, Instant arrived, Instant now, bool late = false);
  // Takes or refuses them together, as one chunk.
  void on_first_hop(const ChunkRun& chunk, Instant arrived, Instant now, bool late = false);
  void add_own(Offset offset, Slice bytes, Instant now, bool late = false, Duration age = {});

  // After a stall of this process. The origins have sent their chunks another way, so ours are dropped.
  void on_woken(Instant now);
  // The uplink has collapsed. Gives back what would now wait too long, and all that was sent from
  // `dropping` on. Returns this node's own part of that.
  using OwnChunks = std::vector<std::pair<Offset, Slice>>;
  OwnChunks on_collapse(std::optional<Instant> dropping, Instant now);
  // For a moment after a collapse, origins should count it as slower by this much, and look elsewhere.
  Duration penalty(Instant now) const;

  bool has_train() const { return express_.has_train() || !queue_.empty() || fan_out_.is_in_round(); }
  bool is_in_round() const { return fan_out_.is_in_round(); }
  std::optional<Train> next_train(Instant now);
  void poll(Instant now);
  Instant next_deadline() const;

  RelayState state(Instant now) const;
  // By origin: the first offset that is still to be sent, or kOffsetMax.
  std::vector<Offset> first_unsent() const;
  const Policer& policer() const { return policer_; }
  std::size_t memory() const {
    return queued_bytes_ + gone_bytes_ + (queue_.size() + express_.size()) * (kEntryBytes + kNodeBytes) +
           gone_.size() * kEntryBytes;
  }

 private:
  static constexpr std::size_t kEntryBytes = 128;  // what an entry costs besides its bytes
  static constexpr std::size_t kNodeBytes = 48;    // and its place in the queue
  using Entry = QueuedChunk;

  void find_served_first();
  void enqueue(Entry entry, Instant now);
  Duration queue() const {
    return capacity_.time_for(static_cast<double>(queued_bytes_) - fan_out_.bytes_done());
  }
  // The fan-out of one datagram.
  Duration step() const { return capacity_.time_for(context_.datagram_payload()); }
  bool is_slower_than_retry(MemberId origin) const;
  void dequeue(const Entry& entry);
  Policer::Queue queue_for_policer() const;
  RelayReceipt receipt_for(ReceiveWindow& client, Instant now);
  Train with_receipt(Train train, Instant now);
  Instant receipt_due(const ReceiveWindow& client) const;
  void begin_round(Instant now);
  void end_round(Instant now);
  bool is_shedding(Instant now) const;
  void remember(Entry entry, Instant now);
  void forget_gone(Instant before);
  void give_back(Entry& entry, OwnChunks& own);
  void withdraw(Entry& entry, OwnChunks& own);

  const Context& context_;
  Outbox& outbox_;
  FanOut fan_out_;
  ExpressLane express_;
  ServedFirst served_first_;
  Rate capacity_ = kUnlimited;
  bool for_others_ = false;

  RelayQueue queue_;
  std::size_t queued_bytes_ = 0;
  Duration queue_common_ = context_.timing.relay_queue_target();
  measure::Meter taken_{1s};
  Instant stated_ = kLongAgo;  // in the present round

  // What has lately left, with the bytes only if they are our own.
  std::deque<Entry> gone_;
  std::size_t gone_bytes_ = 0;
  Instant collapsed_ = kLongAgo;

  std::map<MemberId, ReceiveWindow> clients_;
  Policer policer_;
  Instant receipts_due_ = kNever;
};

}  // namespace tallyrun::multicast
