// The network as seen above the seal: a datagram is authentic, but may be lost, repeated, late or out of
// order.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/rate.h"
#include "sim/fault/dice.h"
#include "sim/fault/timeline.h"

namespace tallyrun::sim::fault {

struct Site {
  Rate uplink, downlink;
  Duration buffer{};    // of each link's drop-tail queue
  Duration distance{};  // from the middle of the world: a path's delay is the sum of its ends'
};

struct Weather {
  double loss = 0, duplication = 0;
  double straggling = 0;  // the chance that a datagram takes up to seconds longer
  Duration jitter{};
};

struct Datagram {
  MemberId from{}, to{};
  Slice bytes;
  int missed = 0;  // as in Arrival
  Moment sent_at{};
};

class Network {
 public:
  using Receiver = std::function<void(const Datagram&)>;

  Network(Timeline& timeline, Dice dice, std::vector<Site> sites, Receiver receiver);

  void send(MemberId from, MemberId to, Slice bytes);

  void set_weather(const Weather& weather) { weather_ = weather; }
  // One way. Cuts nest: the path is open again after as many mends.
  void cut(MemberId from, MemberId to) { ++path(from, to).cuts; }
  void mend(MemberId from, MemberId to) { --path(from, to).cuts; }
  bool is_open(MemberId from, MemberId to) { return path(from, to).cuts == 0; }

 private:
  struct Link {
    Moment free_at{};
    // When a packet that comes now has passed; nothing if the queue is full.
    std::optional<Moment> pass(Moment now, Duration length, Duration buffer);
  };
  struct Path {
    int cuts = 0;
    std::int64_t sent = 0, highest_arrived = 0;  // the seal's counter
  };

  Path& path(MemberId from, MemberId to) { return paths_[index_of(from) * sites_.size() + index_of(to)]; }
  void cross(Datagram datagram, std::int64_t counter, Moment start, bool copy);
  void descend(Datagram datagram, std::int64_t counter, bool copy);

  Timeline& timeline_;
  Dice dice_;
  std::vector<Site> sites_;
  Receiver receiver_;
  Weather weather_;
  std::vector<Link> uplinks_, downlinks_;
  std::vector<Path> paths_;
};

}  // namespace tallyrun::sim::fault
