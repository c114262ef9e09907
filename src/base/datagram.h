// What passes between the protocol and the network.
#pragma once

#include "base/ids.h"
#include "base/lazy_bytes.h"
#include "base/time.h"

namespace tallyrun {

// An opened datagram. Its bytes need to live only for the call.
struct Arrival {
  MemberId from{};
  ByteView datagram;
  // When it reached this machine (the kernel's timestamp), which may be well before it is handled.
  Instant at;
  // The change in how many of the sender's datagrams are missing, by the seal's counter:
  // k after a gap of k, and -1 for a late one that fills a gap.
  int missed = 0;
};

// Datagrams to seal and send to one peer now, in order. They lie back to back.
// Without keys for the peer: get some, and drop the train.
struct Train {
  MemberId to{};
  LazyBytes datagrams;
  std::size_t datagram_bytes = 0;  // of each but the last, which may be shorter

  std::size_t count() const { return (datagrams.size() + datagram_bytes - 1) / datagram_bytes; }
  Slice datagram(std::size_t index) const {
    const std::size_t begin = index * datagram_bytes;
    return datagrams.slice().part(begin, std::min(datagram_bytes, datagrams.size() - begin));
  }
};

}  // namespace tallyrun
