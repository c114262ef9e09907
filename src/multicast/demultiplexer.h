// Reads datagrams, and hands each frame to the part that it concerns.
#pragma once

#include "multicast/assembly/splicer.h"
#include "multicast/controller.h"

namespace tallyrun::multicast {

class Demultiplexer {
 public:
  Demultiplexer(Parts& parts, Controller& controller)
      : parts_{parts}, context_{parts.context}, controller_{controller} {}

  void on_datagram(const Arrival& arrival, Instant now);
  // The chunks of a train are held until it ends, or until this.
  void flush(Instant now);
  Instant next_deadline() const { return splicer_.empty() ? kNever : kLongAgo; }

 private:
  void on_chunk(const Arrival& arrival, const Chunk& chunk, Instant now);
  void on_holdings(MemberId from, const Holdings& holdings, Instant now);
  void on_request(MemberId from, const Request& request, Instant now);
  void on_message(MemberId from, const ControlMessage& message, Instant now);
  void on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now);

  Parts& parts_;
  const Context& context_;
  Controller& controller_;
  Splicer splicer_;
};

}  // namespace tallyrun::multicast
