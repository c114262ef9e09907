// What goes into the multicast, and what it asks its caller to do.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/datagram.h"
#include "base/ids.h"
#include "base/rate.h"
#include "multicast/interface/reassembly_buffer.h"

namespace tallyrun::multicast {

// Bytes of a stream that nobody has verified yet.
struct Extract {
  MemberId origin{};
  Offset offset = 0;
  Slice bytes;
  std::shared_ptr<ReassemblyBuffer> buffer;  // may be null

  // From any thread. If Arrivals had a storage, only the size of `bytes` may be used until then.
  const Slice& settled() const {
    if (buffer) buffer->settle();
    return bytes;
  }
};

// Asks for stored bytes of a stream, for a peer. To be answered with Multicast::on_read, always.
struct Read {
  std::uint64_t id = 0;
  MemberId origin{};
  Range range;
};

// What a peer gave to set_note or send_message. It is authentic, even if another member carried it,
// but it may be lost, repeated or late. Within one run of the sender, notes never go back in time,
// unless a hostile forwarder replays other runs in between.
struct PeerMessage {
  MemberId from{};
  Bytes text;
};

struct Actions {
  std::vector<Train> trains;
  // Whole blocks by their length prefix, in stream order, without waiting for verdicts on earlier ones.
  // Each is to be answered with accept, or voided by reject or seek.
  std::vector<Extract> candidates;
  // Answers to Multicast::refetch.
  std::vector<Extract> refetched;
  std::vector<Read> reads;
  std::vector<PeerMessage> notes;
  std::vector<PeerMessage> messages;
  // They are still running. Only one-off messages pass between them and this node.
  std::vector<MemberId> former_members_heard;
};

// What an origin may add to its stream.
struct Admission {
  // When the next block may be sealed. kNever: ask again after the next event.
  Instant opens_at;
  // Stop adding batches at this size. A first batch may be of any size.
  std::size_t block_bytes = 0;
  // While less than `block_bytes` waits, let the oldest batch wait this long for company.
  Duration linger{};
  // The rate to expect, for retry hints and for judging who cannot make a deadline.
  Rate rate;
};

}  // namespace tallyrun::multicast
