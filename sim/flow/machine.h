// A machine whose cores all the nodes share, as in the lab. Work that the cores cannot do at once stands in
// a queue, and a node that wakes waits about as long as that takes: often less, and now and then far more.
#pragma once

#include <cmath>
#include <set>

#include "base/random.h"
#include "base/time.h"
#include "scenario/stalls.h"

namespace tallyrun::sim::flow {

// What a node did in one turn.
struct Work {
  std::size_t trains_sent = 0, bytes_sent = 0, trains_received = 0, bytes_received = 0;
  std::size_t blocks = 0, batches = 0, hand_overs = 0, handshakes = 0;

  // Of all its threads, fitted to the lab's profiles in journal/one-host-controller.md.
  Duration cpu_time() const {
    constexpr Duration kTurn = 70us, kHandOver = 80us, kTrainSent = 8us, kTrainReceived = 6us;
    constexpr Duration kByteSent = 1ns, kByteReceived = 4ns;
    constexpr Duration kSignature = 60us, kStoring = 40us, kHandshake = 1ms;
    return kTurn + hand_overs * kHandOver + trains_sent * kTrainSent + trains_received * kTrainReceived +
           bytes_sent * kByteSent + bytes_received * kByteReceived + blocks * (kSignature + kStoring) +
           batches * kSignature + handshakes * kHandshake;
  }
};

class Machine {
 public:
  // `crowded`: what other programs add to the queue, whatever the nodes do.
  // `late`: the only sites that stall, unless it is empty.
  Machine(Duration crowded, scenario::Stalls stalls, std::set<std::size_t> late, std::uint64_t seed)
      : crowded_{crowded}, stalls_{stalls}, late_{std::move(late)}, seed_{seed} {}

  // Between windows. `used`: by all nodes, in the one that has ended.
  void end_window(Duration window, Duration used, double cores) {
    queue_ = std::max<Duration>(queue_ + scaled(used, 1 / cores) - window, 0s);
  }
  // When a node that wakes now gets a core.
  Duration runs_at(std::size_t site, Duration now, Random& random) const {
    if (const Duration mean = queue_ + crowded_; mean > 0s)
      now += scaled(mean, -std::log1p(-random.fraction()));
    if (!stalls_.happen() || !(late_.empty() || late_.contains(site))) return now;
    const Duration stall = stalls_.begin(seed_, site, now);
    return stall <= now ? stall + stalls_.length : now;
  }

 private:
  Duration crowded_, queue_{};
  scenario::Stalls stalls_;
  std::set<std::size_t> late_;
  std::uint64_t seed_;
};

}  // namespace tallyrun::sim::flow
