// Takes cores away from the nodes for a while. The lab's own threads keep them all.
#pragma once

#include <deque>
#include <stop_token>

#include "lab/run/host.h"

namespace tallyrun::lab {

struct Confinement {
  int cores = 0;  // that are left to all nodes together
  Duration after{}, lasts{};

  // How many the kernel says that each node may use: before, during and after.
  using Cores = std::vector<std::vector<int>>;
  Cores play(std::deque<Host>& hosts, Instant scored_from, const std::stop_token& stop) const;
};

}  // namespace tallyrun::lab
