// Serves connections in turns of a millisecond or so.
//
// It never waits for a socket. That spares the nodes the cost of waking it, and every turn proves that the
// quiet sockets were still empty, which is the lower end of a Sighting.
#pragma once

#include <sys/epoll.h>

#include "lab/load/connection.h"
#include "lab/wan/ticker.h"

namespace tallyrun::lab {

class Loop {
 public:
  // Done before its connection may speak, connected or not. Says when it next has something to send.
  using Chore = std::function<Moment(Moment now)>;

  Loop(Clock clock, Duration turn, std::size_t threads_max = 1)
      : clock_{clock}, turn_{turn}, threads_max_{threads_max} {}

  // Before start().
  void add(Connection connection, Chore chore = {});
  void start();
  // Near 1, the clients and not the nodes may have set the pace.
  double busy_share_max() const { return ticker_->busy_share_max(); }

 private:
  struct Client {
    Connection connection;
    Chore chore;
    Moment read_in = Moment::min();  // the last turn in which it was readable
  };
  // One thread serves it at a time.
  struct Shard {
    wan::Descriptor poller{::epoll_create1(EPOLL_CLOEXEC)};
    std::vector<Client> clients;
    std::vector<Moment> due;  // for each client; apart, since most turns look at nothing else
    std::vector<epoll_event> events;
    Moment polled_at = Moment::min();
  };

  // Whether there is probably more to do at once.
  bool serve(Shard& shard) const;
  bool read(Shard& shard) const;
  bool write(Shard& shard) const;

  const Clock clock_;
  const Duration turn_;
  const std::size_t threads_max_;
  std::size_t added_ = 0;
  std::deque<Shard> shards_;
  std::optional<wan::Ticker> ticker_;
};

}  // namespace tallyrun::lab
