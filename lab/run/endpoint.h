#pragma once

#include "lab/load/connection.h"

namespace tallyrun::lab {

// The way from this process to one site's node.
struct Endpoint {
  std::size_t site = 0;
  sockaddr_in address{};
  std::function<wan::Descriptor()> open_socket = open_tcp_socket;

  Connection connect(Opener opener) const { return {open_socket(), address, std::move(opener)}; }
};

}  // namespace tallyrun::lab
