// Checks safety at every write, sync, datagram, answer and delivery. It judges by the chronicle and by the
// bytes on the disks, and shares no logic with the nodes. sim/README.md says what it leaves unchecked.
#pragma once

#include "custody/interface/delivery.h"
#include "engine/engine.h"
#include "multicast/wire/frames.h"
#include "sim/fault/network.h"
#include "sim/fault/oracle/record.h"

namespace tallyrun::sim::fault {

class Machine;
struct World;

class Oracle {
 public:
  explicit Oracle(World& world) : world_{world} {}

  Record& record(MemberId member) { return records_[member]; }

  // blocks.cpp: what reaches disks and wires.

  Entry* on_write(MemberId member, ByteView bytes);
  void on_sync(MemberId member, Entry& entry);
  void on_sent(const Datagram& datagram);
  // The living members that certainly have the block, or a floor that stands for it.
  std::vector<MemberId> holders_of(const Entry& entry);
  // The first block of the chain of which no honest member has a certain copy, and for which no floor stands
  // that is sure to count; null if there is none.
  const Entry* first_hole(MemberId origin);
  const Entry* first_hole(MemberId origin, const std::vector<MemberId>& among);

  // orphans.cpp: what may be left behind, or forgotten.

  // The member took it on when it `began`, and had it confirmed when it `ended`.
  struct Deed {
    MemberId member;
    Moment began, ended;
  };
  bool may_have_forgotten(const Deed& deed);

  // replicas.cpp: what members keep and drop, whoever the origin is.

  // Whether living honest members keep different blocks of one height.
  bool do_honest_members_differ(MemberId origin);
  // The governors have signed a floor after this block.
  void on_decreed(Entry& last);
  // So nobody need wait for a member that lacks it.
  // `bytes_max`: the most that can have counted against a lag in bytes.
  bool is_past_longest_lag(const Entry& entry, std::uint64_t bytes_max = UINT64_MAX);

  // answers.cpp: what clients are told.

  void on_receipt(MemberId origin, Submission& submission, const ledger::Receipt& receipt);
  void on_refusal(MemberId origin, Submission& submission, custody::Reason reason);
  void on_spread(const ledger::Receipt& receipt, custody::Level level);
  // The governors are about to remove a member that has handed over, and end its stream there.
  void on_released(MemberId leaver, const ledger::Tip& end);
  void on_high_water(MemberId origin, ledger::ProducerId producer, std::uint64_t high_water);
  void on_delivery(MemberId member, const ledger::Position& before, const custody::Run& run);

  // status.cpp: what operators are told.

  void inspect(Machine& machine);
  void on_roster(MemberId member, std::shared_ptr<const ledger::Roster> roster);
  void on_notice(MemberId member, const custody::Notice& notice);
  // One job, completion, datagram or poll has taken so many bytes from the allocator.
  void on_work(MemberId member, std::uint64_t bytes);

 private:
  Entry* find_unspoiled(ledger::Block block);
  Entry* on_sealed(MemberId origin, ledger::Block block);
  void adopt(Entry& entry);
  void adopt_settled_end(MemberId origin);
  void abandon(Entry& entry, const Entry& successor);
  void check_contents(const Entry& entry);
  void check_uptake(const Entry& entry);
  bool was_harmed(const Entry& entry);
  bool has_copy(MemberId member, const Entry& entry);
  bool stands_on(MemberId member, const Entry& entry);
  bool still_counts(const Entry& floor, const std::vector<MemberId>& honest);

  bool may_be_orphan(const Entry& entry);

  void check_validity(MemberId member, const Entry& entry);
  void check_revocation(MemberId member, const Entry& entry);
  bool has_saved_beyond_boundary(MemberId origin);
  void check_extent(MemberId member, const custody::StreamStatus& told);
  const Entry* check_floor(MemberId member, const custody::StreamStatus& told);
  void check_trims(MemberId trimmer, Entry& last);
  void check_trim(MemberId trimmer, const Entry& entry);
  bool was_past_lag_of(const ledger::Roster& roster, const Entry& entry, Moment then,
                       std::uint64_t bytes_max);
  void note_backlog(MemberId member, const custody::Status& status);
  bool was_known_to_all(MemberId member, Moment moment);
  void check_governors_word(MemberId trimmer, const Entry& entry);
  void check_retention(MemberId trimmer, const Entry& entry);
  void check_spared(MemberId member, const custody::StreamStatus& told, const Entry& floor);
  void note_erased(MemberId member, const custody::StreamStatus& told);
  void check_kept(MemberId member, const custody::StreamStatus& told, const Entry* end);
  bool has_retracted(MemberId member, const Entry& entry);
  bool has_kept(MemberId member, const Entry& entry);

  // Those who had to hold the block, and whom no roster has removed since.
  std::vector<MemberId> audience_of(const Entry& entry);
  bool has_held(MemberId member, const Entry& entry);
  void check_survivors(const Entry& entry, MemberId leaver);

  void on_settled(MemberId member);
  void check_accusations(MemberId accuser, const multicast::MemberStatus& accused);

  World& world_;
  std::map<const Entry*, Moment> last_trimmed_at_;
  std::map<MemberId, Record> records_;
};

}  // namespace tallyrun::sim::fault
