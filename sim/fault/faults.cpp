#include "sim/fault/faults.h"

namespace tallyrun::sim::fault {
namespace {

std::string_view name_of(Disks disks) {
  return disks == Disks::kBoth        ? "both disks"
         : disks == Disks::kOriginLog ? "its origin log"
                                      : "its replicas";
}

}  // namespace

void Faults::kill(MemberId member, Duration length) {
  note(member, "is killed", length);
  hold(member, length);
}

void Faults::stop(MemberId member, Duration length, std::function<void()> meanwhile) {
  note(member, "is stopped", length);
  ++pending_;
  world_.machine(member).retire([=, this, meanwhile = std::move(meanwhile), since = world_.timeline.now()] {
    --pending_;
    world_.oracle.record(member).disturbances.emplace(since, world_.timeline.now());
    hold(member, length);
    meanwhile();
  });
}

void Faults::move(MemberId member, Duration length) {
  note(member, "moves to another machine", length);
  hold(member, length);
  world_.oracle.record(member).booted_at = world_.timeline.now();
  world_.machine(member).move();
}

void Faults::cut_power(MemberId member, Duration length) {
  note(member, "loses power", length);
  hold(member, length);
  world_.oracle.record(member).booted_at = world_.timeline.now();
  world_.machine(member).lose_power();
}

void Faults::crash_in_a_write(MemberId member, bool loses_power, Duration length) {
  Machine& machine = world_.machine(member);
  machine.die_in_a_write([=, this] {
    world_.trace.count("fault: dies in a write");
    loses_power ? cut_power(member, length) : kill(member, length);
  });
  later(3s, [&machine] { machine.spare_writes(); });
}

void Faults::pause(MemberId member, Duration length) {
  note(member, "is paused", length);
  disturb(member, length);
  world_.oracle.record(member).pauses.emplace(world_.timeline.now() + length, length);
  world_.machine(member).pause(length);
}

void Faults::kill_for_good(MemberId member) {
  note(member, "dies for good", 0s);
  world_.oracle.record(member).dead = true;
  world_.oracle.record(member).disturbed_until = Moment::max();
  world_.machine(member).hold();
}

void Faults::wipe(MemberId member, Disks disks, Duration length) {
  note(member, fmt::format("loses {}", name_of(disks)), length);
  hold(member, length);
  replace(member, disks, Record::kNone);
  for (Disk* disk : disks_of(member, disks)) disk->wipe();
}

void Faults::rewind(MemberId member, Disks disks, Duration age, Duration length) {
  std::vector<std::pair<Disk*, Disk::Backup>> backups;
  for (Disk* disk : disks_of(member, disks)) backups.emplace_back(disk, disk->backup());
  world_.trace.say(Detail::kFaults, "{} is backed up", member);
  later(age, [=, this, taken_at = world_.timeline.now(), replacements = replacements_[member]] {
    if (replacements != replacements_[member]) return;
    note(member, fmt::format("has {} rewound", name_of(disks)), length);
    hold(member, length);
    replace(member, disks, taken_at);
    for (const auto& [disk, backup] : backups) restore(member, *disk, backup);
    if (disks != Disks::kReplicas) world_.oracle.record(member).rewound_at = world_.timeline.now();
  });
}

void Faults::restore(MemberId member, Disk& disk, const Disk::Backup& backup) {
  harm(member, &disk == &world_.machine(member).replicas() ? Disks::kReplicas : Disks::kOriginLog);
  disk.restore(backup);
}

void Faults::damage(MemberId member, Disks disks) {
  note(member, fmt::format("has {} damaged", name_of(disks)), 0s);
  harm(member, disks);
  if (const Machine& machine = world_.machine(member); machine.is_up() && disks != Disks::kReplicas) {
    world_.oracle.record(member).damaged_in_run = machine.run();
  }
  if (const Machine& machine = world_.machine(member); machine.is_up() && disks != Disks::kOriginLog)
    world_.oracle.record(member).replicas_touched_in_run = machine.run();
  for (Disk* disk : disks_of(member, disks)) {
    const std::string what = disk->damage(dice_);
    world_.trace.say(Detail::kFaults, "    {}", what);
    // A flipped bit spoils nothing that is written afterwards.
    const bool spoils_later_writes =
        what.ends_with(" is lost") || what.find(" shrinks ") != std::string::npos;
    if (const Machine& machine = world_.machine(member);
        machine.is_up() && disk == &world_.machine(member).replicas() && spoils_later_writes)
      world_.oracle.record(member).replicas_damaged_in_run = machine.run();
    if (what.find("origin/record") != std::string::npos)
      world_.oracle.record(member).lapses.push_back({world_.timeline.now(), Record::kNone});
  }
}

void Faults::fill(MemberId member, Disks disks, Duration length) {
  note(member, fmt::format("has {} full", name_of(disks)), length);
  obstruct(member, disks, length);
  for (Disk* disk : disks_of(member, disks)) {
    disk->files().set_capacity(disk->files().used_bytes() + dice_.size(1, 10'000) - 1);
    later(length, [disk] { disk->files().set_capacity(UINT64_MAX); });
  }
}

void Faults::fail_syncs(MemberId member, Disks disks, Duration length) {
  note(member, fmt::format("cannot sync {}", name_of(disks)), length);
  obstruct(member, disks, length);
  for (Disk* disk : disks_of(member, disks)) {
    disk->files().fail_syncs(true);
    later(dice_.up_to(length), [disk] { disk->files().fail_syncs(false); });
  }
  later(length, [=, this] { dice_.chance(0.5) ? kill(member, 100ms) : cut_power(member, 100ms); });
}

void Faults::fail_reads(MemberId member, Disks disks, Disk::Trouble trouble, Duration length) {
  note(member, fmt::format("cannot read or open {}", name_of(disks)), length);
  obstruct(member, disks, length);
  for (Disk* disk : disks_of(member, disks)) {
    disk->set_trouble(trouble);
    later(length, [disk] { disk->set_trouble({}); });
  }
}

void Faults::cut(MemberId from, MemberId to, Duration length) {
  note(from, "is cut off one way", length);
  world_.trace.say(Detail::kFaults, "    from {}", to);
  cut_off(from, length);
  cut_off(to, length);
  world_.network.cut(from, to);
  later(length, [=, this] { world_.network.mend(from, to); });
}

void Faults::partition(const std::vector<MemberId>& side, Duration length) {
  for (const MemberId inside : side) {
    note(inside, "is partitioned off", length);
    cut_off(inside, length);
    for (const Machine& machine : world_.machines) {
      const MemberId outside = machine.id();
      if (std::find(side.begin(), side.end(), outside) != side.end()) continue;
      world_.network.cut(inside, outside);
      world_.network.cut(outside, inside);
      later(length, [=, this] {
        world_.network.mend(inside, outside);
        world_.network.mend(outside, inside);
      });
    }
  }
}

void Faults::flap(MemberId one, MemberId other, Duration length) {
  world_.trace.count("fault: a path flaps");
  const Duration period = dice_.spread(100ms, 3s);
  for (Duration start{}; start < length; start += period) {
    later(start, [=, this] {
      cut(one, other, dice_.up_to(period));
      cut(other, one, dice_.up_to(period));
    });
  }
}

void Faults::spread_roster() {
  const std::shared_ptr<const ledger::Roster> roster = world_.registry.roster();
  std::vector<MemberId> running = world_.running();
  // Whoever knows an honest member that has the roster, or that will get it, needs no help.
  const bool spreads = world_.registry.enacted()->commit.has_value();
  std::set<MemberId> informed;
  for (std::size_t round = 0; round < running.size(); ++round) {
    for (const MemberId member : running) {
      const ledger::Roster& held = *world_.machine(member).roster();
      const auto is_known = [&](MemberId other) { return held.find(other) != nullptr; };
      if (held.version == roster->version || (spreads && std::ranges::any_of(informed, is_known)))
        informed.insert(member);
    }
  }
  std::erase_if(running, [&](MemberId member) { return informed.contains(member); });
  if (running.empty()) return;
  Machine& machine = world_.machine(dice_.pick(running));
  world_.trace.say(Detail::kFaults, "{} is given roster {}", machine.id(), roster->version);
  machine.enter(0s, [&machine, file = world_.registry.file()](Instant now) {
    machine.engine().set_roster(file, now).IgnoreError();
  });
}

void Faults::revoke(MemberId member) {
  note(member, "has a producer revoked", 0s);
  world_.registry.revoke(member);
  spread_roster();
}

void Faults::rotate_key(MemberId member) {
  note(member, "gets a new key", 0s);
  world_.registry.rotate_key(member);
  // Not as an action, which might come after the roster.
  if (Machine& machine = world_.machine(member); machine.is_up())
    machine.engine().add_key(world_.registry.keys_of(member).front(), machine.now());
  spread_roster();
}

void Faults::retire_key(MemberId member) {
  note(member, "has its oldest key retired", 0s);
  world_.oracle.record(member).key_retired_at = world_.timeline.now();
  world_.registry.retire_key(member);
  spread_roster();
}

void Faults::dismiss(MemberId member) {
  world_.trace.say(Detail::kFaults, "*** {} is dismissed", member);
  world_.trace.count("roster: a member is expelled");
  world_.registry.dismiss(member);
  spread_roster();
}

void Faults::declare_current(MemberId member) {
  Machine& machine = world_.machine(member);
  machine.enter(0s, [=, this, &machine](Instant now) {
    if (!machine.engine().declare_current(now).ok()) return;
    note(member, "is declared current", 0s);
    if (Record& record = world_.oracle.record(member); record.was_ever_harmed())
      record.vouched_for_at = world_.timeline.now();
  });
}

void Faults::later(Duration delay, std::function<void()> action) {
  ++pending_;
  world_.timeline.after(delay, [this, action = std::move(action)] {
    --pending_;
    action();
  });
}

void Faults::note(MemberId member, std::string_view what, Duration length) {
  world_.trace.say(Detail::kFaults, "*** {} {} ({:.3f} s)", member, what, to_seconds(length));
  world_.trace.count(fmt::format("fault: {}", what));
}

void Faults::disturb(MemberId member, Duration length) {
  Record& record = world_.oracle.record(member);
  record.disturbances.emplace(world_.timeline.now(), world_.timeline.now() + length);
  record.disturbed_until = std::max(record.disturbed_until, world_.timeline.now() + length);
  later(length, [] {});
}

void Faults::obstruct(MemberId member, Disks disks, Duration length) {
  disturb(member, length);
  Moment& until = world_.oracle.record(member).replicas_failing_until;
  if (disks != Disks::kOriginLog) until = std::max(until, world_.timeline.now() + length);
}

void Faults::cut_off(MemberId member, Duration length) {
  disturb(member, length);
  Moment& until = world_.oracle.record(member).cut_off_until;
  until = std::max(until, world_.timeline.now() + length);
}

void Faults::hold(MemberId member, Duration length) {
  disturb(member, length);
  world_.machine(member).hold();
  later(length, [=, this] { world_.machine(member).release(); });
}

void Faults::harm(MemberId member, Disks disks) {
  Record& record = world_.oracle.record(member);
  if (disks != Disks::kReplicas) record.harmed_at = world_.timeline.now();
  if (disks != Disks::kOriginLog) record.replicas_harmed_at = world_.timeline.now();
  std::erase_if(record.extents, [&](const auto& extent) {
    return disks != (extent.first == member ? Disks::kReplicas : Disks::kOriginLog);
  });
}

void Faults::replace(MemberId member, Disks disks, Moment back_to) {
  harm(member, disks);
  ++replacements_[member];
  Record& record = world_.oracle.record(member);
  if (disks == Disks::kReplicas) return;
  record.lapses.push_back({world_.timeline.now(), back_to});
}

std::vector<Disk*> Faults::disks_of(MemberId member, Disks disks) {
  std::vector<Disk*> chosen;
  if (disks != Disks::kReplicas) chosen.push_back(&world_.machine(member).origin_log());
  if (disks != Disks::kOriginLog) chosen.push_back(&world_.machine(member).replicas());
  return chosen;
}

}  // namespace tallyrun::sim::fault
