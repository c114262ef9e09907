// What goes into the multicast, and what it asks its caller to do.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/rate.h"
#include "multicast/assembly/mould.h"

namespace tallyrun::multicast {

// An opened datagram. Its bytes need to live only for the call.
struct Arrival {
  MemberId from{};
  ByteView datagram;
  // When it reached this machine (the kernel's stamp), which may be well before it is handled.
  Instant at;
  // The change in how many of the sender's datagrams are missing, by the seal's counter:
  // k after a gap of k, and -1 for a late one that fills a gap.
  int missed = 0;
  // If not null, it holds the datagram, and may be kept in place of a copy. The caller bounds that memory.
  const Slice* storage = nullptr;
};

// Datagrams to seal and send to one peer now, in order. They lie back to back, and all but the last
// are exactly Settings::datagram_bytes long. Without keys for the peer: get some, and drop the train.
struct Train {
  MemberId to{};
  Slice datagrams;
};

// Bytes of a stream that nobody has verified yet.
struct Extract {
  MemberId origin{};
  Offset offset = 0;
  Slice bytes;
  std::shared_ptr<Mould> mould;  // may be null

  // From any thread. If Arrivals had a storage, only the size of `bytes` may be used until then.
  const Slice& settled() const {
    if (mould) mould->settle();
    return bytes;
  }
};

// Asks for stored bytes of a stream, for a peer. To be answered with Multicast::on_read, always.
struct Read {
  std::uint64_t id = 0;
  MemberId origin{};
  Range range;
};

// What a peer gave to set_note or send_letter. It is authentic, even if another member carried it,
// but it may be lost, repeated or late. Within one run of the sender, notes never go back in time,
// unless a hostile courier replays other runs in between.
struct Letter {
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
  std::vector<Letter> notes;
  std::vector<Letter> letters;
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
