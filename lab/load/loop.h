// A thread that serves some connections in turns of a millisecond.
//
// It never waits for a socket. That spares the nodes the cost of waking it, and every turn proves that the
// quiet sockets were still empty, which is the lower end of a Sighting.
#pragma once

#include <atomic>
#include <thread>

#include "lab/load/connection.h"

namespace tallyrun::lab {

class Loop {
 public:
  Loop(Clock clock, Duration turn) : clock_{clock}, turn_{turn} {}

  // Before start(). The chore is done in every turn, connected or not.
  void add(Connection connection, std::function<void(Moment)> chore = {});
  void start();
  // Near 1, the clients and not the nodes may have set the pace.
  double busy_share_max() const { return busy_share_max_; }

 private:
  struct Client {
    Connection connection;
    std::function<void(Moment)> chore;
    bool readable = false;
  };
  void run(const std::stop_token& stop);
  // Whether there is probably more to do at once.
  bool serve(Moment begun, MutableByteView buffer);

  Clock clock_;
  Duration turn_;
  std::vector<Client> clients_;
  std::atomic<double> busy_share_max_ = 0;  // in any second
  std::jthread thread_;
};

}  // namespace tallyrun::lab
