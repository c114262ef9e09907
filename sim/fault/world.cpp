#include "sim/fault/world.h"

#include "sim/fault/frame_text.h"

namespace tallyrun::sim::fault {
namespace {

constexpr Duration kInspectionInterval = 200ms;

void tell_of_streams(World& world) {
  for (Machine& machine : world.machines) {
    if (!machine.is_up()) continue;
    const multicast::Status flow = machine.status().multicast;
    world.trace.say(Detail::kFaults,
                    "{} may send {:.0f} bytes a second, and reckons with round trips of {:.3f} s",
                    machine.id(), flow.allowance.bytes_per_second, to_seconds(flow.round_trip_max));
    for (const custody::StreamStatus& stream : machine.status().custody.streams) {
      world.trace.say(Detail::kFaults, "{} has of {}: batches [{},{}), bytes [{},{}), {} damaged{}{}{}{}",
                      machine.id(), stream.origin, stream.first_sequence, stream.next_sequence,
                      stream.retained.begin, stream.retained.end, stream.damaged_bytes,
                      !stream.current ? ", not current" : "", stream.forked ? ", forked" : "",
                      stream.invalid || stream.stalled ? ", invalid or stalled" : "",
                      stream.floor.height > 0 ? fmt::format(", floor at byte {}", stream.floor.offset) : "");
      world.trace.say(
          Detail::kFaults,
          "  of {} blocks, {} are below its watermark and {} below the floor that it signs; held by [{}]",
          stream.tip.height, stream.watermark, stream.own_floor, fmt::join(stream.pinned_by, ", "));
    }
  }
}

}  // namespace

World::World(Setup drawn, Dice seeded, Detail detail)
    : setup{std::move(drawn)},
      dice{seeded},
      trace{timeline, detail},
      registry{dice.split(), setup.founders, setup.retention, setup.order == Order::kAtFirst},
      network{timeline, dice.split(), setup.sites, [this](const Datagram& datagram) { deliver(datagram); }},
      chronicle{setup.sites.size()},
      saboteur{*this} {
  trace.say(Detail::kFaults, "{}", describe(setup));
  for (std::size_t index = 0; index < setup.sites.size(); ++index)
    machines.emplace_back(*this, member_at(index));
  for (const MemberId member : members()) open(member);
}

World::~World() {
  for (Machine& machine : machines) machine.hold();
}

void World::open(MemberId member) {
  for (std::size_t index = 0; index < Registry::kProducersOfMember; ++index) {
    producers.emplace_back(*this, machine(member), static_cast<ledger::ProducerId>(index));
  }
  subscribers.emplace_back(*this, machine(member), Subscriber::Kind::kOwnCursor);
  if (dice.chance(0.5)) subscribers.emplace_back(*this, machine(member), Subscriber::Kind::kNamed);
  committed_clients.emplace_back(*this, machine(member), Dice{~Dice{dice}.next()});
  if (setup.order != Order::kNever) ordered_clients.emplace_back(*this, machine(member), dice.split());
  machine(member).release();
}

std::vector<MemberId> World::members() const {
  std::vector<MemberId> ids;
  for (const ledger::Member& member : registry.roster()->members) ids.push_back(member.id);
  return ids;
}

std::vector<MemberId> World::running() {
  std::vector<MemberId> ids = members();
  std::erase_if(ids,
                [&](MemberId member) { return !machine(member).is_up() || oracle.record(member).has_lied; });
  return ids;
}

void World::transmit(Datagram datagram) {
  trace.absorb(datagram.bytes.view());
  oracle.on_sent(datagram);
  if (wiretap.on_departure) wiretap.on_departure(datagram);
  if (!saboteur.tamper(datagram)) return;
  if (trace.shows(Detail::kDatagrams)) {
    trace.say(Detail::kDatagrams, "{} > {}:{}", datagram.from, datagram.to,
              frames_as_text(datagram.bytes.view()));
  }
  network.send(datagram.from, datagram.to, std::move(datagram.bytes));
}

void World::deliver(const Datagram& datagram) {
  if (wiretap.on_arrival) wiretap.on_arrival(datagram);
  saboteur.overhear(datagram);
  machine(datagram.to).receive(datagram);
}

void World::run_for(Duration length) {
  for (const Moment end = timeline.now() + length; timeline.now() < end && !trace.failed();) {
    const Moment next = std::min(end, timeline.now() + kInspectionInterval);
    while (!trace.failed() && timeline.step(next))
      trace.expect(timeline.events_scheduled() <= events_max, "a run ends", "it has had {} events",
                   events_max);
    for (Machine& machine : machines) {
      if (machine.is_awake()) oracle.inspect(machine);
    }
  }
}

void World::expect_soon(std::string_view promise, const std::function<std::string()>& lacking) {
  trace.say(Detail::kFaults, "--- expecting: {}", promise);
  const Moment deadline = timeline.now() + kPatience;
  std::string lack;
  do {
    run_for(2 * kInspectionInterval);
    lack = lacking();
  } while (!lack.empty() && timeline.now() < deadline && !trace.failed());
  if (!lack.empty() && !trace.failed()) tell_of_streams(*this);
  trace.expect(lack.empty(), promise, "{}", lack);
}

}  // namespace tallyrun::sim::fault
