// What the parts of the multicast share: the peers, the clock-like constants, and the ways out.
#pragma once

#include <map>

#include "base/random.h"
#include "multicast/interface/events.h"
#include "multicast/interface/settings.h"
#include "multicast/interface/status.h"
#include "multicast/state/peer.h"
#include "multicast/state/timing.h"
#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {

struct Context {
  Context(const Settings& chosen, std::uint64_t seed) : settings{chosen}, random{seed} {}

  const Settings settings;
  Group group;
  Timing timing;
  Random random;
  Counters counters;
  Actions actions;
  // This node's own report, as of the last plan.
  Report report;

  // Indexed by member, with holes. This node has an entry too, which is never live.
  std::vector<Peer> peers;
  // The peers that datagrams reach both ways, nearest first, as of the last plan.
  std::vector<MemberId> neighbours;
  // Some, but under half, of the live members with which this node should have a direct path.
  bool reaches_few = false;
  // It is a hub, and has had time to meet everyone.
  bool relays_for_others = false;
  // Control frames, which leave at the next poll, ahead of all data.
  std::map<MemberId, TrainBuilder> outbox;

  Duration downlink_queue{};
  // The size of the block that a byte of our own stream is usually in.
  double block_bytes_usual = 0;
  // The last time that this process did not run.
  Instant stalled_at = kLongAgo;
  Duration stalled_for{};

  MemberId self() const { return settings.self; }
  bool knows(MemberId member) const { return index_of(member) < peers.size() && peer(member).in_group; }
  Peer& peer(MemberId member) { return peers[index_of(member)]; }
  const Peer& peer(MemberId member) const { return peers[index_of(member)]; }

  // A peer is not to blame for our not listening.
  Duration waking_time_since(Instant then, Instant now) const {
    return now - then - (then <= stalled_at ? stalled_for : 0s);
  }
  bool is_live(const Peer& peer, Instant now) const {
    return peer.in_group && waking_time_since(peer.reported, now) < timing.liveness();
  }
  bool is_direct(const Peer& peer, Instant now) const {
    return peer.in_group &&
           waking_time_since(peer.path.confirmed(), now) < timing.liveness() + timing.heartbeat;
  }

  void send(MemberId to, const Frame& frame) {
    outbox.try_emplace(to, settings.datagram_bytes).first->second.add(frame);
  }

  // Whether to echo a probe or carry a control message for this peer. It gets a tenth of our uplink, or at
  // least enough for a few control messages to every member in each heartbeat.
  bool grants_favour(Peer& to, std::size_t bytes, Instant now) const {
    const Rate for_messages = Rate::of(400 * static_cast<double>(group.members.size()), timing.heartbeat);
    const bool granted = to.favours.spend(static_cast<double>(bytes),
                                          std::max(report.uplink / 10, for_messages), timing.liveness(), now);
    if (!granted) to.misconduct.on_excess_request(now);
    return granted;
  }

  // Stream bytes in a full datagram, and their part of what it costs on a link.
  static constexpr double kChunkHeaderBytes = 11;
  double datagram_payload() const { return static_cast<double>(settings.datagram_bytes) - kChunkHeaderBytes; }
  double efficiency() const {
    return datagram_payload() / static_cast<double>(settings.datagram_bytes + settings.datagram_overhead);
  }
  // A train's length, in datagrams, that holds about this many bytes.
  std::size_t datagrams_for(double bytes) const {
    const auto most = static_cast<double>(std::max<std::size_t>(1, kTrainBytesMax / settings.datagram_bytes));
    return static_cast<std::size_t>(std::clamp(bytes / datagram_payload(), 1.0, most));
  }

  // One block may come on top of the memory limit, so that one of any size gets through. This is what is left
  // of that allowance beside what the parts have beyond their shares, and all that mending has.
  std::function<std::size_t()> allowance_left;
  // The memory limit, shared out.
  std::size_t memory_for_receiving() const { return settings.memory_bytes / 16 * 11; }
  std::size_t memory_for_relaying() const { return settings.memory_bytes / 8; }
  std::size_t memory_for_repairs() const { return settings.memory_bytes / 16; }
  std::size_t memory_for_sending() const { return settings.memory_bytes / 8; }
  // Of one request. The rest of a larger one is refused.
  std::size_t answer_bytes_max() const { return std::max(memory_for_repairs() / 4, settings.datagram_bytes); }
  // Sending and relaying keep what has left, in case it must go again, while they hold less than this.
  std::size_t memory_to_spare() const { return std::min<std::size_t>(settings.memory_bytes / 16, 16 << 20); }
};

}  // namespace tallyrun::multicast
