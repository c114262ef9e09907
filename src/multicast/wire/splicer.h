// Joins the chunks of a train back together, so that the protocol works once for each train and not for each
// of its datagrams. It needs none of the protocol's state, so it can run on the thread that opens them.
#pragma once

#include "absl/container/inlined_vector.h"
#include "base/buffer_pool.h"
#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {

// The count of some consecutive datagrams of one peer.
struct Arrivals {
  MemberId from{};
  Instant first_at, last_at;
  int missed = 0;  // as in the first one's Arrival
  std::size_t datagrams = 0, bytes = 0, datagram_largest = 0;

  static Arrivals of(const Arrival& one) {
    return {one.from, one.at, one.at, one.missed, 1, one.datagram.size(), one.datagram.size()};
  }
};

// And what they held.
struct Burst : Arrivals {
  absl::InlinedVector<ChunkRun, 1> runs;  // each keeps only its own bytes alive
  std::vector<Sent> announced;
  std::optional<RelayState> relay_state;  // the last
  // Each is the end of a datagram, from its first frame that is of another kind or malformed.
  std::vector<Bytes> unread;

  // The memory that it takes besides `bytes`.
  std::size_t overhead() const;
};

class Splicer {
 public:
  Splicer() = default;
  explicit Splicer(BufferPool pool) : pool_{std::move(pool)} {}

  // Whether it begins as those of a train of chunks do.
  static bool takes(ByteView datagram) { return begins_with_data(datagram); }

  bool empty() const { return burst_.datagrams == 0; }
  bool has_room_for(const Arrival& arrival) const;
  // No other datagram of this train is to be expected.
  bool is_full() const;
  // The datagram must last until the next call of one of the two below.
  void add(const Arrival& arrival);
  void keep_copy();
  Burst finish();

 private:
  bool add(const Frame& frame);
  bool continues_run(const Chunk& chunk) const;
  void end_run();

  BufferPool pool_;
  Burst burst_;
  // The run in progress. Its first part is `run_copied_`, and the others still lie in their datagrams.
  ChunkRun run_;
  std::size_t run_chunks_ = 0, run_bytes_ = 0;
  Bytes run_copied_;
  std::vector<ByteView> run_parts_{ByteView{}};
};

}  // namespace tallyrun::multicast
