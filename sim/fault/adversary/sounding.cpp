#include "sim/fault/adversary/sounding.h"

#include "sim/fault/oracle/progress.h"

namespace tallyrun::sim::fault {
namespace {

using namespace multicast;

// Well within any member's share of the smallest memory.
constexpr std::size_t kPayloadBytes = 100;
constexpr int kBatches = 5;
// A member may also start a stream afresh for reasons of its own, but not again and again.
constexpr int kLossesMax = 2;

template <typename Kind, typename Visit>
void for_each_frame(const Datagram& datagram, Visit visit) {
  for (Reader in{datagram.bytes.view()}; in.left() > 0;) {
    const std::optional<Frame> frame = read_frame(in);
    if (const Kind* wanted = frame ? std::get_if<Kind>(&*frame) : nullptr) visit(*wanted);
  }
}

// Honest, with one history, and delivered everywhere.
std::vector<Producer*> sound_producers(World& world) {
  std::vector<Producer*> producers;
  for (Producer& producer : world.producers) {
    const MemberId origin = producer.origin();
    const Stream& stream = world.chronicle.stream(origin);
    if (world.registry.is_member(origin) && world.machine(origin).is_up() &&
        !world.saboteur.is_hostile(origin) && !stream.has_branches() && !stream.may_fork() &&
        !world.oracle.first_hole(origin)) {
      producers.push_back(&producer);
    }
  }
  return producers;
}

// A member that has caught another altering, if only while two histories were about, ignores it for a while.
bool is_believed(World& world, MemberId sender, MemberId receiver) {
  if (world.saboteur.is_hostile(sender) || !world.machine(receiver).is_up()) return false;
  return std::ranges::none_of(world.machine(receiver).status().multicast.members,
                              [&](const MemberStatus& it) { return it.id == sender && it.false_chunks > 0; });
}

std::set<MemberId> members_that_fetch_twice(World& world, Producer& producer) {
  const MemberId origin = producer.origin();
  std::map<MemberId, std::vector<Range>> arrived;
  std::set<MemberId> members;
  world.wiretap.on_arrival = [&](const Datagram& datagram) {
    for_each_frame<Chunk>(datagram, [&](const Chunk& chunk) {
      if (chunk.origin == origin && !is_answer(chunk.leg) && is_believed(world, datagram.from, datagram.to))
        arrived[datagram.to].push_back(chunk.range());
    });
  };
  world.wiretap.on_departure = [&](const Datagram& datagram) {
    for_each_frame<Request>(datagram, [&](const Request& request) {
      const auto is_asked_for = [&](Range range) { return !range.within(request.range).empty(); };
      if (request.origin == origin && std::ranges::any_of(arrived[datagram.from], is_asked_for))
        members.insert(datagram.from);
    });
  };
  producer.produce_one(std::min(kPayloadBytes, world.setup.load.payload_bytes_max));
  world.run_for(1s);
  world.wiretap = {};
  return members;
}

// What an origin would get at the least without the hostile members, by its own demand and by what it has
// been told of the honest members' links. Half of each link is left for headers, heartbeats and headroom.
Rate fair_rate_least(World& world, MemberId origin, const Status& status) {
  const auto members = static_cast<double>(status.members.size());
  Rate uplinks, demand, narrowest = kUnlimited;
  for (const MemberStatus& member : status.members) {
    if (world.saboteur.is_hostile(member.id) || !member.live) continue;
    uplinks += member.uplink;
    if (member.id == origin) demand = member.demand;
    narrowest = std::min(narrowest, member.id == origin ? member.uplink : member.downlink);
  }
  // The floor is on all streams together, and the others may each take an equal share of it. The plan lags
  // behind a rising demand.
  return std::min({demand * 0.75, narrowest / 2, uplinks / members / 2}) / members;
}

}  // namespace

void expect_origins_to_keep_a_tenth(World& world, Duration length) {
  constexpr int kSamples = 15;
  struct Rates {
    Rate allowed_most, fair_mean;
  };
  std::map<MemberId, Rates> origins;
  for (int sample = 0; sample < kSamples; ++sample) {
    world.run_for(length / kSamples);
    for (const MemberId origin : world.members()) {
      if (world.saboteur.is_hostile(origin) || !world.machine(origin).is_up()) continue;
      const Status status = world.machine(origin).status().multicast;
      auto& [allowed_most, fair_mean] = origins[origin];
      allowed_most = std::max(allowed_most, status.allowance);
      fair_mean += fair_rate_least(world, origin, status) / kSamples;
    }
  }
  for (const auto& [origin, rates] : origins) {
    world.trace.expect(rates.allowed_most >= rates.fair_mean / 10, "an origin keeps a tenth",
                       "{} may send only {:.0f} of {:.0f} bytes a second", origin,
                       rates.allowed_most.bytes_per_second, rates.fair_mean.bytes_per_second);
  }
}

void expect_arrivals_to_be_kept(World& world, Dice& dice) {
  const std::vector<Producer*> producers = sound_producers(world);
  std::map<MemberId, int> losses;
  for (int batch = 0; batch < kBatches && !producers.empty(); ++batch) {
    for (const MemberId member : members_that_fetch_twice(world, *dice.pick(producers))) ++losses[member];
  }
  for (const auto& [member, count] : losses) {
    world.trace.expect(count <= kLossesMax || world.saboteur.is_hostile(member), "what has arrived is kept",
                       "{} asks again for {} of {} small batches of honest origins", member, count, kBatches);
  }
}

}  // namespace tallyrun::sim::fault
