#include "sim/flow/host.h"

#include <algorithm>

#include "engine/memory_limit.h"

namespace tallyrun::sim::flow {
namespace {

using scenario::Action;

constexpr std::size_t kSocketBytes = 4 << 20;
constexpr Duration kReplicaSyncPeriod = 1s;
constexpr Duration kTurnTime = 200us;

Duration next_of(const std::vector<Duration>& times, std::size_t done) {
  return done < times.size() ? times[done] : Duration::max();
}

// How much of the others' recent history the node must fetch again. Nothing: the event is no crash.
std::optional<Duration> span_lost_by(const scenario::Event& event, const scenario::Scenario& scenario) {
  switch (event.action) {
    case Action::kKill:
      return 0s;
    case Action::kPowerLoss:
      return kReplicaSyncPeriod;
    case Action::kWipe:
    case Action::kFailover:
      return scenario.retention;
    case Action::kRollback:
      return event.age;
    default:
      return std::nullopt;
  }
}

multicast::Group group_of(const World& world, std::size_t self) {
  multicast::Group group{.quorum = world.configuration.quorum};
  for (const scenario::Site& site : world.scenario.sites) {
    group.members.push_back({member_at(group.members.size()), site.weight, /*votes=*/false});
  }
  for (const MemberId voter : world.configuration.voters) group.members[index_of(voter)].votes = true;
  group.pair_key = [self](MemberId peer) {
    Random random{std::min(self, index_of(peer)) << 16 | std::max(self, index_of(peer))};
    return std::bit_cast<multicast::PairKey>(std::array{random.next(), random.next()});
  };
  return group;
}

// What the daemon gives the multicast by default.
std::size_t memory_for(Rate uplink, Rate downlink) {
  return engine::default_queue_memory(std::max(uplink, downlink)) / 100 * engine::kMulticastMemoryPercent;
}

}  // namespace

Host::Host(World& world, std::size_t site, std::uint64_t seed)
    : world_{world},
      site_{site},
      random_{seed},
      port_{world.scenario, site, world.core, random_.next()},
      seals_{world.scenario, site},
      origin_{world.streams[site], world.scenario.deadline},
      votes_{world.configuration, site, world.streams.size()},
      replica_{world.streams, site, votes_},
      observer_{site, world.streams.size()} {
  if (world.is_ordered) ordering_.emplace(world.configuration, world.streams, site, votes_, origin_);
  start(0s);
}

void Host::run_window(std::size_t worker) {
  port_.begin_window(worker);
  const Duration end = world_.core.window_end();
  while (true) {
    const Duration turn_at = next_of(world_.turning_points, turns_taken_);
    const Duration sample_at = next_of(world_.sample_times, samples_.size());
    const Duration now = std::min({turn_at, sample_at, next_wake(), end});
    if (!node_ || paused_) port_.leave_unread(node_ ? kSocketBytes : 0, now);
    if (now == end) return;
    if (now == sample_at) {
      take_sample(now);
    } else if (now == turn_at) {
      follow_scenario(now);
    } else {
      wake(now);
    }
  }
}

Duration Host::next_wake() const {
  if (!node_ || paused_) return Duration::max();
  return std::max(wake_earliest_,
                  std::min({std::max(gather_until_, port_.next_arrival()), node_deadline_,
                            origin_.next_deadline(), replica_.next_deadline(), votes_.next_deadline(),
                            ordering_ ? ordering_->next_deadline() : Duration::max()}));
}

void Host::wake(Duration now) {
  if (!std::exchange(has_core_, true)) {
    wake_earliest_ = world_.machine.runs_at(site_, now, random_);
    if (wake_earliest_ > now) return;
  }
  has_core_ = false;
  Node& node = *node_;
  Work work;
  port_.leave_unread(kSocketBytes, now);
  std::optional<std::uint32_t> sender;
  while (const std::optional<Packet> packet = port_.receive(now)) {
    work.trains_received += std::exchange(sender, packet->from) != packet->from ? 1 : 0;
    work.bytes_received += packet->bytes();
    const std::optional<int> missed = seals_.open(*packet, now);
    if (!missed) continue;
    node.multicast.on_datagram(
        {member_at(packet->from), packet->datagram.view(), node.at(packet->at), *missed}, node.at(now));
  }
  replica_.run(node, now);
  origin_.run(node, now);
  while (blocks_saved_ < world_.streams[site_].blocks().size()) votes_.on_stored(site_, ++blocks_saved_);
  votes_.run(node, now);

  const multicast::Actions actions = node.multicast.poll(node.at(now));
  for (const Train& train : actions.trains) {
    send(train, now);
    work.bytes_sent += train.datagrams.size();
  }
  for (const multicast::Extract& candidate : actions.candidates)
    work.batches += replica_.check(candidate, now);
  for (const multicast::Read& read : actions.reads) replica_.read(read, now);
  votes_.on_votes(node, actions.votes, now);
  votes_.run(node, now);
  if (ordering_) {
    ordering_->on_echoes(actions.messages, node.at(now));
    ordering_->run(node, now);
  }

  observer_.glance(node, now);
  node_deadline_ = node.time_of(node.multicast.next_deadline());
  const multicast::Pace& pace = node.multicast.pace();
  wake_earliest_ = std::max(now + kTurnTime, node.time_of(pace.turn_until));
  gather_until_ = node.time_of(pace.gather_until);
  work.trains_sent = actions.trains.size();
  work.blocks = actions.candidates.size();
  // To the thread that stores, and to the subscriber's.
  work.hand_overs = actions.reads.size() + (actions.candidates.empty() ? 0 : 2);
  work.handshakes = seals_.take_handshakes();
  cpu_time_ += work.cpu_time();
  tally_.add(kTurns, 1);
  tally_.add(kHandshakes, work.handshakes);
  tally_.add(kCpuSeconds, to_seconds(work.cpu_time()));
  follow_traffic(work, now);
}

void Host::follow_traffic(const Work& work, Duration now) {
  const bool uplink_grew = uplink_->on_carried(bytes_sent_ += work.bytes_sent, node_->at(now));
  if (downlink_->on_carried(bytes_received_ += work.bytes_received, node_->at(now)) || uplink_grew)
    node_->multicast.set_memory(memory_for(uplink_->rate(), downlink_->rate()));
}

void Host::send(const Train& train, Duration now) {
  const std::size_t to = index_of(train.to);
  for (std::size_t index = 0; index < train.count(); ++index) {
    Slice datagram = train.datagram(index);
    const std::size_t size = datagram.size();
    if (std::optional<Packet> packet = seals_.seal(to, std::move(datagram), now)) {
      port_.send(to, std::move(*packet), now);
    } else {
      tally_.add(kDroppedWithoutKeys, size + kPacketOverhead);
    }
  }
}

void Host::follow_scenario(Duration now) {
  ++turns_taken_;
  port_.follow_scenario(now);
  origin_.set_sync_delay(world_.scenario.sync_delay_at(site_, now));
  wake_earliest_ = std::max(wake_earliest_, now);
  paused_ = false;
  bool down = false;
  for (const scenario::Event& event : world_.scenario.events) {
    if (std::ranges::find(event.sites, site_) == event.sites.end()) continue;
    const std::optional<Duration> lost_span = span_lost_by(event, world_.scenario);
    if (lost_span && event.begin == now) crash(*lost_span, now);
    down |= lost_span && event.active_at(now);
    paused_ |= event.action == Action::kPause && event.active_at(now);
  }
  if (!down && !node_) start(now);
}

void Host::start(Duration now) {
  const scenario::Scenario& scenario = world_.scenario;
  uplink_.emplace(scenario.sites[site_].declared_uplink, engine::kUndeclaredLinkMax);
  downlink_.emplace(scenario.sites[site_].declared_downlink, engine::kUndeclaredLinkMax);
  const multicast::Settings settings{.self = member_at(site_),
                                     .uplink_hint = scenario.sites[site_].declared_uplink,
                                     .downlink_hint = scenario.sites[site_].declared_downlink,
                                     .datagram_bytes = scenario.network.mtu - kPacketOverhead,
                                     .datagram_overhead = kPacketOverhead,
                                     .memory_bytes = memory_for(uplink_->rate(), downlink_->rate()),
                                     .relaying = world_.relaying};
  const multicast::Group group = group_of(world_, site_);
  node_ = std::make_unique<Node>(settings, group, random_.next(), now);
  seals_.restart(now);
  replica_.start(*node_, now);
  node_->multicast.set_awaits_votes(world_.awaits_commits || group.members[site_].votes);
  votes_.start(*node_, group.pair_key, replica_.held());
  if (ordering_) ordering_->start(now);
  node_deadline_ = now;
  wake_earliest_ = now + random_.up_to(kTurnTime);
}

void Host::crash(Duration lost_span, Duration now) {
  if (node_) observer_.before_crash(*node_, now);
  node_.reset();
  origin_.crash();
  replica_.crash(now - lost_span);
}

void Host::take_sample(Duration now) {
  Sample sample{tally(now), port_.uplink().queue(now), port_.downlink().queue(world_.core.window_end())};
  observer_.complete(sample, node_.get(), now);
  samples_.push_back(sample);
}

Tally Host::tally(Duration now) const {
  Tally tally = tally_ + port_.tally(now) + replica_.tally();
  tally.add(kSavedBytes, origin_.saved_bytes());
  return tally;
}

SiteRecord Host::record() const {
  const Stream& stream = world_.streams[site_];
  SiteRecord record{.offers = {stream.offers().begin(), stream.offers().end()},
                    .blocks = {stream.blocks().begin(), stream.blocks().end()},
                    .samples = samples_,
                    .at_end = tally(world_.core.window_end())};
  for (std::size_t origin = 0; origin < world_.streams.size(); ++origin) {
    record.accepted_at.push_back(replica_.accepted_at(origin));
    record.committed_at.push_back(votes_.committed_at(origin));
    if (ordering_) record.ordered_at.push_back(ordering_->ordered_at(origin));
  }
  return record;
}

}  // namespace tallyrun::sim::flow
