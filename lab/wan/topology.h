#pragma once

#include <netinet/in.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/rate.h"
#include "base/time.h"

namespace tallyrun::lab::wan {

// Rates count whole IP packets.
struct Access {
  Rate uplink;
  Rate downlink;
  std::size_t mtu = SIZE_MAX;  // Larger packets to or from the site vanish in the core.
};

// Which sites are on which host. Without hosts, all are on this one.
struct Placement {
  std::vector<sockaddr_in> hosts;  // Where their emulators listen. They trust each other.
  std::size_t own_host = 0;
  std::vector<std::size_t> host_of_site;

  bool is_here(std::size_t site) const { return hosts.empty() || host_of_site[site] == own_host; }
};

// The network as it is at the start.
struct Topology {
  std::vector<Access> sites;
  std::function<Duration(std::size_t from, std::size_t to)> one_way_delay;
  int mtu = 1500;
  Duration buffer = 50ms;                // Of each drop-tail queue, at its current rate.
  double loss = 0;                       // The chance, from 0 to 1, that the core loses a packet.
  double loss_burst = 1;                 // The mean number of packets in a run of losses.
  Duration jitter{};                     // The most extra delay in the core.
  bool jitter_in_order = false;          // A packet also waits for those before it on its path.
  std::size_t coalesced_max = SIZE_MAX;  // Segments that reach a site in one frame.
  std::uint64_t seed = 1;
  Placement placement;
};

}  // namespace tallyrun::lab::wan
