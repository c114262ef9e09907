// Checks safety at every write, sync, datagram, answer and delivery. It judges by the chronicle and by the
// bytes on the disks, and shares no logic with the nodes. docs/simulator.md lists what it checks and what it
// excuses.
#pragma once

#include "custody/interface/delivery.h"
#include "engine/engine.h"
#include "sim/fault/chronicle.h"
#include "sim/fault/network.h"

namespace tallyrun::sim::fault {

class Machine;
struct World;

// What was done to a member, and what it has said.
struct Record {
  static constexpr Moment kNone = -1s;

  Moment harmed_at = kNone;  // its origin log was wiped, rewound or damaged
  Moment forgot_at = kNone;  // the last of those that touched its records
  Moment replicas_harmed_at = kNone;
  std::uint64_t damaged_in_run = 0;               // which may go on writing to a file that has been deleted
  std::uint64_t replicas_damaged_in_run = 0;      // likewise
  Moment replicas_unsound_until = kNone;          // the end of that run
  Moment rewound_at = kNone, rewound_to = kNone;  // the last rewind of it
  std::shared_ptr<const ledger::Roster> rewound_roster;  // which it had when that copy was made
  std::multimap<Moment, Moment> rewinds;                 // when each was made, and to when
  std::set<std::string> damaged_checkpoints;             // which of the two files that hold its own
  Moment waived_at = kNone;
  Moment settled_at = kNone;
  std::set<MemberId> waived;       // alive, at any time
  Moment disturbed_until = kNone;  // down, paused or cut off from somebody
  Moment cut_off_until = kNone;
  Moment joined_at = kNone;     // unless it is a founder
  Moment listed_at = kNone;     // the last time that a member's roster was seen to have it
  bool dead = false;            // for good
  bool hostile = false;         // at any time
  bool has_lied = false;        // with a vice that makes it a liar
  bool has_met_lies = false;    // sent or was sent garbage, or a replay of what was meant for another
  bool was_misled = false;      // then doubted a disk that had come to no harm
  bool has_complained = false;  // with a notice of severity error
  bool needs_wiping = false;    // its replicas, by an alarm, since they were last replaced
  bool was_named = false;       // for misconduct, in an honest member's status
  std::set<MemberId> unheard;   // by its own word, when it last settled
  std::map<MemberId, Moment> unheard_at;  // the last time that it settled without each
  Duration lease_max{};
  ledger::Incarnation incarnation = 0;  // in which it last settled
  custody::State state{};
  std::map<MemberId, Offset> trimmed_until;  // by origin
};

class Oracle {
 public:
  explicit Oracle(World& world) : world_{world} {}

  Record& record(MemberId member) { return records_[member]; }

  // oracle_blocks.cpp: what reaches disks and wires.

  Entry* on_write(MemberId member, ByteView bytes);
  void on_sync(MemberId member, Entry& entry);
  // A backup has put the block among the member's replicas again.
  void on_restored(MemberId member, Entry& entry);
  void on_sent(const Datagram& datagram);
  // The living members that certainly have the block.
  std::vector<MemberId> holders_of(const Entry& entry);
  // The first block of the chain of which no copy is certain; null if there is none.
  const Entry* first_hole(MemberId origin);

  // Whether most members have had their origin logs, and so their memories, harmed since then.
  bool most_were_harmed_since(Moment moment);
  // Whether it was rewound past this moment, and may then have been answered only by the half that knew
  // nothing.
  bool may_have_met_the_other_half(MemberId member, Moment deed);

  // Whether it was rewound past this moment, and enough peers to have confirmed the deed were then either not
  // heard, or rewound past it too.
  bool may_have_met_rewound_witnesses(MemberId member, Moment deed, Moment confirmed_at);
  // Whether a datagram has outlasted its sender's disk, and every member has lost its memory since it was
  // sent.
  bool has_heard_from_before_total_loss();

  // oracle_answers.cpp: what clients are told.

  void on_receipt(MemberId origin, Submission& submission, const ledger::Receipt& receipt);
  void on_refusal(MemberId origin, Submission& submission, custody::Reason reason);
  void on_spread(const ledger::Receipt& receipt, custody::Level level);
  void on_high_water(MemberId origin, ledger::ProducerId producer, std::uint64_t high_water);
  void on_delivery(MemberId member, const ledger::Position& before, const custody::Run& run);
  // Whether a position lies on another branch than the chain.
  bool is_astray(MemberId origin, const ledger::Position& position);

  // oracle_liars.cpp: what is still promised about the streams of liars.

  void on_liar(MemberId member);
  // Whether living honest members have synced different blocks of one height, on disks that have come to no
  // harm.
  bool do_honest_members_differ(MemberId origin);

  // oracle_status.cpp: what operators are told.

  void inspect(Machine& machine);
  void on_received(const Datagram& datagram);
  void on_notice(MemberId member, const custody::Notice& notice);

 private:
  Entry* on_sealed(MemberId origin, ledger::Block block);
  void adopt(Entry& entry);
  void adopt_exhumed(MemberId origin, ledger::Sequence next);
  void abandon(const Entry& entry);
  bool have_all_forgotten(const Entry& entry);
  bool passes_for_new(const Entry& entry);
  bool cannot_ask_origin(MemberId member, const Entry& entry);
  bool passes_for_adopted(MemberId member, const Entry& entry);
  bool passes_a_lost_fence(MemberId member, const Entry& entry);
  void bring_back(Entry& entry);
  void check_contents(const Entry& entry);
  bool was_harmed(const Entry& entry);
  bool may_have_missed_rewind(MemberId member, Moment deed);
  bool may_fork(const Entry& lost, const std::vector<MemberId>& holders);
  // Those who had to hold the block, and are still members.
  std::vector<MemberId> audience_of(const Entry& entry);
  bool has_held(MemberId member, const Entry& entry);
  void on_settled(MemberId member, std::string_view text);
  void on_fork_reported(MemberId member, std::string_view text);
  bool has_just_outlasted_its_disk(const ledger::Signature& signature);
  void check_trim(MemberId trimmer, Entry& entry);
  bool has_kept(MemberId member, const Entry& entry);
  bool is_left_to_a_liars_word(MemberId trimmer, const Entry& entry);
  void check_validity(MemberId member, const Entry& entry);
  void check_descent(MemberId member, const Entry& entry);
  void check_replica(MemberId member, const custody::StreamStatus& told);
  void check_roster(MemberId member, const ledger::Roster& roster);
  void check_accusations(MemberId accuser, const multicast::MemberStatus& accused);

  World& world_;
  std::map<MemberId, Record> records_;
  std::vector<Datagram> late_;  // their senders' disks came to harm while they were on their way
};

}  // namespace tallyrun::sim::fault
