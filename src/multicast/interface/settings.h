#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <vector>

#include "base/ids.h"
#include "base/rate.h"
#include "base/version.h"

namespace tallyrun::multicast {

// What a host can spare for checking small batches, whose cost lies in their signatures.
struct Processor {
  Rate checks_per_core = kUnlimited;
  double cores = std::numeric_limits<double>::infinity();

  // A node takes one of those cores for each so much of its downlink.
  Rate checks_at(Rate downlink) const {
    return checks_per_core * std::clamp(downlink / Rate::megabits(2500), 1.0, cores);
  }
};

struct Settings {
  MemberId self{};
  // What the operator declared, in whole IP packets. Only where measuring starts; zero is "unknown".
  Rate uplink_hint;
  Rate downlink_hint;
  // The most plaintext in one datagram that is tried on any path, and what IP, UDP and the seal add to each.
  std::size_t datagram_bytes = 1449;
  std::size_t datagram_overhead = 51;
  // For all queues and partial blocks together. One block of `block_bytes_max` may come on top.
  std::size_t memory_bytes = 128 << 20;
  std::size_t block_bytes_max = 17 << 20;
  // Off, a node sends its whole stream to every peer itself: the baseline for comparisons.
  bool relaying = true;
  // The operator's cap on this origin's stream.
  Rate stream_rate_max = kUnlimited;
  // In a larger network only some members are hubs. The fault simulator lowers it, to have them among five.
  std::size_t all_hubs_up_to = 96;
  Version version;
  Processor processor;
};

// A secret that only this node and one peer know. It protects what a third member carries between them.
using PairKey = std::array<std::uint8_t, 16>;

// What the multicast needs to know of the roster.
struct Group {
  struct Member {
    MemberId id{};
    double weight = 1;
    bool votes = true;
  };
  std::vector<Member> members;   // including this node
  std::size_t quorum = 0;        // of the voters, for a commit
  std::vector<MemberId> former;  // those who left: what any member holds of their streams, all still get
  // No receiver slows the network below this. Zero is the default of planning/receiver_floor.h.
  Rate receiver_floor;
  // Draws some of a large network's hubs. The same for all members, and no member's to choose.
  std::uint64_t lot = 0;
  // Called at most once for each peer and group, and only when needed.
  std::function<PairKey(MemberId peer)> pair_key;

  // The largest number that is fewer than a third of the members. Among any more, one is taken to be honest.
  std::size_t hostile_max() const { return members.empty() ? 0 : (members.size() - 1) / 3; }
};

}  // namespace tallyrun::multicast
