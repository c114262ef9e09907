#pragma once

#include <cstddef>

namespace tallyrun::net {

// What a transport may use.
struct Resources {
  std::size_t socket_buffer_bytes = 4 << 20;  // of all sockets, if the peers are alike
  // That open and seal datagrams. There are as many sockets. With none, the caller's thread does.
  std::size_t threads = 0;
  bool threads_follow_load = false;   // or all of them run, however little there is to do
  std::size_t queue_bytes = 8 << 20;  // between those threads and the caller, each way

  bool operator==(const Resources&) const = default;
};

}  // namespace tallyrun::net
