// What every part of the multicast may read: the settings, the peers, the timing and this node's own report.
// The parts hold it as const. They return what they decide, or put it into the Outbox.
#pragma once

#include "multicast/interface/settings.h"
#include "multicast/state/peer.h"
#include "multicast/state/timing.h"
#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {

struct Context {
  explicit Context(const Settings& chosen) : settings{chosen} {}

  Settings settings;  // only its memory ever changes
  Group group;
  std::size_t voters = 0;
  Timing timing;
  // This node's own report, as of the last plan.
  Report report;

  // Indexed by member, with holes. This node has an entry too, which is never live.
  std::vector<Peer> peers;
  // The peers that datagrams reach both ways, nearest first, as of the last plan.
  std::vector<MemberId> neighbours;
  // Some, but under half, of the live members with which this node should have a direct path.
  bool reaches_few = false;
  // From planning/atlas.h, as of the last plan: the voters that our relay serves first, and by member, how
  // long a commit takes from its relay. Either may be empty.
  std::vector<MemberId> pivots;
  std::vector<Duration> to_commit;
  // Plaintext in a datagram: what every path carries, and what most neighbours' do, as of the last plan.
  const std::size_t datagram_bytes_safe = datagram_bytes_within(measure::PathMtu::kBase);
  std::size_t datagram_bytes = datagram_bytes_safe;
  // The last time that this process did not run.
  Instant stalled_at = kLongAgo;
  Duration stalled_for{};

  void set_group(Group next) {
    group = std::move(next);
    voters = std::ranges::count(group.members, true, &Group::Member::votes);
    for (Peer& known : peers) known.in_group = false;
    const auto entry = [&](MemberId member) -> Peer& {
      while (peers.size() <= index_of(member)) peers.push_back({{}, {}, {}, member_at(peers.size())});
      return peer(member);
    };
    entry(self());
    for (const MemberId member : group.former) entry(member);
    // If many went first, they would only queue behind each other.
    const bool few_vote =
        4 * std::ranges::count(group.members, true, &Group::Member::votes) <= std::ssize(group.members);
    for (const Group::Member& member : group.members) {
      entry(member.id).in_group = true;
      entry(member.id).weight = member.weight;
      entry(member.id).votes = member.votes;
      entry(member.id).is_served_first = member.votes && few_vote;
    }
  }

  MemberId self() const { return settings.self; }
  bool knows(MemberId member) const { return index_of(member) < peers.size() && peer(member).in_group; }
  Peer& peer(MemberId member) { return peers[index_of(member)]; }
  const Peer& peer(MemberId member) const { return peers[index_of(member)]; }

  // Without the time for which this process did not run, since a peer could not be heard in it.
  Duration waking_time_since(Instant then, Instant now) const {
    return now - then - (then <= stalled_at ? stalled_for : 0s);
  }
  bool is_live(const Peer& peer, Instant now) const {
    return peer.in_group && waking_time_since(peer.reported, now) <
                                (peer.in_lull ? timing.liveness_in_lull() : timing.liveness());
  }
  bool is_direct(const Peer& peer, Instant now) const {
    return peer.in_group &&
           waking_time_since(peer.path.confirmed(), now) < timing.liveness() + timing.heartbeat;
  }
  // A majority, or the voters that a commit takes. Otherwise it is this node that is cut off.
  bool hears_enough(Instant now) const {
    std::size_t members = 0, voters = 0;
    for (const Group::Member& member : group.members) {
      if (member.id != self() && !is_live(peer(member.id), now)) continue;
      ++members;
      voters += member.votes ? 1 : 0;
    }
    return 2 * members > group.members.size() || (group.quorum > 0 && voters >= group.quorum);
  }

  // For what only neighbours can tell. In a large network they are the hubs.
  std::size_t hostile_neighbours_max() const { return neighbours.size() / 3; }
  // A member's word counts only about itself. For anything else, this is the rule: the largest `figure(peer)`
  // that more live members reach than may be lying, so that an honest one stands behind it.
  template <typename Figure>
  auto vouched(Figure figure, Instant now) const {
    const std::size_t liars = group.hostile_max();
    std::vector<std::decay_t<std::invoke_result_t<Figure, const Peer&>>> figures(liars + 1);
    for (const Peer& peer : peers) {
      if (is_live(peer, now)) figures.push_back(std::invoke(figure, peer));
    }
    std::ranges::nth_element(figures, figures.begin() + static_cast<std::ptrdiff_t>(liars), std::greater{});
    return figures[liars];
  }

  std::size_t datagram_bytes_within(std::size_t mtu) const {
    return std::min(settings.datagram_bytes, mtu - settings.datagram_overhead);
  }
  std::size_t datagram_bytes_to(MemberId member) const {
    if (member == self()) return datagram_bytes;
    return datagram_bytes_within(std::min(peer(member).mtu.value(), peer(member).mtu_useful));
  }
  // Stream bytes in a usual datagram, and their part of what it costs on a link.
  static constexpr double kChunkHeaderBytes = 11;
  double datagram_payload() const { return static_cast<double>(datagram_bytes) - kChunkHeaderBytes; }
  double efficiency() const {
    return datagram_payload() / static_cast<double>(datagram_bytes + settings.datagram_overhead);
  }
  // A train's length, in datagrams of `size`, that holds about this many bytes.
  static std::size_t datagrams_for(double bytes, std::size_t size) {
    const auto most = static_cast<double>(std::max<std::size_t>(1, kTrainBytesMax / size));
    return static_cast<std::size_t>(
        std::clamp(bytes / (static_cast<double>(size) - kChunkHeaderBytes), 1.0, most));
  }

  // One block may come on top of the memory limit, so that a block of any size gets through. This is what is
  // left
  // of that allowance, after what the parts hold beyond their shares and what the refetcher holds.
  std::function<std::size_t()> allowance_left;
  // The memory limit, shared out. Receiving holds all streams until they are verified, so it gets most.
  std::size_t memory_for_receiving() const { return settings.memory_bytes / 16 * 11; }
  std::size_t memory_for_relaying() const { return settings.memory_bytes / 8; }
  std::size_t memory_for_repairs() const { return settings.memory_bytes / 16; }
  std::size_t memory_for_sending() const { return settings.memory_bytes / 8; }
  // Of one request, so that four can be served at once. The rest of a larger one is refused.
  std::size_t answer_bytes_max() const { return std::max(memory_for_repairs() / 4, datagram_bytes); }
  // Sending and relaying keep what has left, in case it must go again, while they hold less than this.
  std::size_t memory_to_spare() const { return std::min<std::size_t>(settings.memory_bytes / 16, 16 << 20); }
};

}  // namespace tallyrun::multicast
