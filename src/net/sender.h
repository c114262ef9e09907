// Shares the peers out among sealers. A peer stays with one, so its datagrams keep their order although no
// thread ever waits for another.
#pragma once

#include "net/sealer.h"
#include "net/socket_group.h"

namespace tallyrun::net {

class Sender {
 public:
  Sender(MemberId self, const SocketGroup& sockets, Counters& counters, Complain complain);

  // With no threads, the caller's does the work. Beyond `queue_bytes`, flush waits for the threads.
  // Call it before anything is added, and again at any time.
  void set_threads(std::size_t threads, std::size_t queue_bytes);

  // As Sealer's. One thread makes all calls.
  void add(const Way& way, const LazyBytes& datagrams, std::size_t size);
  void flush();

 private:
  const MemberId self_;
  const SocketGroup& sockets_;
  Counters& counters_;
  const Complain complain_;
  std::deque<Sealer> sealers_;
};

}  // namespace tallyrun::net
