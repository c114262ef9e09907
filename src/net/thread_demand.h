// How many threads the datagrams need just now. Each thread costs a wake-up every millisecond, with cold
// caches, however little it carries. So there are only as many as the work fills, and a light load is left to
// the thread that runs the protocol. See journal/threads-follow-the-load.md.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace tallyrun::net {

class ThreadDemand {
 public:
  static constexpr Duration kSpan = 40ms;  // the sockets hold several

  // What happened in one span.
  struct Load {
    std::size_t threads = 0;
    double threads_cores = 0, callers_cores = 0;
    bool stayed_behind = false;  // one of them never came to the end of its datagrams
  };
  // Returns the number wanted. It doubles while a backlog lasts, and is reviewed once a second.
  std::size_t follow(const Load& load);

 private:
  struct Review {
    int spans = 0;
    double threads_cores = 0, callers_cores = 0;
  };

  Review review_;
  bool was_behind_ = false;
};

}  // namespace tallyrun::net
