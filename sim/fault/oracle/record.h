#pragma once

#include "custody/interface/status.h"
#include "custody/state/periods.h"
#include "ledger/roster.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

// What was done to a member, and what it has said.
struct Record {
  static constexpr Moment kNone = -1s;

  // The records on its origin log were wiped, damaged or rewound.
  struct Lapse {
    Moment at, back_to;
  };

  // Its disks.
  Moment harmed_at = kNone;  // its origin log was wiped, rewound or damaged
  Moment replicas_harmed_at = kNone;
  std::uint64_t damaged_in_run = 0;           // which may go on writing to a file that has been deleted
  std::uint64_t replicas_damaged_in_run = 0;  // likewise
  std::uint64_t replicas_touched_in_run = 0;  // if only by a flipped bit
  Moment rewound_at = kNone;                  // the last rewind of its origin log
  Moment replicas_failing_until = kNone;      // to take blocks
  std::vector<Lapse> lapses;

  std::map<MemberId, Moment> synced_at;  // by origin: the last time that it synced a block

  // Its place in the network.
  Moment joined_at = kNone;        // unless it is a founder
  Moment disturbed_until = kNone;  // down, paused or cut off from somebody
  Moment cut_off_until = kNone;
  std::multimap<Moment, Moment> disturbances;  // from when, and until when
  std::multimap<Moment, Duration> pauses;      // until when, and for how long
  Moment left_out_until = kNone;               // by a void roster, which some node follows
  bool was_leaving = false;
  bool dead = false;                // for good
  bool hostile = false;             // at any time
  bool has_lied = false;            // with a vice that makes it a liar
  bool has_babbled = false;         // which spoils its own notes too
  bool has_borrowed_words = false;  // it has played back an accomplice's datagram as its own
  bool was_named = false;           // for misconduct, in an honest member's status

  Moment key_retired_at = kNone;

  // Its starts.
  Moment booted_at = kNone;  // the last time that its mark was lost
  bool is_recovering = false;
  Moment vouched_for_at = kNone;  // by its operator, who has declared an old disk to be current
  Moment recovered_in = kNone;    // the beginning of the run in which it last ended a recovery
  Moment settled_at = kNone, served_at = kNone;
  std::uint64_t served_in_run = 0;

  // Its status and its log.
  custody::State state{};
  Moment state_since = kNone;
  Duration lease_max = custody::Periods{}.lease();
  bool has_complained = false;           // with a notice of severity error
  std::set<MemberId> jumps_told;         // the streams in which it has logged a jump, until that is seen
  std::set<MemberId> halted_at_commits;  // the streams that have gone on without what it has committed
  // It has said that it gives up these batches as orphans.
  struct Retraction {
    MemberId origin{};
    ledger::Sequence first = 0, last = 0;
    Moment at;
  };
  std::vector<Retraction> retractions;
  std::map<Moment, std::shared_ptr<const ledger::Roster>> rosters;  // since when it has had each
  struct Extent {
    Offset begin = 0, synced = 0;
    ledger::Digest end{};
    bool is_damaged = false;
    const Entry* floor = nullptr;  // the block before the floor that it has stored
    ledger::Sequence next_committed = 0;
  };
  std::map<MemberId, Extent> extents;  // by origin, since the disk that holds it last came to harm
  // The most bytes that it has kept past the retention, without those before that block in its stream.
  std::map<const Entry*, std::uint64_t> backlog_from;

  void begin_run() { is_recovering = false; }
  bool was_disturbed(Moment from, Moment until) const {
    return std::any_of(disturbances.begin(), disturbances.upper_bound(until),
                       [&](const auto& span) { return span.second >= from; });
  }
  // From when it has been awake for that long.
  Moment awake_since(Moment now, Duration length) const {
    for (auto pause = pauses.rbegin(); pause != pauses.rend() && pause->first > now - length; ++pause)
      length += pause->second;
    return now - length;
  }
  bool is_truthful() const { return !has_lied && !has_babbled && !has_borrowed_words; }
  bool may_doubt_cursors() const { return harmed_at >= 0s; }
  Moment last_harm() const { return std::max(harmed_at, replicas_harmed_at); }
  bool was_ever_harmed() const { return last_harm() >= 0s; }
};

}  // namespace tallyrun::sim::fault
