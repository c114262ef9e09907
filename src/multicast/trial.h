// Other answers to three trade-offs, to be compared in the simulator. All off is the product.
#pragma once

namespace tallyrun::multicast {

struct Trial {
  // Which relay gets a chunk.
  bool proportional = false;  // shares follow spare capacity, over all members, whatever the distance
  bool round_robin = false;   // by turns, weighted by the grants, with no prediction of arrival
  bool fixed_turns = false;   // by turns, weighted by the shares alone

  // What makes up for a lost datagram.
  bool sender = false;        // whoever sent it is asked first
  bool twice = false;         // two rounds recall what was sent, not one
  bool parity = false;        // one datagram in seventeen, while loss is seen
  bool spare_parity = false;  // whenever the uplink would idle, while loss is seen

  // What makes up for a stalled relay, while the network has room.
  bool copy = false;   // as many blocks as fit go through two relays
  bool hedge = false;  // a second copy leaves as soon as one receipt is late
};

}  // namespace tallyrun::multicast
