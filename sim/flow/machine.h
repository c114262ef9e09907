// A machine whose cores all the nodes share, as in the lab. Work that the cores cannot do at once stands in
// a queue, and a node that wakes waits about as long as that takes: often less, and now and then far more.
#pragma once

#include <cmath>

#include "base/random.h"
#include "base/time.h"

namespace tallyrun::sim::flow {

// What a node did in one turn.
struct Work {
  std::size_t trains_sent = 0, bytes_sent = 0, bytes_received = 0, blocks = 0, batches = 0;

  // Of all its threads, fitted to the lab's profiles in journal/host-backpressure.md.
  Duration cpu_time() const {
    constexpr Duration kTurn = 150us, kTrain = 16us, kSignature = 60us, kStoring = 40us;
    constexpr Duration kByteSent = 2ns, kByteReceived = 8ns;
    return kTurn + trains_sent * kTrain + bytes_sent * kByteSent + bytes_received * kByteReceived +
           blocks * (kSignature + kStoring) + batches * kSignature;
  }
};

class Machine {
 public:
  explicit Machine(double cores) : cores_{cores} {}

  // Between windows. `used`: by all nodes, in the one that has ended.
  void end_window(Duration window, Duration used) {
    queue_ = std::max<Duration>(queue_ + scaled(used, 1 / cores_) - window, 0s);
  }
  Duration wait_for_core(Random& random) const {
    return queue_ == 0s ? 0s : scaled(queue_, -std::log1p(-random.fraction()));
  }

 private:
  double cores_;
  Duration queue_{};
};

}  // namespace tallyrun::sim::flow
