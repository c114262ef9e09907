// One site's way to the others:  uplink -> core (a path for each pair) -> downlink -> socket.
#pragma once

#include <deque>

#include "base/random.h"
#include "scenario/loss.h"
#include "scenario/scenario.h"
#include "sim/flow/core.h"
#include "sim/flow/link.h"
#include "sim/flow/tally.h"

namespace tallyrun::sim::flow {

class Port {
 public:
  Port(const scenario::Scenario& scenario, std::size_t site, Core& core, std::uint64_t seed);

  // Takes on the links and paths that the scenario has in force.
  void follow_scenario(Duration now);
  // Passes the packets that leave the core in this window through the downlink.
  void begin_window(std::size_t worker);

  void send(std::size_t to, Packet packet, Duration now);

  // Duration::max() if nothing is on the downlink.
  Duration next_arrival() const;
  std::optional<Packet> receive(Duration now);
  // While nobody reads, the socket keeps what fits.
  void leave_unread(std::size_t socket_bytes_max, Duration now);

  const Link& uplink() const { return uplink_; }
  const Link& downlink() const { return downlink_; }
  Tally tally(Duration now) const;

 private:
  struct Path : scenario::Path {
    Link bottleneck{0s};
    scenario::LossChain losses;
    Duration last_arrival{};
  };

  // When a packet that enters the core at `now` reaches the far downlink; nothing if it is lost.
  std::optional<Duration> cross(Path& path, std::size_t bytes, Duration now);
  void pass_downlink(std::vector<Packet>& packets);

  const scenario::Scenario& scenario_;
  std::size_t site_;
  Core& core_;
  std::size_t worker_ = 0;
  Random random_;
  Link uplink_, downlink_;
  std::vector<Path> paths_;                  // by destination
  std::deque<std::vector<Packet>> in_core_;  // by window, from this one on
  std::deque<Packet> on_downlink_;
  std::deque<Packet> unread_;
  std::size_t unread_bytes_ = 0;
  Tally tally_;
};

}  // namespace tallyrun::sim::flow
