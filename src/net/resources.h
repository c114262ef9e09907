#pragma once

#include <cstddef>

namespace tallyrun::net {

// What a transport may use.
struct Resources {
  std::size_t socket_buffer_bytes = 4 << 20;  // of all sockets, if the peers are alike
  // That open datagrams, each from a socket of its own. With none, the caller's thread does.
  std::size_t threads = 0;
  bool threads_seal = true;           // or the caller's does
  std::size_t queue_bytes = 8 << 20;  // between those threads and the caller, each way

  bool operator==(const Resources&) const = default;
};

}  // namespace tallyrun::net
