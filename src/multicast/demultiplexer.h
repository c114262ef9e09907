// Reads datagrams, and hands each frame to the part that it concerns.
#pragma once

#include "multicast/controller.h"
#include "multicast/wire/splicer.h"

namespace tallyrun::multicast {

class Demultiplexer {
 public:
  Demultiplexer(Parts& parts, Controller& controller)
      : parts_{parts}, context_{parts.context}, controller_{controller} {}

  void on_datagram(const Arrival& arrival, Instant now);
  void on_burst(const Burst& burst, Instant now);
  // The datagrams of a train are held until it ends, or until this.
  void flush(Instant now);
  Instant next_deadline() const { return splicer_.empty() ? kNever : kLongAgo; }

 private:
  bool is_peer(MemberId from) const { return context_.knows(from) && from != context_.self(); }
  void count(const Arrivals& arrivals, Instant now);
  void read_frames(MemberId from, ByteView frames, Instant arrived, Instant now);
  void on_chunks(MemberId from, const ChunkRun& run, Instant arrived, Instant now);
  void on_first_hops(const ChunkRun& run, Instant arrived, Instant now);
  void on_holdings(MemberId from, const Holdings& holdings, Instant now);
  void on_request(MemberId from, const Request& request, Instant now);
  void on_message(MemberId from, const ControlMessage& message, Instant now);
  void on_forwarded_repair(MemberId author, ByteView body, Instant now);
  void on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now);

  Parts& parts_;
  const Context& context_;
  Controller& controller_;
  Splicer splicer_;
};

}  // namespace tallyrun::multicast
