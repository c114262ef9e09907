// Everything that can be done to a world. A fault with a length undoes itself.
#pragma once

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

enum class Disks { kOriginLog, kReplicas, kBoth };

class Faults {
 public:
  explicit Faults(World& world) : world_{world}, dice_{world.dice.split()} {}

  bool are_over() const { return pending_ == 0; }

  void kill(MemberId member, Duration length);
  // A planned stop. `meanwhile` runs when the process has ended.
  void stop(
      MemberId member, Duration length, std::function<void()> meanwhile = [] {});
  // Kills it, and starts it on its spare machine.
  void move(MemberId member, Duration length);
  // To a second node, and back after `length`. The first runs beside it meanwhile. Each change takes `gap`.
  void fail_over(MemberId member, Duration length, Duration gap);
  void cut_power(MemberId member, Duration length);
  // Between two of the steps that its stores take next.
  void crash_in_a_write(MemberId member, bool loses_power, Duration length);
  void pause(MemberId member, Duration length);
  void kill_for_good(MemberId member);

  void wipe(MemberId member, Disks disks, Duration length);
  // Takes a backup now, and after `age` stops the member and restores it.
  void rewind(MemberId member, Disks disks, Duration age, Duration length);
  // Of a machine that is down.
  void restore(MemberId member, Disk& disk, const Disk::Backup& backup);
  void damage(MemberId member, Disks disks);
  // Tells the oracle, of what the caller does to the disks.
  void harm(MemberId member, Disks disks);
  void fill(MemberId member, Disks disks, Duration length);
  // Until the operator restarts it, after `length`.
  void fail_syncs(MemberId member, Disks disks, Duration length);

  // Some or all reads and opens fail, and nothing is damaged. The oracle excuses nothing for it but delay.
  void fail_reads(MemberId member, Disks disks, Disk::Trouble trouble, Duration length);

  // One way.
  void cut(MemberId from, MemberId to, Duration length);
  // From all the other members, both ways.
  void partition(const std::vector<MemberId>& side, Duration length);
  void flap(MemberId one, MemberId other, Duration length);

  // Gives the newest roster to some member, unless all can get it from each other.
  void spread_roster();
  void revoke(MemberId member);
  void rotate_key(MemberId member);
  // Its oldest, at the end of its stream.
  void retire_key(MemberId member);
  // Whether or not that is true.
  void declare_current(MemberId member);
  void dismiss(MemberId member);

  void later(Duration delay, std::function<void()> action);

 private:
  void note(MemberId member, std::string_view what, Duration length);
  void disturb(MemberId member, Duration length);
  void obstruct(MemberId member, Disks disks, Duration length);
  void cut_off(MemberId member, Duration length);
  void hold(MemberId member, Duration length);
  void replace(MemberId member, Disks disks, Moment back_to);
  std::vector<Disk*> disks_of(MemberId member, Disks disks);

  World& world_;
  Dice dice_;
  int pending_ = 0;
  // Counts a member's wipes and rewinds. A backup from before one would bring back what the oracle thinks
  // gone.
  std::map<MemberId, int> replacements_;
};

}  // namespace tallyrun::sim::fault
