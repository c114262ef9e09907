#include "sim/fault/storm.h"

#include "sim/fault/adversary/conspiracy.h"

namespace tallyrun::sim::fault {

Storm::Storm(World& world, Faults& faults)
    : world_{world}, faults_{faults}, dice_{world.dice.split()}, length_max_{dice_.spread(500ms, 8s)} {
  // With the part of all seeds that have each kind.
  constexpr std::array<std::pair<Strike, double>, 19> kKinds{{
      {&Storm::kill, 0.4},
      {&Storm::cut_power, 0.4},
      {&Storm::pause, 0.3},
      {&Storm::crash_in_a_write, 0.4},
      {&Storm::black_out, 0.1},
      {&Storm::kill_for_good, 0.15},
      {&Storm::wipe, 0.3},
      {&Storm::rewind, 0.3},
      {&Storm::damage, 0.25},
      {&Storm::rewind_out_of_sight, 0.1},
      {&Storm::fill, 0.15},
      {&Storm::fail_syncs, 0.15},
      {&Storm::cut, 0.3},
      {&Storm::partition, 0.3},
      {&Storm::flap, 0.15},
      {&Storm::change_roster, 0.15},
      {&Storm::waive_rashly, 0.05},
      {&Storm::corrupt, 0.25},
      {&Storm::corrupt_several, 0.3},
  }};
  std::vector<Strike> strikes;
  for (const auto& [strike, share] : kKinds) {
    if (dice_.chance(share)) strikes.push_back(strike);
  }
  for (std::size_t count = dice_.size(2, 30); count > 0 && !strikes.empty();) {
    // Faults come in bunches, so that one often meets the recovery from another.
    Duration when = dice_.up_to(world.setup.storm);
    for (std::size_t bunch = std::min(count, dice_.size(1, 4)); bunch > 0; --bunch, --count) {
      faults.later(when, [this, strike = dice_.pick(strikes)] { (this->*strike)(anybody()); });
      when += dice_.spread(100us, 1s);
    }
  }
}

Duration Storm::length() {
  return dice_.chance(0.02) ? dice_.spread(10s, 40s) : dice_.spread(10ms, length_max_);
}

Disks Storm::disks() { return static_cast<Disks>(dice_.below(3)); }

MemberId Storm::anybody() {
  const std::vector<MemberId> members = world_.members();
  return dice_.pick(members);
}

void Storm::crash_in_a_write(MemberId member) {
  const bool loses_power = dice_.chance(0.6);
  faults_.crash_in_a_write(member, loses_power, length());
}

void Storm::black_out(MemberId) {
  for (const MemberId member : world_.members()) cut_power(member);
}

void Storm::kill_for_good(MemberId member) {
  if (can_bear(world_, {}, {member})) faults_.kill_for_good(member);
}

void Storm::wipe(MemberId member) {
  const Disks which = dice_.chance(0.6) ? Disks::kBoth : disks();
  faults_.wipe(member, which, length());
  if (dice_.chance(0.2)) faults_.wipe(anybody(), which, 1s);
}

void Storm::rewind(MemberId member) {
  const Disks which = dice_.chance(0.6) ? Disks::kBoth : disks();
  const Duration age = dice_.spread(50ms, 15s);
  faults_.rewind(member, which, age, length());
}

// Aims at the design's weak spot: only one member gets the tail, and it is away when the origin comes back.
void Storm::rewind_out_of_sight(MemberId member) {
  const MemberId witness = anybody();
  if (witness == member) return;
  const Duration age = dice_.spread(200ms, 12s);
  const Duration hidden = std::min(age, dice_.spread(200ms, 3s));
  faults_.rewind(member, Disks::kBoth, age, 100ms);
  faults_.later(age - hidden, [=, this] {
    for (Producer& producer : world_.producers) {
      if (producer.origin() == member) producer.produce(2, hidden);
    }
    faults_.partition({member, witness}, hidden);
  });
  faults_.later(age, [=, this] { faults_.partition({witness}, dice_.spread(1s, 8s)); });
}

void Storm::damage(MemberId member) {
  if (dice_.chance(0.5)) kill(member);
  faults_.damage(member, disks());
}

void Storm::fill(MemberId member) {
  const Disks which = disks();
  faults_.fill(member, which, length());
}

void Storm::fail_syncs(MemberId member) {
  const Disks which = disks();
  faults_.fail_syncs(member, which, length());
}

void Storm::cut(MemberId member) {
  const Duration how_long = length();
  const bool outwards = dice_.chance(0.5);
  for (const MemberId other : world_.members()) {
    if (other == member || dice_.chance(0.3)) continue;
    outwards ? faults_.cut(member, other, how_long) : faults_.cut(other, member, how_long);
  }
}

void Storm::partition(MemberId member) {
  std::vector<MemberId> side = world_.members();
  std::erase_if(side, [&](MemberId other) { return other != member && dice_.chance(0.75); });
  faults_.partition(side, length());
}

void Storm::flap(MemberId member) {
  const MemberId other = anybody();
  if (other != member) faults_.flap(member, other, length());
}

void Storm::change_roster(MemberId member) {
  const MemberId newcomer = member_at(world_.setup.founders);
  const std::uint64_t change = dice_.below(3);
  if (change == 0 && world_.machine(newcomer).run() == 0) {
    world_.trace.say(Detail::kFaults, "*** {} joins", newcomer);
    world_.trace.count("roster: a member joins");
    world_.registry.admit(newcomer);
    world_.oracle.record(newcomer).joined_at = world_.timeline.now();
    world_.open(newcomer);
  } else if (change == 1 && member != newcomer && can_bear(world_, {}, {member})) {
    world_.trace.say(Detail::kFaults, "*** {} is dismissed", member);
    world_.trace.count("roster: a member leaves");
    world_.registry.dismiss(member);
  } else {
    world_.trace.say(Detail::kFaults, "*** {} gets a new key", member);
    world_.trace.count("roster: a key is replaced");
    world_.registry.rotate_key(member);
    // Not as an action, which might come after the roster.
    if (Machine& machine = world_.machine(member); machine.is_up()) {
      machine.engine().add_key(world_.registry.keys_of(member).front(), machine.now());
    }
  }
  faults_.spread_roster();
}

void Storm::waive_rashly(MemberId) {
  for (Machine& machine : world_.machines) {
    if (!machine.is_up() || machine.status().custody.state != custody::State::kRecovering) continue;
    faults_.waive(machine.id(), machine.status().custody.waiting_for);
  }
}

void Storm::corrupt(MemberId member) {
  const auto vice = static_cast<Vice>(dice_.below(kPettyViceCount));
  if (!world_.saboteur.members().empty()) member = dice_.pick(world_.saboteur.members());
  world_.saboteur.corrupt(member, vice, dice_.spread(0.05, 1));
  faults_.later(dice_.spread(1s, 10s), [this] { world_.saboteur.reform(); });
}

void Storm::corrupt_several(MemberId) {
  conspire(world_, recruit(world_, dice_), dice_);
  faults_.later(dice_.spread(1s, 15s), [this] { world_.saboteur.reform(); });
}

}  // namespace tallyrun::sim::fault
