// Sends a relay's queue to every receiver, in rounds. A round packs the head of the queue into full datagrams
// once, and sends that same train to each receiver, the farthest first. The datagrams are those of the
// narrowest path. The round is packed once more for each larger size that saves a datagram.
//
// Where datagrams get lost, a round also announces what the last one sent. A receiver then knows at once that
// a gap is a loss, and not a chunk on a slower way. In a very large network every round does so, since the
// news of a loss takes seconds there.
#pragma once

#include "base/random.h"
#include "multicast/interface/events.h"
#include "multicast/relay/relay_queue.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

class FanOut {
 public:
  enum class Audience { kServedFirst, kTheRest };

  FanOut(const Context& context, Random& random, Audience audience)
      : context_{context}, random_{random}, audience_{audience} {}

  // Unless `meets_everyone`, it keeps to the neighbours, and the others fetch from them: a key exchange with
  // each would cost far more. `losing`: our own uplink has lately dropped datagrams.
  void choose_receivers(bool meets_everyone, bool losing, const ServedFirst& served_first, Instant now);

  // Takes about `bytes` from the queue.
  void begin_round(RelayQueue& queue, double bytes, RelayState state);
  // For the rest of a round that lasts long.
  void restate(RelayState state);
  // The round's bytes, times the part of the receivers that have had them.
  double bytes_done() const;
  bool is_in_round() const { return turn_ < round_.receivers.size(); }
  // For the next receiver in the round. It may be empty.
  Train next_train();
  // Both return the round's chunks.
  std::vector<QueuedChunk> end_round(Instant now);
  std::vector<QueuedChunk> abandon_round();

  std::vector<QueuedChunk>& chunks() { return round_.chunks; }
  const std::vector<QueuedChunk>& chunks() const { return round_.chunks; }
  // If no other round has begun by then, an empty one is needed to announce the last.
  Instant announcement_due() const { return announcement_due_; }
  void put_off_announcement() { announcement_due_ = kNever; }

 private:
  struct Round {
    RelayState state;
    std::size_t bytes = 0;  // of the chunks
    std::vector<QueuedChunk> chunks;
    std::vector<Sent> announced;
    std::vector<Train> packings;  // each in datagrams of another size, the smallest first
    std::vector<MemberId> receivers;
  };

  std::size_t share_of(const QueuedChunk& chunk, const TrainBuilder& train, std::size_t datagrams,
                       std::size_t size) const;
  bool pack(RelayQueue& queue, std::size_t share, TrainBuilder& train, std::size_t datagrams);
  Train pack_again(std::size_t datagram_bytes, std::optional<MemberId> spared = {},
                   bool told_only = false) const;
  void announce(const Sent& sent);
  bool is_told_only(const Peer& receiver);
  bool is_for(MemberId receiver, const ServedFirst& served_first) const {
    return contains(served_first, receiver) == (audience_ == Audience::kServedFirst);
  }
  bool is_for(MemberId receiver, const QueuedChunk& chunk) const {
    return chunk.origin != receiver && is_for(receiver, chunk.served_first);
  }

  const Context& context_;
  Random& random_;
  const Audience audience_;
  std::vector<MemberId> receivers_;
  ServedFirst served_first_;
  bool announcing_ = false, sparing_flooded_ = false;
  Round round_;
  std::size_t turn_ = 0;
  std::vector<Sent> to_announce_;
  Instant announcement_due_ = kNever;
};

}  // namespace tallyrun::multicast
