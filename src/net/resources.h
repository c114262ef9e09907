#pragma once

#include <cstddef>

namespace tallyrun::net {

// What a transport may use.
struct Resources {
  std::size_t socket_buffer_bytes = 4 << 20;  // of all sockets, if the peers are alike
  // With none, the caller's thread does that work. Each opening thread has a socket of its own.
  std::size_t sealing_threads = 0, opening_threads = 0;
  std::size_t queue_bytes = 8 << 20;  // between those threads and the caller, each way

  bool operator==(const Resources&) const = default;
};

}  // namespace tallyrun::net
