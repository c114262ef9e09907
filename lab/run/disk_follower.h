// Follows the hosts' disks throughout a run, on a thread of its own, to record when each batch became
// durable, and how full they were.
#pragma once

#include <thread>

#include "lab/run/clients.h"
#include "lab/run/host.h"

namespace tallyrun::lab {

class DiskFollower {
 public:
  // Before the clients start: their producers must show which signatures to look for.
  DiskFollower(std::deque<Host>& hosts, Clients& clients);

  // Once the nodes are dead.
  void conclude(const Clock& clock, History& history);

 private:
  void follow(const std::stop_token& stop);

  std::deque<Host>& hosts_;
  std::vector<std::vector<std::uint64_t>> disk_bytes_{hosts_.size()};  // by site
  std::jthread thread_;
};

}  // namespace tallyrun::lab
