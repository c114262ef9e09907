// Draws a seed's faults: first which kinds it has at all, and then when, where and for how long.
#pragma once

#include "sim/fault/faults.h"

namespace tallyrun::sim::fault {

class Storm {
 public:
  // Schedules faults from now until the setup's storm is over.
  Storm(World& world, Faults& faults);

 private:
  using Strike = void (Storm::*)(MemberId);

  Duration length();
  Disks disks();
  MemberId anybody();

  void kill(MemberId member) { faults_.kill(member, length()); }
  void stop(MemberId member) { faults_.stop(member, length()); }
  void move(MemberId member) { faults_.move(member, length()); }
  void cut_power(MemberId member) { faults_.cut_power(member, length()); }
  void pause(MemberId member) { faults_.pause(member, length()); }
  void crash_in_a_write(MemberId member);
  void black_out(MemberId member);
  void kill_for_good(MemberId member);
  void wipe(MemberId member);
  void rewind(MemberId member);
  void rewind_out_of_sight(MemberId member);
  void hide_tail(MemberId member, MemberId witness);
  void forget_commits(MemberId holder);
  void fail_over(MemberId member);
  void damage(MemberId member);
  void fill(MemberId member);
  void fill_most_replicas(MemberId member);
  void fail_syncs(MemberId member);
  void fail_reads(MemberId member);
  void cut(MemberId member);
  void partition(MemberId member);
  void flap(MemberId member);
  void declare_rashly(MemberId member);
  void corrupt(MemberId member);
  void corrupt_several(MemberId member);
  void ambush(MemberId member);

  // storm_rosters.cpp

  // False if all have joined.
  bool admit();
  void change_roster(MemberId member);
  void change_voters(MemberId member);
  void seat(const std::set<MemberId>& voters);
  void suspend(MemberId member);
  void outrun(MemberId member);
  void expel(MemberId member);
  ledger::StreamEnd end_at(const ledger::Tip& tip, bool trims) const;
  void close(MemberId former, Moment deadline);
  void contest(MemberId member);
  void remove_in_vain(MemberId member);
  void leave(MemberId member);
  void release(MemberId member, Moment deadline);
  void upset_boundary(MemberId member);
  void revoke(MemberId member);
  void retire_key(MemberId member);

  World& world_;
  Faults& faults_;
  Dice dice_;
  Duration length_max_;
};

}  // namespace tallyrun::sim::fault
