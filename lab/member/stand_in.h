// Stands in for one peer of the real node, and talks to nobody else. It has real keys and a real transport,
// and sends heartbeats, votes, echoes, receipts and repairs. What it receives it opens, counts and times, but
// does not store.
#pragma once

#include <atomic>

#include "lab/member/backpressure.h"
#include "lab/member/custodian.h"
#include "lab/member/replica.h"
#include "lab/member/voter.h"
#include "measure/path.h"
#include "multicast/relay/receive_window.h"
#include "multicast/wire/train_builder.h"
#include "net/transport.h"

namespace tallyrun::lab::member {

inline constexpr std::size_t kMtu = 1500;

// What all stand-ins share.
struct Commons {
  Rate link;
  std::size_t coalesced_max = 0;  // datagrams that reach the node in one read
  Replica replica;
  std::vector<std::unique_ptr<Stream>> streams;  // by member; the node's is null
  Backpressure backpressure;
};

// One thread calls it, except where it says otherwise.
class StandIn {
 public:
  // For any thread. Bytes are those of streams, unless they are on the wire.
  struct Totals {
    std::atomic<std::uint64_t> wire_bytes_received = 0, relayed_bytes = 0, fetched_bytes = 0;
    std::atomic<std::uint64_t> own_bytes = 0;  // of the node's stream
    std::atomic<std::uint64_t> first_hop_bytes = 0, repair_bytes_sent = 0;
    std::atomic<std::uint64_t> below_floor_bytes = 0, own_blocks_trimmed = 0;
    std::atomic<Instant> relay_sampled = kLongAgo;  // the `at` of the latest RelayDelay
    std::atomic<bool> ready = false;
  };
  struct RelayDelay {
    Instant at;
    Duration delay;
  };

  StandIn(const ledger::Roster& roster, Commons& commons, MemberId self, Rate demand,
          std::unique_ptr<net::Transport> transport);

  // Reads what has come, and answers it.
  void poll();
  void send(multicast::Leg leg, const Piece& piece);
  void request(MemberId origin, Range range);

  Rate demand() const { return heartbeat_.report.demand; }
  Stream& stream() { return *commons_.streams[index_of(self_)]; }
  // For any thread.
  Offset oldest_kept() const { return oldest_kept_; }
  Offset held_by_node() const { return held_by_node_; }
  const Totals& totals() const { return totals_; }
  // Of a sample of the chunks that the node relayed to this peer.
  const std::deque<RelayDelay>& relay_delays() const { return relay_delays_; }

 private:
  void on_datagram(const Arrival& arrival);
  void on_chunk(const multicast::Chunk& chunk, Instant arrived);
  void on_own_chunk(const multicast::Chunk& chunk, Instant arrived);
  void on_message(const multicast::ControlMessage& message);
  void serve(const multicast::Request& request);
  void send_heartbeat(Instant now);
  void send_votes(Instant now);
  void send_messages(const std::vector<Bytes>& bodies);
  void send_frames(const std::vector<multicast::Frame>& frames);
  void send_train(multicast::TrainBuilder& train);

  Commons& commons_;
  const MemberId self_;
  const std::size_t overhead_;
  const std::unique_ptr<net::Transport> transport_;
  Custodian custodian_;
  Voter voter_;
  measure::Path path_;
  multicast::ReceiveWindow relayed_;  // of the node's stream
  multicast::Heartbeat heartbeat_;
  Instant heartbeat_due_, votes_due_ = heartbeat_due_;
  bool owes_echo_ = false;
  multicast::SequenceNumber first_hops_ = 0;
  std::uint64_t chunks_ = 0;

  std::atomic<Offset> oldest_kept_ = 0, held_by_node_ = 0;
  Totals totals_;
  std::deque<RelayDelay> relay_delays_;
};

}  // namespace tallyrun::lab::member
