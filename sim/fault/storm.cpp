#include "sim/fault/storm.h"

#include "sim/fault/adversary/conspiracy.h"

namespace tallyrun::sim::fault {

Storm::Storm(World& world, Faults& faults)
    : world_{world}, faults_{faults}, dice_{world.dice.split()}, length_max_{dice_.spread(500ms, 8s)} {
  struct Kind {
    Strike strike;
    Family family;
    double share;  // of the plain seeds that have it
  };
  constexpr auto kKinds = std::to_array<Kind>({
      {&Storm::kill, kProcessFaults, 0.4},
      {&Storm::stop, kProcessFaults, 0.3},
      {&Storm::move, kProcessFaults, 0.15},
      {&Storm::cut_power, kProcessFaults, 0.4},
      {&Storm::pause, kProcessFaults, 0.3},
      {&Storm::crash_in_a_write, kProcessFaults, 0.4},
      {&Storm::black_out, kProcessFaults, 0.1},
      {&Storm::kill_for_good, kProcessFaults, 0.15},
      {&Storm::wipe, kDiskFaults, 0.3},
      {&Storm::rewind, kDiskFaults, 0.3},
      {&Storm::damage, kDiskFaults, 0.25},
      {&Storm::rewind_out_of_sight, kDiskFaults, 0.2},
      {&Storm::forget_commits, kDiskFaults, 0.05},
      {&Storm::fill, kDiskFaults, 0.15},
      {&Storm::fill_most_replicas, kDiskFaults, 0.02},
      {&Storm::fail_syncs, kDiskFaults, 0.15},
      {&Storm::fail_reads, kDiskFaults, 0.25},
      {&Storm::cut, kNetworkFaults, 0.3},
      {&Storm::partition, kNetworkFaults, 0.3},
      {&Storm::flap, kNetworkFaults, 0.15},
      {&Storm::change_roster, kRosterChanges, 0.15},
      {&Storm::leave, kRosterChanges, 0.1},
      {&Storm::revoke, kRosterChanges, 0.05},
      {&Storm::retire_key, kRosterChanges, 0.05},
      {&Storm::declare_rashly, kProcessFaults, 0.05},
      {&Storm::corrupt, kHostility, 0.25},
      {&Storm::corrupt_several, kHostility, 0.3},
      {&Storm::ambush, kHostility, 0.1},
      {&Storm::expel, kRosterChanges, 0.07},
      {&Storm::remove_in_vain, kRosterChanges, 0.07},
      {&Storm::contest, kRosterChanges, 0.15},
      {&Storm::suspend, kRosterChanges, 0.1},
      {&Storm::outrun, kRosterChanges, 0.07},
      {&Storm::change_voters, kRosterChanges, 0.1},
  });
  const Profile& profile = world.setup.profile;
  std::vector<Strike> strikes;
  for (const auto& [strike, family, share] : kKinds) {
    if (dice_.chance((profile.favoured & family) != 0 ? 0.7 : share)) strikes.push_back(strike);
  }
  for (std::size_t count = dice_.size(profile.faults_least, 30); count > 0 && !strikes.empty();) {
    // Faults come in bunches, so that one often meets the recovery from another.
    Duration when = dice_.up_to(world.setup.storm);
    for (std::size_t bunch = std::min(count, dice_.size(1, 4)); bunch > 0; --bunch, --count) {
      faults.later(when, [this, strike = dice_.pick(strikes)] { (this->*strike)(anybody()); });
      when += dice_.spread(100us, 1s);
    }
  }
  // With dice of its own, so that the other seeds tell the stories that they are known for.
  if (Dice own{~Dice{dice_}.next()}; own.chance(0.1))
    faults.later(own.up_to(world.setup.storm), [this] { fail_over(anybody()); });
}

Duration Storm::length() {
  return dice_.chance(world_.setup.profile.long_faults) ? dice_.spread(10s, 40s)
                                                        : dice_.spread(10ms, length_max_);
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

// The hardest case: only one member gets the tail, and it is away when the origin comes back. The copy is a
// snapshot of the running node, or a backup of the stopped one.
void Storm::rewind_out_of_sight(MemberId member) {
  const MemberId holder = anybody();
  if (holder == member) return;
  if (dice_.chance(0.6)) return hide_tail(member, holder);
  faults_.stop(member, 50ms, [=, this] { hide_tail(member, holder); });
}

void Storm::hide_tail(MemberId member, MemberId witness) {
  const Duration age = dice_.spread(50ms, 12s);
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

// Just a quorum commits, while the others sleep. All of it but the holder then forget that, and meet the
// others.
void Storm::forget_commits(MemberId holder) {
  std::vector<MemberId> others = world_.members();
  const auto sleepers = std::ssize(others) / 3;
  std::erase(others, holder);
  const Duration age = dice_.spread(1s, 4s);
  const Disks which = disks();
  faults_.partition({others.begin(), others.begin() + sleepers}, age);
  for (Producer& producer : world_.producers) producer.produce(1, age / 2);
  for (const MemberId member : std::span{others}.subspan(sleepers)) {
    dice_.chance(0.5) ? faults_.rewind(member, which, age, 100ms)
                      : faults_.later(age, [=, this] { faults_.wipe(member, which, 100ms); });
  }
  faults_.later(age, [=, this] { faults_.partition({holder}, dice_.spread(1s, 8s)); });
}

void Storm::damage(MemberId member) {
  if (dice_.chance(0.5)) kill(member);
  faults_.damage(member, disks());
}

void Storm::fill(MemberId member) {
  const Disks which = disks();
  faults_.fill(member, which, length());
}

// For several leases, while the member's producers go on.
void Storm::fill_most_replicas(MemberId member) {
  const Duration how_long = dice_.spread(15s, 25s);
  for (const MemberId other : world_.members()) {
    if (other != member && dice_.chance(0.9)) faults_.fill(other, Disks::kReplicas, how_long);
  }
  for (Producer& producer : world_.producers) {
    if (producer.origin() == member) producer.produce(10, how_long);
  }
}

void Storm::fail_syncs(MemberId member) {
  const Disks which = disks();
  faults_.fail_syncs(member, which, length());
}

void Storm::fail_reads(MemberId member) {
  const auto share = [&] { return dice_.chance(0.3) ? 1 : dice_.sometimes(0.7, 0.01, 0.5); };
  const Disk::Trouble trouble{
      .reads = share(), .opens = dice_.chance(0.5) ? share() : 0, .lacks_descriptors = dice_.chance(0.5)};
  const Disks which = disks();
  const Duration how_long = length();
  faults_.fail_reads(member, which, trouble, how_long);
  if (dice_.chance(0.5)) faults_.kill(member, dice_.up_to(how_long));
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

void Storm::declare_rashly(MemberId) {
  for (const MemberId member : world_.running()) faults_.declare_current(member);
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

// Members turn into liars just as the honest ones know least: they are new, have just started, or are away.
void Storm::ambush(MemberId) {
  while (dice_.chance(0.85) && admit()) continue;
  const std::vector<MemberId> liars = recruit(world_, dice_);
  if (liars.empty()) return;
  world_.trace.count("hostile: an ambush");
  for (std::size_t rounds = dice_.between(1, 3); rounds > 0; --rounds) conspire(world_, liars, dice_);
  const Duration how_long = dice_.spread(3s, 20s);
  faults_.later(how_long, [this] { world_.saboteur.reform(); });
  for (Producer& producer : world_.producers) {
    if (std::ranges::count(liars, producer.origin()) > 0) producer.produce(3, how_long / 2);
  }
  for (const MemberId member : world_.members()) {
    const bool is_new = world_.oracle.record(member).joined_at == world_.timeline.now();
    if (std::ranges::count(liars, member) > 0 || dice_.chance(is_new ? 0.9 : 0.5)) continue;
    const std::array<std::function<void()>, 3> weaknesses{
        [=, this] { faults_.kill(member, how_long); }, [=, this] { cut_power(member); },
        [=, this] { faults_.wipe(member, disks(), 100ms); }};
    const Duration delay = dice_.spread(1ms, 3s);
    faults_.later(delay, dice_.pick(weaknesses));
  }
}

}  // namespace tallyrun::sim::fault
