// A thread that serves some connections in turns of a millisecond.
//
// It never waits for a socket. That spares the nodes the cost of waking it, and every turn proves that the
// quiet sockets were still empty, which is the lower end of a Sighting.
#pragma once

#include <thread>

#include "lab/load/connection.h"

namespace tallyrun::lab {

class Loop {
 public:
  Loop(Clock clock, Duration turn) : clock_{clock}, turn_{turn} {}

  // Before start(). The chore is done in every turn, connected or not.
  void add(Connection connection, std::function<void(Moment)> chore = {});
  void start();

 private:
  struct Client {
    Connection connection;
    std::function<void(Moment)> chore;
    bool readable = false;
  };
  void run(const std::stop_token& stop);

  Clock clock_;
  Duration turn_;
  std::vector<Client> clients_;
  std::jthread thread_;
};

}  // namespace tallyrun::lab
