#pragma once

#include "net/session.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

// Where one of a member's addresses leads. A name's endpoints share a rank.
struct Listed {
  Endpoint endpoint;
  std::size_t rank = 0;  // its place in the roster's list

  bool operator==(const Listed&) const = default;
};

// A source port other than the one that the node listens on. Nothing is ever sent to it, so nobody reads it.
struct SparePort {
  asio::ip::address address;
  std::unique_ptr<UdpSocket> socket;
};

// One way to send to a peer. The way back is the peer's own choice.
struct Route {
  Endpoint to;
  std::shared_ptr<const SparePort> from;  // null: the port that the node listens on

  bool operator==(const Route&) const = default;
};

// How to send one train.
struct Way {
  std::shared_ptr<Session> session;
  Route route;
  bool acknowledges = false;
};

}  // namespace tallyrun::net
