#pragma once

#include <sys/epoll.h>

#include <deque>
#include <vector>

#include "lab/wan/descriptor.h"
#include "lab/wan/egress.h"
#include "lab/wan/frame_pool.h"
#include "lab/wan/network.h"
#include "lab/wan/trunk.h"

namespace tallyrun::lab::wan {

// Hands each flight to its egress. Site i belongs to egress i modulo their number.
class Switch {
 public:
  explicit Switch(std::deque<Egress>& egresses) : egresses_{egresses}, by_egress_(egresses.size()) {}

  // Leaves `flights` empty.
  void hand_over(std::vector<Flight>& flights);

 private:
  std::deque<Egress>& egresses_;
  std::vector<std::vector<Flight>> by_egress_;
};

// Reads what some of the sites send, passes it through the network, and hands it to its egress or its host.
class Ingress {
 public:
  Ingress(Network& network, std::deque<Egress>& egresses, Trunk& trunk, FramePool& frames);

  void watch(std::size_t site, int device);
  void collect(Lateness& lateness);

 private:
  struct Port {
    std::size_t site;
    int device;
    // A device does not say when a packet was sent, only that it was after this.
    Instant empty_at;
    bool left_unread = false;
  };

  void drain(Port& port, Lateness& lateness);

  Network& network_;
  Switch switch_;
  Trunk& trunk_;
  FramePool& frames_;
  Descriptor poller_;
  Instant polled_at_ = Instant::clock::now();
  std::vector<Port> ports_;
  std::vector<epoll_event> ready_;
  std::vector<Flight> flights_;
};

}  // namespace tallyrun::lab::wan
